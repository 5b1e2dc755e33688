import asyncio
import contextlib

import pytest

from secagg.coordinator.worker import transfer_queue
from secagg.protocol.settings import Settings
from secagg.transport.errors import ErrorCode, RequestError


def set_refusal_time(monkeypatch, seconds):
    monkeypatch.setattr(transfer_queue, "_MIN_REFUSAL_SECONDS", seconds)
    monkeypatch.setattr(transfer_queue, "_REFUSAL_HEARTBEATS", 0)


def request_turn(monkeypatch, rates, attempt_age_seconds=0.0):
    """Ask for a turn after transfers have run for one second at `rates`, in bytes a second."""
    now = [0.0]
    monkeypatch.setattr(transfer_queue, "get_monotonic_time", lambda: now[0])
    set_refusal_time(monkeypatch, 0.05)
    queue = transfer_queue.TransferQueue(window_fraction=0.5)
    with contextlib.ExitStack() as stack:
        for rate in rates:
            stack.enter_context(queue.track_transfer()).add_bytes(rate)
        now[0] = 1.0
        try:
            asyncio.run(queue.wait_for_turn(Settings(), attempt_age_seconds))
        except RequestError as error:
            return error.code
    return None


@pytest.mark.parametrize(
    ("rates", "expected_refusal"),
    [
        pytest.param([10**9] * 2, None, id="two_very_fast"),
        pytest.param([20 * 10**6] * 3, ErrorCode.BUSY, id="three_fast"),
        pytest.param([5 * 10**6] * 12, ErrorCode.BUSY, id="many_on_a_saturated_link"),
        pytest.param([250_000] * 100, None, id="slow_links"),
        pytest.param([0] * 100, None, id="stalled"),
    ],
)
def test_turn_depends_on_the_rates_of_running_transfers(monkeypatch, rates, expected_refusal):
    assert request_turn(monkeypatch, rates) == expected_refusal


@pytest.mark.parametrize(("fraction", "expected_refusal"), [(0.49, ErrorCode.BUSY), (0.51, None)])
def test_nothing_waits_late_in_the_upload_window(monkeypatch, fraction, expected_refusal):
    age_seconds = fraction * Settings().upload_window_seconds

    assert request_turn(monkeypatch, [10**9] * 3, age_seconds) == expected_refusal


def test_end_of_a_transfer_grants_a_turn_without_a_poll(monkeypatch):
    monkeypatch.setattr(transfer_queue, "get_monotonic_time", lambda: 0.0)
    monkeypatch.setattr(transfer_queue, "_POLL_SECONDS", 3600)
    set_refusal_time(monkeypatch, 120)

    async def wait_behind_three_transfers():
        queue = transfer_queue.TransferQueue(window_fraction=0.5)
        with queue.track_transfer(), queue.track_transfer():
            with queue.track_transfer():
                turn = asyncio.create_task(queue.wait_for_turn(Settings(), 0.0))
                await asyncio.sleep(0)
                assert not turn.done()
            await turn

    asyncio.run(wait_behind_three_transfers())


def test_turns_that_have_not_started_count_less_than_transfers(monkeypatch):
    monkeypatch.setattr(transfer_queue, "get_monotonic_time", lambda: 0.0)
    set_refusal_time(monkeypatch, 0.05)

    async def request_turns():
        queue = transfer_queue.TransferQueue(window_fraction=0.5)
        for _ in range(9):
            await queue.wait_for_turn(Settings(), 0.0)
        with pytest.raises(RequestError, match="other transfers are ahead"):
            await queue.wait_for_turn(Settings(), 0.0)

    asyncio.run(request_turns())
