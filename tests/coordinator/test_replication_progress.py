import asyncio

import pytest

from secagg.coordinator import replication_progress
from secagg.coordinator.replication_progress import ReplicationProgress
from secagg.errors import UnavailableError
from secagg.protocol.wire import BlobRef


def test_failed_transfer_blocks_its_replica_once_unless_another_succeeds():
    progress = ReplicationProgress()
    for name in "ab":
        with pytest.raises(UnavailableError), progress.track_transfer(name):
            raise UnavailableError("refused")
    with progress.track_transfer("b"):
        pass

    assert [progress.take_blocked_names() for _ in range(2)] == [{"a"}, set()]


def test_transfer_is_blocked_only_while_a_chunk_waits_for_the_replica():
    progress, has_chunks = ReplicationProgress(), asyncio.Event()

    async def iterate_chunks():
        await has_chunks.wait()
        yield b"first"
        yield b"second"

    async def run_test():
        with progress.track_transfer("a") as transfer:
            chunks = transfer.track_chunks(iterate_chunks())
            first_chunk = asyncio.ensure_future(anext(chunks))
            await asyncio.sleep(0)
            assert [progress.take_blocked_names() for _ in range(2)] == [set(), set()]
            has_chunks.set()
            await first_chunk
            assert progress.take_blocked_names() == {"a"}
            await anext(chunks)
            assert [progress.take_blocked_names() for _ in range(2)] == [set(), {"a"}]

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("durations", "expected_names"),
    [
        pytest.param([(7, 2)], {"a"}, id="hedge_wins"),
        pytest.param([(65, 60)] * 9, set(), id="overload"),
        pytest.param([(1.5, 0.3)] * 3, set(), id="short_delays"),
        pytest.param([(1.5, 0.3)] * 4, {"a"}, id="repeated_short_delays"),
        pytest.param([(7, 2), (2, 2)], set(), id="recovery"),
    ],
)
def test_replica_is_slow_once_its_copies_have_lost_several_seconds(
    monkeypatch, durations, expected_names
):
    progress, blob, now = ReplicationProgress(), BlobRef(1, bytes(32), 70_000_000), 0.0
    monkeypatch.setattr(replication_progress, "get_monotonic_time", lambda: now)
    for first_seconds, hedge_seconds in durations:
        with progress.track_transfer("a", blob=blob):
            now += first_seconds - hedge_seconds
            with progress.track_transfer("b", blob=blob):
                now += hedge_seconds

    assert progress.list_slow_names(600) == expected_names
    now += 601
    assert not progress.list_slow_names(600)
