"""Probes whose durations are given, and the replacement of slow connections."""

import asyncio
import contextlib
import itertools
import math
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from secagg.concurrency import Notifier, get_monotonic_time
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint, Report, Status, UploadState
from secagg.protocol.rounds.pacing import Pacing
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.settings import Settings
from secagg.site.network import link
from secagg.site.network.probes import get_probe_sizes, iterate_probes
from secagg.site.observer import SiteObserver
from tests.site.scenario import OTHER_SITES
from tests.support.polling import wait_until

SLOW_RATE = 250_000
LATENCY_SECONDS = 0.05
MODEL_BYTES = 80 * 10**6
NODE, OTHER_NODE = Endpoint("node-1", "localhost", 1), Endpoint("node-2", "localhost", 2)
STATUS = Status(
    head_version=1,
    head_digest=bytes(32),
    round_seconds=600.0,
    heartbeat_seconds=3.0,
    model_bytes=MODEL_BYTES // 2,
    upload_bytes=MODEL_BYTES,
)


@pytest.fixture(autouse=True)
def skip_backoff(monkeypatch):
    monkeypatch.setattr(link, "random", SimpleNamespace(uniform=lambda low, high: 0))


def create_link(upload_rate=0):
    connection = SimpleNamespace(
        status=STATUS,
        changed=Notifier(),
        send_report=AsyncMock(),
        move_to_next_node=Mock(),
        is_node_slow=False,
    )
    site_link = link.Link(connection, SiteObserver())
    site_link.upload.estimator.add_lower_bound(upload_rate, get_monotonic_time())
    return site_link


def estimate_rate(upload_bytes, round_seconds, link_rate, delays=(0.0,)):
    """Return the estimate and the probes' sizes. `delays` are added to the requests in turn."""
    uplink, sizes, delays = create_link().upload, [], itertools.cycle(delays)

    async def time_probe(size):
        sizes.append(size)
        return LATENCY_SECONDS + size / link_rate + next(delays)

    uplink._time_probe = time_probe
    asyncio.run(uplink._send_probes(upload_bytes, Settings(round_seconds=round_seconds)))
    return uplink.rate, [size for size in sizes if size]


def test_overstated_latency_does_not_multiply_the_rate_of_a_slow_link():
    rate, sizes = estimate_rate(10**7, 60, SLOW_RATE, delays=(0.12, 0.0))

    assert SLOW_RATE <= rate < 1.3 * SLOW_RATE
    assert sum(sizes) < 0.09 * 10**7


@pytest.mark.parametrize("known_rate", [0, SLOW_RATE])
@pytest.mark.parametrize("delay_seconds", [0.7, 1.0, 5.0])
def test_delayed_empty_requests_do_not_cost_a_slow_site_its_narrow_upload(
    known_rate, delay_seconds
):
    """A handshake or a busy machine delays the empty requests, but not the probes."""
    site_link = create_link(known_rate)
    site_link.upload._time_probe = AsyncMock(
        side_effect=lambda size: LATENCY_SECONDS + (size / SLOW_RATE or delay_seconds)
    )
    asyncio.run(site_link.upload._send_probes(MODEL_BYTES, Settings()))
    pacing = Pacing(
        window_seconds=570.0,
        small_sum_seconds=15.0,
        base_version=1,
        model_size=MODEL_BYTES,
        delta_size=30 * 10**6,
        upload_size=61 * 10**6,
        narrow_upload_size=50 * 10**6,
    )
    reports = {
        position: Report(download_rate=SLOW_RATE, upload_rate=rate, may_have_fast_link=False)
        for position, rate in enumerate([site_link.upload.rate, SLOW_RATE, SLOW_RATE])
    }

    assert pacing.select_narrow_positions(reports) == [0, 1, 2]


def test_stall_of_the_last_probe_does_not_lower_the_rate():
    rate, _ = estimate_rate(MODEL_BYTES, 600, 400_000, [0.0, 0.5] * 4 + [0.0, 0.0] + [0.0, 6.0])

    assert rate == pytest.approx(400_000, abs=1)


