"""Two nodes' mirrors of large uploads, connected by a function call."""

import asyncio
import os
import random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import StreamReader

from secagg.concurrency import Notifier
from secagg.coordinator.distances import Distances
from secagg.coordinator.ingest.messages import MirrorBatch, MirrorRange
from secagg.coordinator.ingest.mirroring import Mirroring, read_batch
from secagg.coordinator.ingest.staging import StagedRun
from secagg.coordinator.link_messages import Hints
from secagg.coordinator.path_latencies import PathLatencies
from secagg.errors import ProtocolError
from secagg.protocol.wire import encode
from tests.coordinator.ingest.views import (
    NARROW_SLOT,
    SIZE,
    SLOW_RATE,
    create_state,
    receive_prefix,
)
from tests.support.polling import wait_until

RUN = bytes(32)


def create_stream(body):
    stream = StreamReader(Mock(), 2**30, loop=asyncio.get_running_loop())
    stream.feed_data(bytes(body))
    stream.feed_eof()
    return stream


class Node:
    def __init__(self, path):
        self.name, self.files, self.state = path.name, StagedRun(path), create_state()
        self.state.run.state = SimpleNamespace(digest=RUN)
        self.other_nodes, self.received_size, self.is_reachable = [], 0, True
        self.request_count = 0
        self.changed = Notifier()
        self.distances = Distances()
        services = SimpleNamespace(
            staging=SimpleNamespace(get_run=lambda run: self.files),
            health=SimpleNamespace(latencies=PathLatencies()),
            follower=SimpleNamespace(
                hints=Hints(run=RUN), clock=SimpleNamespace(get_time=float), changed=self.changed
            ),
            peers=SimpleNamespace(
                client=self,
                leader_name=None,
                distances=self.distances,
                list_other_nodes=lambda: self.other_nodes,
                has_low_weight=lambda name: False,
                get_core_endpoint=lambda node: node,
            ),
        )
        self.mirroring = Mirroring(services, self.state, lambda: False)

    async def request(self, node, method, path, body, timeout_seconds):
        if not node.is_reachable:
            await asyncio.Future()
        batch, data = await read_batch(create_stream(body))
        node.received_size += len(data)
        node.request_count += 1
        return encode(await node.mirroring.receive_batch(batch.ranges, data))

    def stage_prefixes(self, prefixes):
        for slot, data in prefixes.items():
            self.files.create_file(slot)
            self.files.append_bytes(slot, 0, data)
            receive_prefix(self.state, slot, SLOW_RATE, len(data))

    def read_files(self):
        return {
            slot: bytes(self.files.read_into(slot, 0, memoryview(bytearray(size))))
            for slot, size in self.files.list_sizes().items()
        }


@pytest.mark.parametrize("round_trip_seconds", [0, 0.006, 0.15])
def test_copies_are_exact_although_a_target_hangs_and_a_file_shrinks(tmp_path, round_trip_seconds):
    async def check():
        generator = random.Random(1)
        prefixes = dict(enumerate(map(generator.randbytes, (1, 7_000_000, 300_000, 2**20, 70_000))))
        sender, hung, receiver = (Node(tmp_path / name) for name in "abc")
        sender.distances.set_round_trip_seconds(receiver.name, round_trip_seconds)
        sender.stage_prefixes(prefixes)
        receiver.stage_prefixes({1: prefixes[1][:5_000_000]})
        os.truncate(tmp_path / "a" / "2.part", 100)
        prefixes[2] = prefixes[2][:100]
        sender.other_nodes, hung.is_reachable = [hung, receiver], False
        task = asyncio.create_task(sender.mirroring.run())
        await asyncio.sleep(0.05)

        sender.other_nodes = [receiver]
        sender.changed.notify()

        await wait_until(lambda: receiver.read_files() == prefixes)
        assert receiver.received_size == sum(map(len, prefixes.values())) - 5_000_000
        task.cancel()

    asyncio.run(check())


def test_five_replicas_replace_the_mirrors_of_a_lost_leader_without_a_pause(tmp_path, monkeypatch):
    async def check():
        sender, leader, receiver = (Node(tmp_path / name) for name in "abc")
        peers, prefixes = sender.mirroring._services.peers, {0: b"a" * 100_000}
        peers.leader_name, peers.tolerates_two_losses = leader.name, True
        sender.distances.set_round_trip_seconds(leader.name, 0.08)
        sender.stage_prefixes(prefixes)
        sender.other_nodes, leader.is_reachable = [leader, receiver], False
        task = asyncio.create_task(sender.mirroring.run())
        await wait_until(lambda: sender.mirroring._target is leader)

        sender.other_nodes = [receiver]
        sender.changed.notify()

        await wait_until(lambda: receiver.read_files() == prefixes)
        task.cancel()

    monkeypatch.setattr("secagg.coordinator.ingest.mirroring.get_stall_seconds", lambda run: 3600)
    asyncio.run(check())


def test_target_without_space_gets_one_empty_request_until_it_has_space(tmp_path):
    async def check():
        prefixes = {slot: bytes([slot]) * 100_000 for slot in range(20)}
        sender, receiver = Node(tmp_path / "a"), Node(tmp_path / "b")
        sender.distances.set_round_trip_seconds(receiver.name, 0.08)
        sender.stage_prefixes(prefixes)
        receiver.state.has_mirror_space = lambda byte_count, is_narrow: False
        await sender.mirroring._update_mirrors(receiver)
        assert receiver.request_count == len(prefixes)

        await sender.mirroring._update_mirrors(receiver)

        assert (receiver.request_count, receiver.received_size) == (len(prefixes) + 1, 0)
        del receiver.state.has_mirror_space
        await sender.mirroring._update_mirrors(receiver)
        assert receiver.read_files() == prefixes

    asyncio.run(check())


def test_target_whose_uploads_fill_their_budget_accepts_only_narrow_mirrors(tmp_path):
    async def check():
        sender, receiver = Node(tmp_path / "a"), Node(tmp_path / "b")
        sender.stage_prefixes({0: b"a" * 100_000, NARROW_SLOT: b"b" * 100_000})
        receiver.state.set_free_size(20 * SIZE)
        assert not all(receiver.state.reserve_upload(item, SLOW_RATE, 0.0) for item in range(1, 20))

        for _ in range(2):
            await sender.mirroring._update_mirrors(receiver)

        assert receiver.read_files() == {NARROW_SLOT: b"b" * 100_000}
        assert receiver.received_size == 100_000
        assert receiver.state.has_space(NARROW_SLOT, SLOW_RATE)

    asyncio.run(check())


@pytest.mark.parametrize(
    ("stop", "expected_message"), [(10, "ends after 3 bytes"), (2**40, "expected at most")]
)
def test_batch_with_a_wrong_size_is_refused(stop, expected_message):
    async def read_body():
        header = encode(MirrorBatch(RUN, [MirrorRange(0, 0, stop)]))
        await read_batch(create_stream(len(header).to_bytes(4) + header + b"abc"))

    with pytest.raises(ProtocolError, match=expected_message):
        asyncio.run(read_body())
