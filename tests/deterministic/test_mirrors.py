"""The loss of its node or of its file costs the slowest upload only seconds, in virtual time."""

import asyncio
import contextlib

import pytest

from secagg.coordinator.ingest.mirror_recovery import MirrorRecovery
from secagg.coordinator.ingest.state import IngestState
from secagg.protocol.rounds.collection import PhaseCollection
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world
from tests.support.corruption import CORRUPTIONS

LAYOUT = Layout(replica_count=3, parameter_count=2**19, round_seconds=60)
SLOW_RATE = 4 * LAYOUT.parameter_count / 40
"""A narrow upload takes about half of the window of 54 s."""


@contextlib.contextmanager
def open_late_upload():
    """Yield the world and the node of the slow site, which has sent most of its second upload."""
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        world.workload.max_training_seconds = 1.0
        world.sites[0].set_link_rate(SLOW_RATE)
        world.wait_for_version(1, 3 * LAYOUT.round_seconds)
        assert world.run_for(2 * LAYOUT.round_seconds, lambda: world.phase == "upload")
        node = world.nodes_by_site[world.sites[0]]
        while not find_staged_file(node):
            assert world.phase == "upload"
            world.run_for(0.5)
        yield world, node


def find_staged_file(node):
    paths = (path for path in node.disk.list_files() if path.name == "0.part")
    return next((path for path in paths if path.stat().st_size > 20 * SLOW_RATE), None)


def measure_remaining_seconds(inject_fault):
    with open_late_upload() as (world, node):
        started_at = world.now
        inject_fault(world, node)
        world.wait_for_version(2, LAYOUT.round_seconds)
        assert world.checker.survivor_sets[-1] == set(range(LAYOUT.site_count))
        return world.now - started_at


@pytest.fixture(scope="module")
def undisturbed_seconds():
    return measure_remaining_seconds(lambda world, node: None)


@pytest.mark.parametrize("fault", [faults.crash, faults.isolate])
def test_site_resumes_at_the_mirror_of_a_lost_node(undisturbed_seconds, fault):
    seconds = measure_remaining_seconds(lambda world, node: fault(world, node, 600))

    assert seconds < undisturbed_seconds + 4


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_corrupt_file_is_copied_from_its_mirror(undisturbed_seconds, corrupt_file):
    seconds = measure_remaining_seconds(lambda world, node: corrupt_file(find_staged_file(node), 9))

    assert seconds < undisturbed_seconds + 3


@pytest.mark.parametrize("has_failure", [False, True])
def test_site_sends_while_its_prefix_is_copied(undisturbed_seconds, monkeypatch, has_failure):
    """The copy takes 4 s. With `has_failure`, the first one ends after its first batch."""
    download_prefix, copy_count = MirrorRecovery._download_prefix, 0

    async def download_slowly(*arguments):
        nonlocal copy_count
        copy_count += 1
        data = b"".join([bytes(batch) async for batch in download_prefix(*arguments)])
        for start in range(0, len(data), size := len(data) // 8 + 1):
            yield data[start : start + size]
            await asyncio.sleep(0.5 if copy_count == 1 else 0.0)
            if has_failure and copy_count == 1:
                return

    def lose_node(world, node):
        """The site's next node is not the one with its mirror."""
        world.run_for(1.0)
        mirror = next(item for item in world.nodes if item is not node and find_staged_file(item))
        world.network.block_path(mirror, world.sites[0], 600)
        faults.crash(world, node, 600)

    monkeypatch.setattr(MirrorRecovery, "_download_prefix", download_slowly)
    seconds = measure_remaining_seconds(lose_node)

    assert copy_count == 1 + has_failure
    assert seconds < undisturbed_seconds + (6 if has_failure else 2)


def test_round_is_delayed_without_a_mirror(undisturbed_seconds, monkeypatch):
    monkeypatch.setattr(IngestState, "plan_mirrors", lambda *arguments, **options: [])
    # The leader may otherwise cut the site off early, depending on its random training time.
    monkeypatch.setattr(PhaseCollection, "_update_lateness", lambda *arguments: None)

    with open_late_upload() as (world, node):
        world.checker.faulty_sites, started_at = {0}, world.now
        faults.crash(world, node, 600)

        world.wait_for_version(2, LAYOUT.round_seconds)

        assert world.now - started_at > undisturbed_seconds + 15


def test_site_repeats_a_prefix_that_a_throttled_node_sends_too_slowly(monkeypatch):
    """Such a node answers and never stalls, but needs longer than the round for one batch."""
    sources = []

    async def report_prefix(recovery, run, path, repeat_seconds):
        return {recovery._peers.list_other_nodes()[0]: 2**20}

    async def download_slowly(recovery, node, *arguments):
        sources.append(node)
        await asyncio.sleep(LAYOUT.round_seconds)
        yield b""

    monkeypatch.setattr(MirrorRecovery, "_collect_sizes", report_prefix)
    monkeypatch.setattr(MirrorRecovery, "_download_prefix", download_slowly)
    with open_world(0, LAYOUT) as world:
        site = world.sites[0]
        site.set_link_rate(1e6)
        world.wait_for_version(1, LAYOUT.round_seconds)
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "upload")
        world.run_for(0.5)

        faults.crash(world, world.nodes_by_site[site], 600)
        world.wait_for_version(2, LAYOUT.round_seconds / 2)

        assert sources
        assert world.checker.survivor_sets[-1] == set(range(LAYOUT.site_count))
