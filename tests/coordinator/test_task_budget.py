"""The tasks' share of the leader's event loop, in virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from secagg.coordinator.tasks import budget
from secagg.coordinator.tasks.budget import MAX_BYTES_PER_SECOND, ROUND_SLOWDOWN, MessageBudget
from secagg.protocol.rounds.state import Phase


def create_state(phase):
    attempt = phase and SimpleNamespace(run=SimpleNamespace(phase=phase))
    return SimpleNamespace(head_manifest=SimpleNamespace(version=1), attempt=attempt)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0)

    async def advance_clock(seconds):
        clock.now += seconds

    monkeypatch.setattr(budget, "get_monotonic_time", lambda: clock.now)
    monkeypatch.setattr(budget, "asyncio", SimpleNamespace(sleep=advance_clock))
    return clock


def measure_slowdown(clock, message_budget):
    started_at = clock.now
    asyncio.run(message_budget.charge_work(0, int(MAX_BYTES_PER_SECOND)))
    return round(clock.now - started_at)


def test_tasks_slow_down_while_a_round_of_any_job_needs_the_loop(clock):
    states = [create_state(None), create_state(Phase.REPORT)]
    message_budget = MessageBudget(lambda: states)
    assert measure_slowdown(clock, message_budget) == 1

    states[1] = create_state(Phase.UPLOAD)
    assert [measure_slowdown(clock, message_budget) for _ in range(2)] == [ROUND_SLOWDOWN, 1]

    states[0] = create_state(Phase.SHARES)
    assert [measure_slowdown(clock, message_budget) for _ in range(2)] == [ROUND_SLOWDOWN] * 2
