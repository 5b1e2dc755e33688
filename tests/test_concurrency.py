"""A dropped cancellation must not leave a task running."""

import asyncio
import contextlib
import gc
import threading
import time
import weakref

import pytest

from secagg import concurrency
from secagg.errors import UnavailableError


def test_retry_ends_when_an_error_replaces_the_cancellation():
    async def replace_cancellation():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Future()
        raise UnavailableError("the peer failed at the same moment")

    async def run_test():
        task = asyncio.create_task(concurrency.retry_until_available(replace_cancellation, 0))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task], timeout=30)
        assert task.cancelled()

    asyncio.run(run_test())


def test_sibling_that_drops_its_cancellation_is_cancelled_again(monkeypatch):
    monkeypatch.setattr(concurrency, "RECANCEL_SECONDS", 0.01)

    async def drop_cancellation():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Future()
        await asyncio.Future()

    async def run_test():
        async with asyncio.timeout(30):
            return await concurrency.run_until_first_returns(
                drop_cancellation(), asyncio.sleep(0, "first")
            )

    assert asyncio.run(run_test()) == "first"


def test_thread_completes_despite_repeated_cancellation():
    may_finish = threading.Event()

    async def run_test():
        task = asyncio.create_task(
            concurrency.run_in_thread_to_completion(lambda: may_finish.wait(30))
        )
        for _ in range(3):
            await asyncio.sleep(0.01)
            task.cancel()
        assert not task.done()
        may_finish.set()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(run_test())


@pytest.mark.parametrize("should_raise", [False, True])
def test_objects_of_a_finished_task_are_freed_without_a_garbage_collection(should_raise):
    references = []

    async def create_object():
        references.append(weakref.ref(event := asyncio.Event()))
        if should_raise:
            raise UnavailableError("the peer failed")
        return event

    async def run_test():
        with contextlib.suppress(UnavailableError):
            await concurrency.run_until_first_returns(
                create_object(), concurrency.wait_until_cancelled()
            )

    gc.disable()
    try:
        asyncio.run(run_test())
        assert references[0]() is None
    finally:
        gc.enable()


def test_sleep_excluding_stalls_outlasts_a_blocked_loop():
    async def run_test():
        task = asyncio.create_task(concurrency.sleep_excluding_stalls(0.001))
        for _ in range(10):
            await asyncio.sleep(0)
            time.sleep(0.002)
        assert not task.done()
        await task

    asyncio.run(run_test())


def test_failure_of_a_cancelled_thread_is_not_logged(caplog):
    may_fail = threading.Event()

    def raise_error():
        may_fail.wait()
        raise FileNotFoundError

    async def run_test():
        task = asyncio.create_task(concurrency.run_in_thread_to_completion(raise_error))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.sleep(0)
        may_fail.set()
        await asyncio.wait([task])
        return task.cancelled()

    assert asyncio.run(run_test())
    gc.collect()
    assert "never retrieved" not in caplog.text


def test_file_is_closed_if_its_caller_is_cancelled_while_it_opens(tmp_path):
    files, is_opening, may_open = [], threading.Event(), threading.Event()

    def open_file():
        is_opening.set()
        may_open.wait()
        files.append((tmp_path / "file").open("wb", buffering=0))
        return files[0]

    async def use_file():
        async with concurrency.open_in_thread(open_file):
            pytest.fail("the body ran after the cancellation")

    async def run_test():
        task = asyncio.create_task(use_file())
        await asyncio.to_thread(is_opening.wait)
        task.cancel()
        may_open.set()
        await asyncio.wait([task])

    asyncio.run(run_test())

    assert files[0].closed


def test_batched_calls_share_a_thread_and_keep_their_own_outcomes():
    async def run_calls():
        batcher, jobs = concurrency.ThreadBatcher(), []
        loop = asyncio.get_running_loop()
        run_in_executor = loop.run_in_executor
        loop.run_in_executor = lambda *arguments: jobs.append(1) or run_in_executor(*arguments)
        for _ in range(2):
            first, failure, last = await asyncio.gather(
                *(batcher.run_to_completion(lambda n=n: 6 // n) for n in (1, 0, 2)),
                return_exceptions=True,
            )
            assert (first, type(failure), last) == (6, ZeroDivisionError, 3)
        assert len(jobs) == 2

    asyncio.run(run_calls())


def test_cancelled_call_of_a_batch_completes_and_cancels_no_other():
    may_finish = threading.Event()

    async def cancel_first_call():
        batcher = concurrency.ThreadBatcher()
        cancelled, other = (
            asyncio.create_task(batcher.run_to_completion(lambda: may_finish.wait(30)))
            for _ in range(2)
        )
        await asyncio.sleep(0)
        cancelled.cancel()
        await asyncio.sleep(0.01)
        assert not cancelled.done()
        may_finish.set()
        assert await other is True
        await asyncio.wait([cancelled])
        assert cancelled.cancelled()

    asyncio.run(cancel_first_call())
