"""A site keeps its upload on its node. The nodes are in memory."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from secagg.concurrency import Notifier, run_until_first_returns
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint, UploadProgress
from secagg.protocol.wire import encode
from secagg.site.network.link import Link
from secagg.site.observer import SiteObserver
from secagg.site.rounds.uploads import UploadTransfer
from secagg.transport.errors import ErrorCode, RequestError
from tests.support.polling import wait_until

UPLOAD = b"masked upload"


class Cluster(SiteObserver):
    """Stands in for a site's `Connection`, its HTTP client and its observer."""

    heartbeat_seconds, status, is_node_slow = 0.001, None, False

    def __init__(self):
        self.client, self.changed = self, Notifier()
        self.node, self.staged, self.is_committed = "node-1", {}, False
        self.events, self.bytes_left_by_chunk, self.polled_nodes = [], [], []
        self.error_code_by_request = {}
        upload = SimpleNamespace(
            size=len(UPLOAD),
            digest=b"digest",
            planes=None,
            read_from=lambda offset: UPLOAD[offset:],
        )
        self.transfer = UploadTransfer(self, self, Link(self, self).upload, b"run", upload)

    def run_script(self, script):
        asyncio.run(run_until_first_returns(self.transfer.send_until_cancelled(), script()))

    def move_to_next_node(self):
        self.node = "node-2" if self.node == "node-1" else "node-1"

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
        node = endpoint.name
        if code := self.error_code_by_request.get((node, method)):
            self.events.append((node, code))
            raise RequestError(ErrorCode(code), "refused")
        if method == "POST":
            self.polled_nodes.append(node)
            if self.is_committed:
                raise RequestError(ErrorCode.UPLOAD_CLOSED, "committed")
            return encode(UploadProgress(len(self.staged.get(node, b"")), node in self.staged))
        self.events.append(node)
        self.staged[node] = b"".join([chunk async for chunk in self.record_progress(body)])
        return b""

    async def record_progress(self, chunks):
        async for chunk in chunks:
            self.bytes_left_by_chunk.append(self.transfer.bytes_left)
            yield chunk

    async def send_report(self):
        self.events.append(f"bytes_left={self.transfer.bytes_left}")

    def on_upload_received(self, run, upload_digest, node_name):
        self.events.append(("received", upload_digest))


def test_upload_is_sent_and_reported_once():
    cluster = Cluster()

    cluster.run_script(lambda: wait_until(lambda: len(cluster.polled_nodes) > 40))

    assert cluster.events == ["node-1", ("received", b"digest"), "bytes_left=0"]
    assert cluster.staged == {"node-1": UPLOAD}


def test_chunk_under_way_does_not_make_the_site_look_late():
    cluster = Cluster()

    cluster.run_script(lambda: wait_until(lambda: cluster.staged))

    assert cluster.bytes_left_by_chunk == [1]


@pytest.mark.parametrize("is_committed", [False, True])
def test_new_node_gets_only_an_uncommitted_upload(is_committed):
    cluster = Cluster()

    async def script():
        await wait_until(lambda: cluster.transfer.bytes_left == 0)
        cluster.node, cluster.is_committed = "node-2", is_committed
        await wait_until(lambda: cluster.polled_nodes.count("node-2") > 2)

    cluster.run_script(script)

    assert cluster.staged.get("node-2") == (None if is_committed else UPLOAD)
    assert cluster.transfer.bytes_left == 0


def test_lost_upload_is_sent_again():
    cluster = Cluster()

    async def script():
        await wait_until(lambda: cluster.staged)
        cluster.staged.clear()
        await wait_until(lambda: cluster.staged)

    cluster.run_script(script)

    assert cluster.events.count("node-1") == 2


@pytest.mark.parametrize(("method", "code"), [("PUT", "bad_request"), ("POST", "no_space")])
def test_site_leaves_a_node_that_corrupts_its_upload_or_has_no_space(method, code):
    cluster = Cluster()
    cluster.error_code_by_request["node-1", method] = code

    cluster.run_script(lambda: wait_until(lambda: cluster.staged))

    assert cluster.events[:2] == [("node-1", code), "node-2"]
    assert cluster.staged == {"node-2": UPLOAD}


def test_site_stays_on_a_busy_node():
    cluster = Cluster()
    cluster.error_code_by_request["node-1", "POST"] = "busy"

    cluster.run_script(lambda: wait_until(lambda: len(cluster.events) > 10))

    assert set(cluster.events) == {("node-1", "busy")}


def test_site_stops_an_upload_that_every_node_rejects():
    cluster = Cluster()
    cluster.error_code_by_request = {(node, "PUT"): "bad_request" for node in ("node-1", "node-2")}

    with pytest.raises(RequestError, match="refused"):
        asyncio.run(cluster.transfer.send_until_cancelled())

    assert [node for node, _ in cluster.events] == ["node-1", "node-2"] * 2 + ["node-1"]
