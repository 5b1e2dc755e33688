"""When a connection is replaced, with a simulated clock."""

import asyncio

import pytest

from secagg.errors import UnavailableError
from secagg.site import slow_connections
from secagg.site.rates import RateMeter

EXPECTED_RATE = 1000
TRANSFER_BYTES = 100 * EXPECTED_RATE


def run_transfer(monkeypatch, meter, get_byte_count):
    """`get_byte_count` maps the elapsed seconds to the transferred bytes."""
    meter.rate, elapsed_seconds = EXPECTED_RATE, 0.0

    async def advance_clock(seconds):
        nonlocal elapsed_seconds
        elapsed_seconds += seconds
        meter.byte_count = int(get_byte_count(elapsed_seconds))
        meter.rate = round(meter.byte_count / elapsed_seconds)
        await asyncio.sleep(0)

    async def wait_for_last_byte():
        while meter.byte_count < TRANSFER_BYTES:
            await asyncio.sleep(0)

    monkeypatch.setattr(slow_connections, "sleep_excluding_stalls", advance_clock)
    asyncio.run(slow_connections.SlowConnectionTimeout(meter).run_transfer(wait_for_last_byte()))


def test_connection_above_half_of_the_expected_rate_is_kept(monkeypatch):
    meter = RateMeter()

    run_transfer(monkeypatch, meter, lambda seconds: 600 * seconds)

    assert meter.rate == 600


def test_rate_of_a_replaced_connection_is_not_reported(monkeypatch):
    meter = RateMeter()

    with pytest.raises(UnavailableError, match=r"after 5\.0 s"):
        run_transfer(monkeypatch, meter, lambda seconds: 400 * seconds)

    assert meter.rate == EXPECTED_RATE


def test_connection_that_stalls_later_is_replaced(monkeypatch):
    with pytest.raises(UnavailableError, match=r"after 40\.0 s"):
        run_transfer(monkeypatch, RateMeter(), lambda seconds: EXPECTED_RATE * min(seconds, 20))
