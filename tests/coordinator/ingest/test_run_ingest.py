"""Real uploads, files and transitions; the leader and the replicas are function calls."""

import asyncio
import contextlib
import errno
import os
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from secagg.concurrency import Notifier, run_until_first_returns
from secagg.coordinator.ingest import state
from secagg.coordinator.ingest.bandwidth import BandwidthBudget
from secagg.coordinator.ingest.messages import MirrorRange, ReserveUpload, UploadId
from secagg.coordinator.ingest.owner import IngestOwner
from secagg.coordinator.ingest.run_ingest import RunIngest
from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.ingest.state import Stage
from secagg.coordinator.ingest.upload_memory import UploadMemory, create_memory_file
from secagg.coordinator.link_messages import Hints
from secagg.coordinator.path_latencies import PathLatencies
from secagg.coordinator.replication_progress import ReplicationProgress
from secagg.errors import UnavailableError
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.state import Checkpoint, Phase
from secagg.protocol.settings import Settings
from secagg.protocol.wire import decode, list_positions
from secagg.transport.errors import ErrorCode, RequestError
from tests.protocol.membership_fixtures import Membership
from tests.protocol.memory_run import MemoryCoordinator, create_checkpoint
from tests.support.corruption import CORRUPTIONS
from tests.support.polling import wait_until


class Node:
    is_peer_distant = False

    def __init__(self, path, memory=None):
        self.rounds = MemoryCoordinator(Membership(5, 3))
        self.rounds.advance_to_phase(Phase.UPLOAD)
        self.uploads, self.path = self.rounds.create_uploads(), path
        self.events = []
        self.failures = []
        self.follower = SimpleNamespace(
            view=self.rounds.view,
            hints=Hints(),
            clock=SimpleNamespace(now=0.0, get_time=lambda: self.follower.clock.now),
            changed=Notifier(),
            has_leader=True,
            epoch=1,
            get_leader_endpoint=lambda: None,
            send_event=self.events.append,
        )
        self.progress = ReplicationProgress()
        self.services = SimpleNamespace(
            config=SimpleNamespace(name="replica-1"),
            follower=self.follower,
            links=Mock(clock=self.follower.clock, longest_liveness_seconds=15.0),
            staging=Staging(path, memory),
            blobs=self,
            health=SimpleNamespace(report_failure=self.failures.append, latencies=PathLatencies()),
            peers=SimpleNamespace(client=self, list_other_nodes=list),
        )
        self.owner = IngestOwner(self.services)
        self.files = self.services.staging.get_run(self.rounds.run)

    async def store_on_majority(self, blob, data, *, copy_to_all):
        self.rounds.blobs[blob.digest] = bytes(data)

    async def load_despite_disk_errors(self, blob):
        return memoryview(self.rounds.blobs[blob.digest])

    async def request(self, endpoint, method, path, body):
        try:
            self.commit_checkpoint(decode(body, Checkpoint))
        except transitions.CheckpointRejectedError:
            raise UnavailableError("the run does not accept this checkpoint") from None

    def commit_checkpoint(self, checkpoint):
        self.rounds.commit(transitions.commit_checkpoint(self.rounds.view, checkpoint))
        self.follower.view = self.rounds.view
        self.ingest.changed.notify()

    @contextlib.asynccontextmanager
    async def start_core(self):
        self.ingest = RunIngest(
            self.services, self.rounds.run, BandwidthBudget(), self.owner._corruptions
        )
        await self.ingest.load_files()
        self.owner._ingests[self.ingest.digest] = self.ingest
        self.owner._ingest_changed.notify()
        async with asyncio.TaskGroup() as group:
            task = group.create_task(self.ingest.run())
            yield
            task.cancel()

    def get_file_path(self, slot):
        return next(self.path.glob(f"*/{slot}.part"))

    async def reserve_upload(self, slot):
        upload = UploadId(self.rounds.run.state.digest, slot)
        return await self.ingest.reserve_upload(ReserveUpload(0, upload, 0, False))

    async def write_upload(self, slot):
        offset = (await self.reserve_upload(slot)).offset
        self.files.append_bytes(slot, offset, self.uploads[slot][offset:])

    async def send_uploads(self, *slots):
        for slot in slots:
            await self.write_upload(slot)
            await self.ingest.complete_upload(slot)

    async def flush_until(self, condition):
        self.follower.hints = Hints(run=self.rounds.run.state.digest, should_flush=True)
        self.ingest.changed.notify()
        await wait_until(condition)
        self.follower.hints = Hints()

    async def commit_slots(self, *slots):
        await self.flush_until(lambda: self.rounds.run.committed[list(slots)].all())

    def assert_exact_sum(self, slots):
        run, blobs = self.rounds.run, self.rounds.blobs
        [actual] = (item for item in run.state.checkpoints if item.source.startswith("replica-1"))
        expected = create_checkpoint(run, blobs, {slot: self.uploads[slot] for slot in slots})
        assert (actual.members, actual.partial_sum) == (expected.members, expected.partial_sum)
        tables = actual.self_mask_shares
        senders = [run.context.list_positions(table.senders) for table in tables]
        assert sorted(position for group in senders for position in group) == sorted(slots)


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_file_that_is_corrupt_on_completion_is_sent_again(tmp_path, corrupt_file):
    async def check():
        async with (node := Node(tmp_path)).start_core():
            await node.write_upload(0)
            corrupt_file(node.get_file_path(0), 9)
            with pytest.raises(RequestError, match="does not match its digest"):
                await node.ingest.complete_upload(0)

            await node.send_uploads(0, 1)
            run = node.rounds.run.state.digest
            assert [(item.index, item.staged_run) for item in node.events] == [
                (0, b""),
                (0, run),
                (1, run),
            ]
            await node.commit_slots(0, 1)
            node.assert_exact_sum([0, 1])
            await wait_until(lambda: not node.files.list_sizes())

    asyncio.run(check())


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
def test_corrupt_uploads_leave_nothing_in_the_sum_and_cause_one_rebuild(
    tmp_path, caplog, corrupt_file
):
    caplog.set_level("INFO")

    async def check():
        async with (node := Node(tmp_path)).start_core():
            await node.send_uploads(0)
            await node.commit_slots(0)
            await node.send_uploads(1)
            for slot in (2, 3):
                await node.write_upload(slot)
                corrupt_file(node.get_file_path(slot), len(node.uploads[slot]) - 1)
                with pytest.raises(RequestError, match="does not match its digest"):
                    await node.ingest.complete_upload(slot)
            await node.send_uploads(4)
            await node.commit_slots(1, 4)

            node.assert_exact_sum([0, 1, 4])

    asyncio.run(check())

    assert caplog.text.count("rebuilding the running sum") == 1


