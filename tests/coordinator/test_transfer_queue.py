import asyncio
import contextlib

import pytest

from secagg.coordinator import transfer_queue
from secagg.transport.errors import ErrorCode, RequestError


def request_turn(monkeypatch, rates):
    """Ask for a turn after transfers have run for one second at `rates`, in bytes a second."""
    now = [0.0]
    monkeypatch.setattr(transfer_queue, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    monkeypatch.setattr(transfer_queue, "_MAX_WAIT_SECONDS", 0.05)
    queue = transfer_queue.TransferQueue()
    with contextlib.ExitStack() as stack:
        for rate in rates:
            stack.enter_context(queue.track_transfer()).add_bytes(rate)
        now[0] = 1.0
        try:
            asyncio.run(queue.wait_for_turn())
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


def test_end_of_a_transfer_grants_a_turn_without_a_poll(monkeypatch):
    monkeypatch.setattr(transfer_queue, "time", type("Clock", (), {"monotonic": lambda: 0.0}))
    monkeypatch.setattr(transfer_queue, "_POLL_SECONDS", 3600)
    monkeypatch.setattr(transfer_queue, "_MAX_WAIT_SECONDS", 120)

    async def wait_behind_three_transfers():
        queue = transfer_queue.TransferQueue()
        with queue.track_transfer(), queue.track_transfer():
            with queue.track_transfer():
                turn = asyncio.create_task(queue.wait_for_turn())
                await asyncio.sleep(0)
                assert not turn.done()
            await turn

    asyncio.run(wait_behind_three_transfers())


def test_turns_that_have_not_started_count_less_than_transfers(monkeypatch):
    monkeypatch.setattr(transfer_queue, "time", type("Clock", (), {"monotonic": lambda: 0.0}))
    monkeypatch.setattr(transfer_queue, "_MAX_WAIT_SECONDS", 0.05)

    async def request_turns():
        queue = transfer_queue.TransferQueue()
        for _ in range(9):
            await queue.wait_for_turn()
        with pytest.raises(RequestError, match="other transfers are ahead"):
            await queue.wait_for_turn()

    asyncio.run(request_turns())
