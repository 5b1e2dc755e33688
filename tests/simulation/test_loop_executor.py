import asyncio
import threading

import pytest

from secagg.simulation.sites.loop_executor import LoopExecutor


@pytest.mark.parametrize(
    ("callback_seconds", "expected_events"),
    [
        (0.001, [0, "callback", 1, "callback", 2, "callback"]),
        (0.1, [0, "callback", 1, 2, "callback", "callback"]),
    ],
)
def test_jobs_run_in_order_on_the_loop_thread_and_share_it_with_other_callbacks(
    monkeypatch, callback_seconds, expected_events
):
    events = []

    def get_cpu_time():
        return sum(callback_seconds if event == "callback" else 0.01 for event in events)

    monkeypatch.setattr("secagg.simulation.sites.loop_executor.thread_time", get_cpu_time)

    def record_job(index):
        events.append(index)
        asyncio.get_running_loop().call_soon(events.append, "callback")
        return threading.get_ident()

    async def run_jobs():
        loop, executor = asyncio.get_running_loop(), LoopExecutor()
        return await asyncio.gather(
            *(loop.run_in_executor(executor, record_job, index) for index in range(3))
        )

    assert asyncio.run(run_jobs()) == [threading.get_ident()] * 3
    assert events == expected_events


def test_cancelled_or_failed_job_does_not_affect_later_jobs():
    results = []

    async def run_jobs():
        loop, executor = asyncio.get_running_loop(), LoopExecutor()
        executor.submit(results.append, "cancelled").cancel()
        with pytest.raises(ValueError, match="invalid literal"):
            await loop.run_in_executor(executor, int, "text")
        await asyncio.sleep(0.01)
        await loop.run_in_executor(executor, results.append, "later")

    asyncio.run(run_jobs())

    assert results == ["later"]
