"""The order in which a site sends the two parts of an upload, to nodes in memory."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from secagg.concurrency import Notifier, run_until_first_returns, wait_until_cancelled
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint, UploadProgress
from secagg.protocol.wire import encode
from secagg.site.link import Link
from secagg.site.observer import SiteObserver
from secagg.site.uploads import UploadTransfer
from secagg.transport.errors import ErrorCode, RequestError
from tests.support.polling import wait_until

PARTS = [b"base part", b"extension"]


class Cluster(SiteObserver):
    """Stands in for a site's `Connection`, its HTTP client and its observer."""

    heartbeat_seconds, status = 0.001, None

    def __init__(self):
        self.client, self.changed = self, Notifier()
        self.node, self.staged, self.committed_parts = "node-1", {}, set()
        self.is_extension_blocked = False
        self.events, self.bytes_left_by_chunk, self.poll_count = [], [], 0
        uploads = [
            SimpleNamespace(
                part=index,
                size=len(data),
                digest=bytes([index]),
                read_from=lambda offset, data=data: data[offset:],
            )
            for index, data in enumerate(PARTS)
        ]
        self.transfer = UploadTransfer(self, self, Link(self, self).upload, b"run", uploads)

    def run_script(self, script):
        asyncio.run(run_until_first_returns(self.transfer.send_until_cancelled(), script()))

    async def call(self, operation):
        async def raise_on_move(node):
            await wait_until(lambda: self.node != node)
            raise UnavailableError("the site moved")

        while True:
            with contextlib.suppress(UnavailableError):
                return await run_until_first_returns(
                    operation(Endpoint(self.node, "localhost", 1)), raise_on_move(self.node)
                )

    async def request(self, endpoint, method, path, *, params, body=None, **options):
        key = (endpoint.name, params["part"])
        if params["part"] in self.committed_parts:
            raise RequestError(ErrorCode.UPLOAD_CLOSED, "committed")
        if method == "POST":
            self.poll_count += 1
            return encode(UploadProgress(len(self.staged.get(key, b"")), key in self.staged))
        self.events.append(key)
        if params["part"] and self.is_extension_blocked:
            await wait_until_cancelled()
        self.staged[key] = b"".join([chunk async for chunk in self.record_progress(body)])
        return b""

    async def record_progress(self, chunks):
        async for chunk in chunks:
            self.bytes_left_by_chunk.append(self.transfer.bytes_left)
            yield chunk

    async def send_report(self):
        self.events.append(f"bytes_left={self.transfer.bytes_left}")

    def on_upload_received(self, run, upload_digest, node_name):
        self.events.append(("received", upload_digest))


def test_base_part_is_reported_before_the_extension_and_both_stay_on_the_node():
    cluster = Cluster()

    cluster.run_script(lambda: wait_until(lambda: cluster.poll_count > 40))

    assert cluster.events[:4] == [("node-1", 0), "bytes_left=0", ("node-1", 1), ("received", b"\0")]
    assert cluster.events[4:] == ["bytes_left=0"]
    assert list(cluster.staged.values()) == PARTS


def test_chunk_under_way_does_not_make_the_site_look_late():
    cluster = Cluster()

    cluster.run_script(lambda: wait_until(lambda: len(cluster.staged) == 2))

    assert cluster.bytes_left_by_chunk == [1, 0]


@pytest.mark.parametrize(("committed_parts", "expected_parts"), [(set(), [0, 1]), ({0}, [1])])
def test_new_node_gets_the_uncommitted_parts_in_order(committed_parts, expected_parts):
    cluster = Cluster()

    async def script():
        await wait_until(lambda: ("node-1", 1) in cluster.staged)
        cluster.node, cluster.committed_parts = "node-2", committed_parts
        await wait_until(lambda: ("node-2", 1) in cluster.staged)

    cluster.run_script(script)

    assert [part for node, part in cluster.staged if node == "node-2"] == expected_parts
    assert cluster.transfer.bytes_left == 0


def test_lost_base_part_interrupts_the_extension():
    cluster = Cluster()
    cluster.is_extension_blocked = True

    async def script():
        await wait_until(lambda: ("node-1", 1) in cluster.events)
        cluster.staged.clear()
        cluster.is_extension_blocked = False
        await wait_until(lambda: len(cluster.staged) == 2)

    cluster.run_script(script)

    assert [event[1] for event in cluster.events if event[0] == "node-1"] == [0, 1, 0, 1]