def test_corrupt_file_is_recovered_from_its_mirror_only_once(tmp_path):
    async def check():
        async with (node := Node(tmp_path)).start_core():
            outcomes = []
            for _ in range(2):
                await node.write_upload(0)
                node.ingest.state.get_upload(0).mirrored_size = 10
                CORRUPTIONS[0](node.get_file_path(0), 9)
                with pytest.raises(RequestError) as refusal:
                    await node.ingest.complete_upload(0)
                outcomes.append((refusal.value.code, (await node.reserve_upload(0)).may_use_mirror))
            return outcomes

    assert asyncio.run(check()) == [(ErrorCode.WRONG_OFFSET, True), (ErrorCode.BAD_REQUEST, False)]


@pytest.mark.parametrize("corrupt_file", CORRUPTIONS)
@pytest.mark.parametrize("corrupt_slot", [1, 2], ids=["duplicate", "other"])
def test_duplicate_is_removed_although_an_added_file_is_corrupt(
    tmp_path, corrupt_file, corrupt_slot
):
    async def check():
        async with (node := Node(tmp_path)).start_core():
            await node.send_uploads(0)
            await node.commit_slots(0)
            await node.send_uploads(1, 2, 3)
            corrupt_file(node.get_file_path(corrupt_slot), 9)

            rounds = node.rounds
            node.commit_checkpoint(
                create_checkpoint(rounds.run, rounds.blobs, {1: node.uploads[1]})
            )
            await node.commit_slots(3)
            if corrupt_slot == 2:
                assert not (await node.reserve_upload(2)).is_complete
                await node.send_uploads(2)
            await node.commit_slots(2)

            node.assert_exact_sum([0, 2, 3])

    asyncio.run(check())


def test_restarted_core_adds_only_the_intact_files(tmp_path):
    async def check():
        node = Node(tmp_path)
        (tmp_path / "lost+found").mkdir()
        for slot, data in {**node.uploads, 999: b"x"}.items():
            node.files.create_file(slot)
            node.files.append_bytes(slot, 0, data)
        for slot, corrupt_file in enumerate(CORRUPTIONS):
            corrupt_file(node.get_file_path(slot), 9)

        async with node.start_core():
            await node.commit_slots(2, 3, 4)

            node.assert_exact_sum(list_positions(node.rounds.run.committed))
            assert [(await node.reserve_upload(slot)).offset for slot in range(2)] == [0, 9]

    asyncio.run(check())


def test_mirror_is_never_added_and_lets_its_site_resume(tmp_path):
    async def check():
        async with (node := Node(tmp_path)).start_core():
            data = bytes(node.uploads[0])
            ranges = [(0, 0, len(data) - 1), (1, 5, 9), (2, 0, len(data)), (999, 0, 9)]
            body = memoryview(b"".join(data[start:stop] for _, start, stop in ranges))

            sizes = await node.ingest.mirroring.receive_batch(
                list(map(MirrorRange._make, ranges)), body
            )

            assert sizes == [len(data) - 1, 0, 0, 0]
            assert {upload.stage for upload in node.ingest.state.uploads.values()} == {Stage.IDLE}
            assert (await node.reserve_upload(0)).offset == len(data) - 1

    asyncio.run(check())


