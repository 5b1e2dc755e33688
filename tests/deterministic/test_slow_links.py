"""Sites on slow, varying and recovering links. The checker fails if a live site is left out."""

import contextlib
import dataclasses

import pytest

from secagg.protocol.operations import Exclusion
from tests.deterministic import faults
from tests.deterministic.checker import parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.world import SITE_BYTES_PER_SECOND, open_world

LAYOUT = Layout(replica_count=1, parameter_count=2**19, round_seconds=60)
MODEL_BYTES = 4 * LAYOUT.parameter_count
SLOW_RATE = MODEL_BYTES / 36
"""The whole model and a full-width upload take 72 s, of a window of 54 s."""
UNUSABLE_RATE = SLOW_RATE / 10
SLOW_SITE = 0


@contextlib.contextmanager
def open_slow_world(seed=0, **changes):
    with open_world(seed, dataclasses.replace(LAYOUT, **changes)) as world:
        world.checker.max_error = 2e-4
        world.workload.max_training_seconds = 3.0
        yield world, world.sites[SLOW_SITE]


def wait_until_counted(world, max_version_count):
    """The attempt that is open when the link recovers does not count."""
    last_version = world.checker.head_version + 1 + max_version_count
    while SLOW_SITE not in world.checker.survivor_sets[-1]:
        assert world.checker.head_version < last_version
        world.wait_for_version(world.checker.head_version + 1, 2 * LAYOUT.round_seconds)


@pytest.mark.parametrize("divisor", [1, 4], ids=["large_model", "probes_take_seconds"])
def test_first_version_counts_a_site_that_needs_a_prefetch(divisor):
    with open_slow_world(parameter_count=LAYOUT.parameter_count // divisor) as (world, site):
        site.set_link_rate(SLOW_RATE / divisor)

        world.wait_for_version(2, 3 * LAYOUT.round_seconds)

        assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))] * 2


@pytest.mark.parametrize("seed", range(3))
def test_only_slow_site_is_counted_while_its_rate_varies(seed):
    with open_slow_world(seed) as (world, site):

        def change_rate():
            site.set_link_rate(1.3 * SLOW_RATE * world.generator.uniform(0.6, 1.0))
            world.scheduler.call_later(world.generator.expovariate(1 / 4.5), change_rate)

        change_rate()
        world.wait_for_version(3, 4 * LAYOUT.round_seconds)

        assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))] * 3


@pytest.mark.parametrize("direction", ["uplink", "downlink"])
def test_unusable_link_holds_no_round_and_is_counted_after_it_recovers(direction):
    with open_slow_world() as (world, site):
        world.checker.is_exclusion_allowed = True
        getattr(site, direction).bytes_per_second = UNUSABLE_RATE
        world.wait_for_version(8, 4 * LAYOUT.round_seconds)
        record = world.checker.attempts[-1]
        assert parse_indexes(record.exclusions[Exclusion.LINK_TOO_SLOW]) == [SLOW_SITE]
        assert record.ended_at - record.opened_at < 10

        site.set_link_rate(SITE_BYTES_PER_SECOND)
        wait_until_counted(world, 2)


def test_first_retry_publishes_once_a_required_link_has_recovered():
    with open_slow_world(min_survivors=LAYOUT.site_count) as (world, site):
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        site.uplink.bytes_per_second = SLOW_RATE / 3
        assert world.run_for(3 * LAYOUT.round_seconds, lambda: world.checker.attempts)
        assert world.checker.head_version == 0

        site.uplink.bytes_per_second = SLOW_RATE
        world.wait_for_version(1, 2 * LAYOUT.round_seconds)

        assert len(world.checker.attempts) == 2


def test_idle_site_fetches_a_model_only_if_its_link_is_slow():
    with open_slow_world(site_count=12) as (world, _):
        world.workload.max_training_seconds = 30.0
        for site in world.sites[::2]:
            site.set_link_rate(2 * MODEL_BYTES / 40)
        world.wait_for_version(2, 3 * LAYOUT.round_seconds)

        sampled = set().union(*world.checker.survivor_sets)
        sampled.update(parse_indexes(world.checker.state.next_sample))
        has_model = {
            index: any(site.directory.data_directory.glob("model/*.safetensors"))
            for index, site in enumerate(world.sites)
            if index not in sampled
        }
        assert set(has_model.values()) == {False, True}
        assert has_model == {index: index % 2 == 0 for index in has_model}


def test_simultaneous_probes_do_not_make_fast_links_prefetch():
    layout = {"site_count": 24, "sample_size": 24, "min_survivors": 16, "round_seconds": 600}
    model_bytes = 2 * MODEL_BYTES
    with open_slow_world(parameter_count=model_bytes // 4, **layout) as (world, _):
        world.nodes[0].set_link_rate(len(world.sites) * model_bytes / 300)
        assert world.run_for(600, lambda: world.phase == "keys")

        assert sum(site.downlink.byte_count for site in world.sites) < model_bytes


def test_fast_link_with_a_long_round_trip_costs_no_accuracy():
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 1e-5
        world.sites[SLOW_SITE].latency = 0.45

        world.wait_for_version(2, 3 * LAYOUT.round_seconds)

        assert world.checker.survivor_sets == [set(range(LAYOUT.site_count))] * 2


def test_collapsed_uplink_holds_only_one_short_round():
    with open_slow_world(round_seconds=20, parameter_count=2**21) as (world, site):
        world.checker.is_exclusion_allowed = True
        world.workload.max_training_seconds = 1.0
        world.wait_for_version(1, 60)
        site.uplink.bytes_per_second = 25_000
        world.wait_for_version(3, 60)
        record = world.checker.attempts[-1]
        assert list(record.exclusions) == [Exclusion.LINK_TOO_SLOW]
        assert record.ended_at - record.opened_at < 5


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="PROM-96: a restarted site is awaited while it could finish at twice its rates",
)
def test_site_that_returns_without_its_model_is_counted_or_holds_no_round():
    with open_slow_world(parameter_count=2**18) as (world, site):
        world.checker.is_exclusion_allowed = True
        site.set_link_rate(4 * 2**18 / 38)
        world.wait_for_version(1, 200)
        assert world.run_for(200, lambda: world.phase == "confirm")
        faults.crash(world, site, 0.02)
        for path in site.directory.data_directory.glob("model/*"):
            if path.is_file():
                path.unlink()
        world.wait_for_version(3, 200)

    record = world.checker.attempts[-1]
    if record.exclusions and (seconds := record.ended_at - record.opened_at) >= 10:
        pytest.fail(f"the attempt omits the site after {seconds=:.0f}, expected less than 10")


@pytest.mark.parametrize(
    "link_mbps",
    [
        1.9,
        1.3,
        pytest.param(
            1.2,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.fail.Exception,
                reason="PROM-54: a delta and a narrow upload exceed the upload window",
            ),
        ),
    ],
)
def test_slow_link_of_the_main_job_is_counted_in_consecutive_rounds(link_mbps):
    """The window of 54 s carries as many bits a parameter as 570 s do for 20M parameters."""
    window_bits = link_mbps * 570 / 20
    with open_slow_world() as (world, site):
        world.checker.is_exclusion_allowed = True
        site.set_link_rate(window_bits * LAYOUT.parameter_count / 8 / 54)
        world.wait_for_version(4, 5 * LAYOUT.round_seconds)

    for record in world.checker.attempts[1:]:
        if record.exclusions:
            pytest.fail(f"exclusions={list(record.exclusions)} at {link_mbps=}, expected none")