def test_fast_link_is_recognized_after_five_stalled_probes():
    rate, _ = estimate_rate(10**7, 30, 10**8, [0.0, 0.9] * 5 + [0.0, 0.0])

    assert rate > 10**7


def report_after_probes(get_seconds, max_rate=math.inf):
    """`get_seconds` maps the size of a request on the uplink to its duration."""
    site_link = create_link()
    site_link.upload.estimator.set_upper_bound(max_rate)
    site_link.upload._time_probe = AsyncMock(side_effect=get_seconds)
    asyncio.run(site_link.upload._send_probes(MODEL_BYTES, Settings()))
    return site_link.is_slow, site_link.get_report_fields()["may_have_fast_link"]


@pytest.mark.parametrize("round_trip_seconds", [0.7, 1.0, 3.0])
def test_probes_that_measure_only_round_trips_do_not_prove_a_slow_link(round_trip_seconds):
    """An overloaded event loop needs several iterations for a body, as slow start does."""
    result = report_after_probes(lambda size: round_trip_seconds * (5 if size else 1))

    assert result == (True, True)


@pytest.mark.parametrize("round_trip_seconds", [0.01, 0.12, 0.6])
def test_probes_prove_a_slow_link_despite_its_latency(round_trip_seconds):
    assert report_after_probes(lambda size: round_trip_seconds + size / 150_000) == (True, False)


@pytest.mark.parametrize(("link_rate", "is_slow"), [(0, True), (10**8, False)])
def test_proven_slow_link_stays_so_until_a_probe_is_faster(link_rate, is_slow):
    def get_seconds(size):
        return 0.01 + size / link_rate if link_rate else 1.0 + 4.0 * bool(size)

    assert report_after_probes(get_seconds, SLOW_RATE) == (is_slow, not is_slow)


def test_one_stalled_probe_of_a_larger_size_gives_no_upper_bound():
    async def list_max_rates():
        time_probe = AsyncMock(side_effect=[0.01, 0.5, 0.01, 10.0, 0.01, 10.0])
        probes = iterate_probes(time_probe, 250_000, 10**6)
        return [(await anext(probes)).max_rate for _ in range(3)]

    assert asyncio.run(list_max_rates()) == [math.inf, math.inf, pytest.approx(10**5, rel=0.01)]


def list_upper_bounds(round_trip_seconds, probe_seconds):
    async def collect_bounds():
        time_probe = AsyncMock(side_effect=itertools.cycle([round_trip_seconds, probe_seconds]))
        return [result.max_rate async for result in iterate_probes(time_probe, 62_500, 62_500)]

    return asyncio.run(collect_bounds())


@pytest.mark.parametrize("round_trip_seconds", [0.001, 0.03, 0.07])
def test_retransmission_timeout_in_every_probe_gives_no_upper_bound(round_trip_seconds):
    """Slow start takes three round trips, and the retransmission a fourth."""
    assert list_upper_bounds(round_trip_seconds, 4 * round_trip_seconds + 0.2) == [math.inf] * 6


@pytest.mark.parametrize(("probe_seconds", "inconclusive_count"), [(0.31, 4), (0.4, 2), (1.0, 1)])
def test_shorter_probes_need_more_repetitions_for_an_upper_bound(probe_seconds, inconclusive_count):
    assert list_upper_bounds(0.0, probe_seconds).count(math.inf) == inconclusive_count


def test_first_probe_reaches_the_largest_size_in_one_step():
    assert get_probe_sizes(64 * 312_530) == (78_133, 312_530)


def test_probe_that_lasts_a_second_is_not_enlarged():
    rate, sizes = estimate_rate(MODEL_BYTES, 600, SLOW_RATE)

    assert rate == pytest.approx(SLOW_RATE, abs=1)
    assert sizes == [312_500] * 6


def test_probe_that_lasts_almost_a_second_is_only_doubled():
    rate, sizes = estimate_rate(MODEL_BYTES, 600, 400_000)

    assert rate == pytest.approx(400_000, abs=1)
    assert sizes == [312_500] + [625_000] * 5