@pytest.mark.parametrize("has_slack", [False, True])
def test_upload_with_slack_gets_the_buffer_that_a_checkpoint_frees(
    tmp_path, monkeypatch, has_slack
):
    monkeypatch.setattr(state, "MIN_QUEUED_BYTES", 0)
    monkeypatch.setattr(state, "_MIN_FREED_BUFFER_COUNT", 2)
    node = Node(tmp_path, UploadMemory(descriptor := create_memory_file(4 * 2**20)))
    run = node.rounds.run.state.digest

    async def check():
        async with node.start_core():
            node.ingest._pacer.has_slack = lambda *_: has_slack
            for slot in range(3):
                await node.ingest.reserve_upload(
                    ReserveUpload(0, UploadId(run, slot), 10**6, False)
                )
                await node.send_uploads(slot)

            assert [path.stem for path in tmp_path.glob("*/*.part")] == ([] if has_slack else ["2"])
            await node.commit_slots(0, 1, 2)
            node.assert_exact_sum([0, 1, 2])

    try:
        asyncio.run(check())
    finally:
        os.close(descriptor)


def test_node_that_commits_nothing_reports_a_failure(tmp_path):
    async def check():
        node = Node(tmp_path)
        node.request = lambda *arguments, **options: asyncio.sleep(3600)
        async with node.start_core():
            await node.send_uploads(0)
            node.follower.clock.now = 60.0
            await wait_until(lambda: "it does not commit its uploads" in node.failures)

    asyncio.run(check())


def test_full_disk_refuses_mirrors_and_uploads(tmp_path):
    async def check():
        node = Node(tmp_path)
        node.services.staging.get_free_size = lambda: 10
        async with node.start_core():
            with pytest.raises(UnavailableError, match="no space for mirrors"):
                await node.ingest.mirroring.receive_batch([MirrorRange(0, 0, 9)], bytes(9))
            with pytest.raises(UnavailableError, match="no space for an upload"):
                await node.reserve_upload(0)
            assert node.files.list_sizes() == {}
            assert node.failures == ["its disk is full"]

    asyncio.run(check())


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_upload_without_disk_space_is_redirected_and_evicts_only_an_abandoned_prefix(
    tmp_path, monkeypatch, is_abandoned
):
    monkeypatch.setattr(Settings, "liveness_timeout_seconds", 0.05)

    async def check():
        node = Node(tmp_path)
        size = len(node.uploads[0])
        node.services.staging.get_free_size = lambda: 2 * size - node.files.get_size(0)
        async with node.start_core():
            await node.reserve_upload(0)
            node.files.append_bytes(0, 0, node.uploads[0][:-1])
            node.ingest.state.record_progress(0, size - 1, size - 1, 0.0)
            node.ingest.state.expire_reservations(60.0 if is_abandoned else 0.0)

            with pytest.raises(RequestError) as refusal:
                await node.reserve_upload(1)

            assert refusal.value.code == "no_space"
            if is_abandoned:
                await wait_until(lambda: 0 not in node.files.list_sizes())
                await wait_until(lambda: not node.ingest.state.exceeds_disk_budget(1))
                await node.send_uploads(1)
                await node.commit_slots(1)
                node.assert_exact_sum([1])
            else:
                assert (await node.reserve_upload(0)).offset == size - 1

    asyncio.run(check())


def test_node_reports_consecutive_corrupt_uploads_of_several_sites(tmp_path):
    node = Node(tmp_path)
    is_node_faulty = node.owner._corruptions.is_node_faulty

    async def send_corrupt_upload(slot):
        await node.write_upload(slot)
        CORRUPTIONS[0](node.get_file_path(slot), 9)
        with pytest.raises(RequestError, match="does not match its digest"):
            await node.ingest.complete_upload(slot)

    async def check():
        async with node.start_core():
            for _ in range(3):
                await send_corrupt_upload(0)
            assert not is_node_faulty(0.0)
            await node.send_uploads(1)
            await send_corrupt_upload(2)
            assert not is_node_faulty(0.0)

            await send_corrupt_upload(3)

            await wait_until(lambda: "it corrupts the uploads that it stages" in node.failures)

    asyncio.run(run_until_first_returns(check(), node.owner._report_corruption()))

    round_seconds = node.rounds.run.attempt.settings.round_seconds
    assert is_node_faulty(round_seconds)
    assert not is_node_faulty(2 * round_seconds)


def test_unreadable_staging_directory_is_reported_until_it_recovers(tmp_path, monkeypatch):
    node = Node(tmp_path)
    error = OSError(errno.EIO, "Input/output error")
    monkeypatch.setattr(type(node.files), "list_sizes", Mock(side_effect=[error, error, {}]))

    async def check():
        async with node.start_core():
            await node.send_uploads(0)

    asyncio.run(check())

    assert node.failures == ["its staging directory is unusable: Input/output error"] * 2


def test_worker_receives_a_reply_after_an_unexpected_error(tmp_path):
    owner = Node(tmp_path).owner
    owner._wait_for_ingest = Mock(side_effect=MemoryError)

    reply = asyncio.run(owner._answer_call(0, ReserveUpload(7, UploadId(bytes(32), 0), 0, False)))

    assert (reply.number, reply.error) == (7, (ErrorCode.UNAVAILABLE, "MemoryError"))
