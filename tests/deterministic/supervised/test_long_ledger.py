"""HANG-150: replicas whose ledgers take longer to read than any fixed timeout."""

import asyncio

import pytest
from msgspec.structs import replace

from secagg.cluster.reports import ReportExchange
from tests.deterministic.supervised import procedures
from tests.deterministic.supervised.test_staged_faults import confirm_command, open_idle_world

ENTRY_COUNT = 1_051_200
"""Five years of four jobs."""
SUMMARY_SECONDS = ENTRY_COUNT * 20e-6
OFFER_SECONDS = ENTRY_COUNT * 120e-6


def simulate_long_ledgers(monkeypatch):
    create_report, create_summary = ReportExchange.create_report, ReportExchange.create_summary

    async def create_slow_summary(exchange, *, rereads_entries=False):
        await asyncio.sleep(OFFER_SECONDS if rereads_entries else SUMMARY_SECONDS)
        return await create_summary(exchange, rereads_entries=rereads_entries)

    monkeypatch.setattr(ReportExchange, "create_summary", create_slow_summary)
    monkeypatch.setattr(
        ReportExchange,
        "create_report",
        lambda exchange: replace(create_report(exchange), entry_count=ENTRY_COUNT),
    )


@pytest.mark.parametrize("restart_count", [1, 3], ids=["join", "rebuild"])
def test_replicas_with_long_ledgers_restart(monkeypatch, restart_count):
    with open_idle_world() as (world, nodes):
        restarted = nodes[-restart_count:]
        for node in restarted:
            node.lose_power()
        simulate_long_ledgers(monkeypatch)

        for node in restarted:
            node.boot()

        procedures.wait_until_healed(world, timeout_seconds=3 * OFFER_SECONDS)
        confirm_command(world)