def test_fast_link_is_probed_once():
    assert estimate_rate(MODEL_BYTES, 600, 10**8)[1] == [312_500]


@pytest.mark.parametrize(("upload_bytes", "probe_count"), [(MODEL_BYTES, 1), (1700, 6)])
def test_large_upload_waits_for_the_probe_in_flight_and_ends_the_others(upload_bytes, probe_count):
    uplink, sizes = create_link(SLOW_RATE // 3).upload, []

    async def time_probe(size):
        sizes.append(size)
        await asyncio.sleep(0)
        return LATENCY_SECONDS + size / SLOW_RATE

    async def get_rate_at_upload():
        async with asyncio.TaskGroup() as group:
            group.create_task(uplink._send_probes(MODEL_BYTES, Settings()))
            await asyncio.sleep(0)
            await uplink.end_probes(upload_bytes)
            return uplink.rate

    uplink._time_probe = time_probe
    expected_rate = SLOW_RATE if probe_count == 1 else SLOW_RATE // 3

    assert asyncio.run(get_rate_at_upload()) == pytest.approx(expected_rate, abs=1)
    assert sizes == [0, 312_500] * probe_count


def test_upload_ends_the_probes_with_its_own_size(scenario, monkeypatch):
    sizes = []

    async def record_size(direction, transfer_size):
        sizes.append(transfer_size)

    async def script():
        await scenario.start_upload()
        await wait_until(lambda: scenario.uploads)

    monkeypatch.setattr(link.Direction, "end_probes", record_size)
    scenario.run_script(script)

    assert scenario.rounds.run.upload_format.get_upload_size(0) in sizes


@pytest.mark.parametrize("has_uploaded", [False, True])
def test_uplink_is_probed_again_only_after_a_missed_upload(scenario, monkeypatch, has_uploaded):
    probed_versions = []

    async def record_probes(direction, transfer_size, settings):
        probed_versions.append(direction._connection.status.head_version)

    async def script():
        if has_uploaded:
            await scenario.close_upload()
            await wait_until(lambda: scenario.report.upload_bytes_left == 0)
        else:
            await scenario.advance_to_phase(Phase.UPLOAD)
            scenario.rounds.close_upload(OTHER_SITES)
        scenario.rounds.close_confirm()
        scenario.rounds.open_vector()
        scenario.rounds.publish_version(scenario.rounds.collect_reveals())
        scenario.rounds.open_attempt()
        await scenario.close_shares()

    monkeypatch.setattr(link.Direction, "_send_probes", record_probes)
    scenario.status_changes = {"upload_bytes": 10**6}
    scenario.run_script(script)

    assert probed_versions == ([0] if has_uploaded else [0, 1])


@pytest.mark.parametrize(("round_count", "expected_rate"), [(7, SLOW_RATE), (9, 0)])
def test_old_rate_expires_and_is_probed_again(round_count, expected_rate):
    site_link = create_link(SLOW_RATE)
    site_link.upload._state.needs_probes = False
    site_link.upload.estimator.measured_at -= round_count * STATUS.round_seconds

    assert site_link.get_report_fields()["upload_rate"] == expected_rate
    assert site_link.upload.needs_probes is (expected_rate == 0)


@pytest.mark.parametrize(("seconds", "expected_factor"), [(60, 2), (200, 1)])
def test_briefly_observed_link_may_become_twice_as_fast(seconds, expected_factor):
    uplink = create_link().upload
    uplink.estimator.start_transfer(0.0)
    for now in range(1, seconds):
        uplink.estimator.add_bytes(SLOW_RATE, now)

    assert uplink.get_peak_rate(STATUS) == expected_factor * SLOW_RATE


@pytest.mark.parametrize(
    ("upload_size", "expected_seconds"),
    [(STATUS.upload_bytes, 407.5), (50 * 10**6, 257.5), (1, 7.5)],
)
def test_training_ends_in_time_for_the_upload_and_not_for_the_model(upload_size, expected_seconds):
    site_link = create_link(SLOW_RATE)
    site_link._connection.status = replace(STATUS, upload_bytes=upload_size)

    assert site_link.get_upload_reserve_seconds() == pytest.approx(expected_seconds)


def test_trainers_deadline_reserves_the_upload_of_a_half_precision_model(scenario, monkeypatch):
    async def set_rate(direction, transfer_size, settings):
        direction.estimator.add_lower_bound(SLOW_RATE, get_monotonic_time())

    async def script():
        await wait_until(lambda: scenario.report and scenario.report.upload_rate)
        await scenario.send_requests(*build_requests(scenario.rounds.run, 0, 0.0))
        await wait_until(lambda: scenario.training_seconds_left)

    monkeypatch.setattr(link.Direction, "_send_probes", set_rate)
    scenario.status_changes = {"model_bytes": MODEL_BYTES // 2, "upload_bytes": MODEL_BYTES}
    scenario.run_script(script)

    assert 100 < scenario.training_seconds_left[0] <= 570 - MODEL_BYTES / SLOW_RATE


class SimulatedTransfers:
    """Transfers of 100 s at `SLOW_RATE`, on a simulated clock."""

    def __init__(self, monkeypatch):
        self.link = create_link()
        self.direction, self.now = self.link.download, 0.0
        self.direction.estimator.add_lower_bound(SLOW_RATE, self.now)
        monkeypatch.setattr(link, "get_monotonic_time", lambda: self.now)
        monkeypatch.setattr(link, "sleep_excluding_stalls", self.sleep)

    async def sleep(self, seconds):
        end = self.now + seconds
        while self.now < end:
            await asyncio.sleep(0)

    def run_transfer(self, get_speed, endpoint=NODE, size=100 * SLOW_RATE):
        """`get_speed` maps the elapsed seconds to a multiple of `SLOW_RATE`."""

        async def carry_bytes():
            started_at = self.now
            while self.direction.estimator.byte_count < size:
                await asyncio.sleep(0)
                speed = get_speed(self.now - started_at)
                self.now += 0.25
                self.direction.add_bytes(int(speed * SLOW_RATE / 4))

        asyncio.run(self.direction.run_transfer(endpoint, size, carry_bytes()))


@pytest.fixture
def transfers(monkeypatch):
    return SimulatedTransfers(monkeypatch)


def test_connection_above_half_of_the_expected_rate_is_kept(transfers):
    transfers.run_transfer(lambda seconds: 0.6)

    assert transfers.direction.rate == 0.6 * SLOW_RATE


def test_slow_connection_is_replaced_once_and_its_rate_is_not_reported(transfers):
    with pytest.raises(UnavailableError, match=r"after 5\.0 s"):
        transfers.run_transfer(lambda seconds: 0.4)
    assert transfers.direction.rate == SLOW_RATE

    transfers.run_transfer(lambda seconds: 0.4)
    assert transfers.direction.rate == 0.4 * SLOW_RATE


@pytest.mark.parametrize(("seconds", "has_moved"), [(50, False), (100, True)])
def test_site_leaves_a_node_on_which_its_transfer_would_be_slow(transfers, seconds, has_moved):
    with pytest.raises(UnavailableError, match="incomplete"):
        transfers.run_transfer(lambda _: 0.4, size=seconds * SLOW_RATE)

    assert transfers.direction._connection.move_to_next_node.called is has_moved


def test_slow_transfer_leaves_a_node_that_announces_a_full_link(transfers):
    connection = transfers.direction._connection
    connection.status = replace(connection.status, is_node_link_full=True)

    with pytest.raises(UnavailableError, match="incomplete"):
        transfers.run_transfer(lambda _: 0.15, size=200 * SLOW_RATE)

    assert connection.move_to_next_node.called


def test_connection_that_stalls_later_is_replaced(transfers):
    with pytest.raises(UnavailableError, match=r"after 40\.0 s"):
        transfers.run_transfer(lambda seconds: seconds < 20)


@pytest.mark.parametrize(("endpoint", "expected_speed"), [(NODE, 0.6), (OTHER_NODE, 1)])
def test_rate_measured_on_an_abandoned_node_is_not_reported(transfers, endpoint, expected_speed):
    def fail_after(limit_seconds):
        def get_speed(seconds):
            if seconds >= limit_seconds:
                raise UnavailableError("the connection was reset")
            return 0.6

        return get_speed

    for limit_seconds, node in ((20, NODE), (0, endpoint)):
        with pytest.raises(UnavailableError, match="reset"):
            transfers.run_transfer(fail_after(limit_seconds), node)

    assert transfers.direction.rate == expected_speed * SLOW_RATE


@pytest.mark.parametrize(("seconds", "may_have_fast_link"), [(80, True), (100, False)])
def test_transfer_proves_a_slow_link_after_a_sixth_of_the_window(
    transfers, seconds, may_have_fast_link
):
    transfers.run_transfer(lambda _: 0.8, size=0.8 * seconds * SLOW_RATE)

    assert transfers.link.is_slow
    assert transfers.link.get_report_fields()["may_have_fast_link"] is may_have_fast_link


@pytest.mark.parametrize(("is_blocking", "has_upper_bound"), [(True, False), (False, True)])
def test_transfer_that_an_overloaded_site_delays_gives_no_upper_bound(is_blocking, has_upper_bound):
    site_link = create_link()
    site_link._connection.status = replace(STATUS, round_seconds=8.0)
    uplink = site_link.upload

    async def send_chunks():
        for _ in range(8):
            time.sleep(1.05 * is_blocking)
            await asyncio.sleep(0.01 if is_blocking else 1.05)
            uplink.add_bytes(SLOW_RATE)

    asyncio.run(uplink.run_transfer(NODE, 8 * SLOW_RATE, send_chunks()))

    assert 0 < uplink.rate < SLOW_RATE
    assert math.isfinite(uplink.estimator.max_rate) == has_upper_bound


@pytest.mark.parametrize(
    ("rate_fraction", "is_mirrored", "should_move"),
    [(1.0, True, False), (0.6, True, True), (0.6, False, False), (0.2, False, True)],
)
def test_admitted_upload_leaves_a_slow_node_only_if_it_is_starved(
    monkeypatch, rate_fraction, is_mirrored, should_move
):
    uplink, started_at = create_link(SLOW_RATE).upload, get_monotonic_time()
    with uplink.record_admission(MODEL_BYTES, lambda: MODEL_BYTES // 2):
        assert not uplink.should_move_uploads(is_mirrored=is_mirrored)
        monkeypatch.setattr(link, "get_monotonic_time", lambda: started_at + 10)
        uplink.add_bytes(int(10 * rate_fraction * SLOW_RATE))

        assert uplink.should_move_uploads(is_mirrored=is_mirrored) == should_move


def test_slow_node_neither_lowers_the_rate_nor_proves_a_slow_link(transfers):
    transfers.direction._connection.is_node_slow = True
    transfers.run_transfer(lambda _: 0.8, size=0.8 * 100 * SLOW_RATE)

    assert transfers.direction.rate == SLOW_RATE
    assert transfers.link.get_report_fields()["may_have_fast_link"]


FAST_SPEED = 10
"""At this multiple of `SLOW_RATE`, `MODEL_BYTES` take 32 s."""


@pytest.fixture
def replaced_transfers(transfers):
    """A fast transfer has collapsed after 10 s, and its next connection goes to the same node."""
    transfers.direction.estimator.add_lower_bound(FAST_SPEED * SLOW_RATE, transfers.now)
    with pytest.raises(UnavailableError, match="incomplete"):
        transfers.run_transfer(lambda seconds: FAST_SPEED * (seconds < 10), size=MODEL_BYTES)
    assert not transfers.direction._connection.move_to_next_node.called
    return transfers


@pytest.mark.parametrize("fast_seconds", [0, 10])
def test_fast_site_leaves_a_node_once_if_its_replacement_is_slow(replaced_transfers, fast_seconds):
    direction = replaced_transfers.direction
    with pytest.raises(UnavailableError, match="incomplete"):
        replaced_transfers.run_transfer(
            lambda seconds: FAST_SPEED if seconds < fast_seconds else 0.3, size=55 * 10**6
        )
    assert direction.rate == FAST_SPEED * SLOW_RATE

    replaced_transfers.run_transfer(lambda _: 0.3, OTHER_NODE, size=30 * 10**6)

    assert direction._connection.move_to_next_node.call_count == 1
    assert direction.rate == 0.3 * SLOW_RATE


@pytest.mark.parametrize(
    ("seconds_left", "has_moved"), [(-1, False), (10, False), (80, True), (150, False)]
)
def test_replacement_of_110_seconds_moves_only_if_that_meets_the_deadline(
    replaced_transfers, seconds_left, has_moved
):
    connection = replaced_transfers.direction._connection
    connection.status = replace(connection.status, run=b"run")
    replaced_transfers.link.set_deadline(b"run", seconds_left)

    with pytest.raises(UnavailableError) if has_moved else contextlib.nullcontext():
        replaced_transfers.run_transfer(lambda _: 2, size=55 * 10**6)

    assert connection.move_to_next_node.called is has_moved


def test_transfer_that_has_changed_its_node_stays_on_the_next(transfers):
    with pytest.raises(UnavailableError, match="incomplete"):
        transfers.run_transfer(lambda _: 0.1)
    transfers.run_transfer(lambda _: 0.1, OTHER_NODE)

    assert transfers.direction._connection.move_to_next_node.call_count == 1


@pytest.mark.parametrize(("slow_node_count", "expected_move_count"), [(1, 1), (2, 2), (4, 3)])
def test_fast_site_moves_again_while_it_would_be_late(
    replaced_transfers, slow_node_count, expected_move_count
):
    connection = replaced_transfers.direction._connection
    connection.status = replace(connection.status, run=b"run")
    replaced_transfers.link.set_deadline(b"run", 200)
    node_options = [(), (OTHER_NODE,)]

    for index in range(expected_move_count):
        with pytest.raises(UnavailableError, match="incomplete"):
            replaced_transfers.run_transfer(
                lambda _: 0.3, *node_options[index % 2], size=30 * 10**6
            )
    speed = 0.3 if slow_node_count > expected_move_count else 1  # 120 s are not late.
    replaced_transfers.run_transfer(
        lambda _: speed, *node_options[expected_move_count % 2], size=30 * 10**6
    )

    assert connection.move_to_next_node.call_count == expected_move_count


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PROM-147: no move compares the two paths"
)
def test_fast_site_leaves_a_slower_path_that_just_meets_the_deadline(replaced_transfers):
    connection = replaced_transfers.direction._connection
    connection.status = replace(connection.status, run=b"run")
    replaced_transfers.link.set_deadline(b"run", 500)
    with pytest.raises(UnavailableError, match="incomplete"):
        replaced_transfers.run_transfer(lambda _: 0.5, size=30 * 10**6)

    with contextlib.suppress(UnavailableError):
        replaced_transfers.run_transfer(lambda _: 0.3, OTHER_NODE, size=30 * 10**6)

    assert connection.move_to_next_node.call_count == 2


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="PROM-143: one slow path changes no weight"
)
def test_fast_site_that_has_left_a_slow_path_does_not_return_for_balance(transfers):
    connection = transfers.direction._connection
    connection.status = replace(STATUS, run=b"run", upload_state=UploadState.PENDING)
    transfers.direction.estimator.add_lower_bound(FAST_SPEED * SLOW_RATE, transfers.now)
    assert connection.gains_by_move()
    with pytest.raises(UnavailableError, match="incomplete"):
        transfers.run_transfer(lambda _: 0.1)

    assert not connection.gains_by_move()
    connection.is_node_slow = True
    assert connection.gains_by_move()
    connection.is_node_slow = False
    transfers.now += STATUS.round_seconds
    assert connection.gains_by_move()
