"""What `secagg status` must show of a successor before another replica may fail."""

import pytest

from secagg.administration.monitoring.report import collect_report
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.test_restarts import MajorityWaitsError, remove_replica
from tests.deterministic.supervised.test_staged_faults import confirm_command, open_idle_world
from tests.deterministic.test_base_changes import call_client

FSYNC_SECONDS = 0.5
"""It delays the successor's first vote, but not the head that its workers show."""


def is_following_without_warning(report, node):
    """Step 4 of docs/operating/replace-replica.md."""
    return node.state == "following" and not any(node.name in item for item in report.warnings)


def has_head_version(report, node):
    return node.head_version == report.head_version


def fail_leader_after_replacement(is_ready, is_removed):
    """The leader loses power as soon as a report satisfies `is_ready` for the successor."""

    async def wait_for_successor(client):
        while True:
            report = await collect_report(client, world.federation.path)
            [node] = (item for item in report.nodes if item.name == replaced.name)
            if is_ready(report, node):
                return

    with open_idle_world() as (world, (*_, replaced)):
        if is_removed:
            remove_replica(world, replaced)
        procedures.replace_replica(world, replaced)
        replaced.disk.fsync_seconds = FSYNC_SECONDS
        call_client(world, wait_for_successor)

        (failed := world.leader).lose_power()

        released = world.ledger.released
        has_continued = world.run_for(30, lambda: world.ledger.released is not released)
        has_continued = has_continued and world.run_command(
            world.operator, "pause", world.federation.path
        )
        failed.boot()
        procedures.wait_until_healed(world)
        confirm_command(world)
    if not has_continued:
        raise MajorityWaitsError


@pytest.mark.parametrize("is_removed", [False, True])
def test_successor_without_a_warning_stands_in_for_another_replica(is_removed):
    fail_leader_after_replacement(is_following_without_warning, is_removed)


@pytest.mark.xfail(
    strict=True,
    raises=MajorityWaitsError,
    reason="HANG-110: the successor holds the head, but has no vote yet",
)
def test_successor_that_shows_the_head_stands_in_for_another_replica():
    fail_leader_after_replacement(has_head_version, is_removed=True)
