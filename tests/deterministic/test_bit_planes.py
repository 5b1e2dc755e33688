"""Slow sites share their noise budget while they upload. The checker verifies every mean."""

import asyncio
import contextlib
import dataclasses
from unittest import mock

import pytest

from secagg.protocol.rounds import plans
from secagg.protocol.rounds.phases import upload
from secagg.protocol.rounds.phases.report import ReportPlanner
from secagg.protocol.vector.encoding import Encoding
from secagg.protocol.wire import decode
from tests.deterministic import faults
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(
    site_count=9, sample_size=9, min_survivors=6, parameter_count=2**22, round_seconds=300
)
WINDOW_SECONDS, SECONDS_PER_BIT = 285, 5
SLOW_RATE = LAYOUT.parameter_count / 8 / SECONDS_PER_BIT
SLOW_SITE_COUNT, PLANNED_BITS = 3, 20


@pytest.fixture(autouse=True)
def allow_small_planes(monkeypatch):
    monkeypatch.setattr(plans, "MIN_PLANE_UPLOAD_BYTES", 0)


@contextlib.contextmanager
def open_upload_phase(rate_factors, replica_count=1):
    """The uplinks of the slow sites change by `rate_factors` once the plan is committed."""
    with open_world(0, dataclasses.replace(LAYOUT, replica_count=replica_count)) as world:
        world.checker.max_error = 2e-4
        for site in world.sites[:SLOW_SITE_COUNT]:
            site.uplink.bytes_per_second = SLOW_RATE
        assert world.run_for(2 * LAYOUT.round_seconds, lambda: world.phase == "upload")
        encoding = decode(world.checker.state.attempt.run.encoding, Encoding)
        assert encoding.widths[0] - encoding.dropped_bits == PLANNED_BITS
        for site, factor in zip(world.sites, rate_factors, strict=False):
            site.uplink.bytes_per_second *= factor
        yield world


def publish_version(world):
    """Return the seconds until the first attempt has counted every site."""
    started_at = world.now
    world.wait_for_version(1, LAYOUT.round_seconds)
    assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))]
    return world.now - started_at


def test_late_site_is_counted_with_the_share_of_the_others():
    """Its planned slices would end after the deadline."""
    with open_upload_phase([PLANNED_BITS * SECONDS_PER_BIT / 277]) as world:
        assert publish_version(world) > 260


def test_limited_upload_resumes_after_the_loss_of_its_node():
    with open_upload_phase([0.7], replica_count=3) as world:
        assert world.run_for(300, lambda: world.checker.state.attempt.run.slice_limits)
        world.run_for(1)
        faults.crash(world, world.nodes_by_site[world.sites[0]], 600)

        assert publish_version(world) < 5 * SECONDS_PER_BIT


def test_sites_stop_by_themselves_before_the_deadline(monkeypatch):
    """No limit arrives. The planned slices end before the deadline, and the last ones after it."""
    monkeypatch.setattr(upload, "plan_slice_limits", lambda *arguments: None)
    with open_upload_phase([PLANNED_BITS * SECONDS_PER_BIT / 255] * SLOW_SITE_COUNT) as world:
        assert 260 < publish_version(world) < 283


def test_upload_that_omitted_slices_keep_in_time_is_not_deferred():
    """A long trainer leaves the slowest link 4% more time than its planned slices need."""

    async def train_long(result):
        await asyncio.sleep(WINDOW_SECONDS - 1.06 * PLANNED_BITS * SECONDS_PER_BIT / 0.6)
        return result

    with (
        mock.patch.object(ReportPlanner, "_plan_early", return_value=None),
        open_upload_phase([0.6]) as world,
    ):
        world.workload.bugs_by_site[LAYOUT.site_count - 1] = train_long
        world.wait_for_version(2, 2 * LAYOUT.round_seconds)

        assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))] * 2
        assert len(world.checker.attempts) == 2
