"""A scripted coordinator that the production `SiteAgent` reaches over mutual TLS on loopback.

The agent is site 0. The other sites are in-memory participants of `MockCoordinator.rounds`.
"""

import asyncio
import contextlib
import json
import time

import numpy as np
from aiohttp import WSMsgType, web
from msgspec.structs import replace
from safetensors.numpy import save_file

from secagg.administration.authority.record import Authority
from secagg.configuration import Genesis
from secagg.identity.certificates import load_identity_key
from secagg.protocol import messages
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import verify_roster
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, decode, encode
from secagg.site.agent import SiteAgent
from tests.protocol.membership_fixtures import Membership
from tests.protocol.memory_run import MemoryCoordinator, create_update
from tests.support.federations import create_small_federation
from tests.support.polling import wait_until
from tests.support.tls_servers import serve_tls

OTHER_SITES = [1, 2, 3]
_ANSWER_TYPES = {
    messages.KeysRequest: messages.KeysAnswer,
    messages.SharesRequest: messages.SharesAnswer,
    messages.ReportRequest: messages.ReportAnswer,
    messages.SumConfirmRequest: messages.SumConfirmation,
    messages.SumRevealRequest: messages.SumAnswer | messages.SumRefusal,
    messages.LimitsRequest: messages.LimitsAnswer,
    messages.ConfirmRequest: messages.Confirmation,
    messages.RevealRequest: messages.RevealAnswer,
}


def _load_membership(federation, node):
    genesis, membership = decode(node.genesis_path.read_bytes(), Genesis), Membership(4, 3)
    membership.signing_key = Authority.load(federation.authority_path).signing_key
    membership.authority_key = membership.signing_key.public_key().public_bytes_raw()
    membership.manifest, membership.policy = genesis.manifest, federation.policy
    membership.signed_policy = genesis.signed_policy
    membership.signed_roster = genesis.signed_roster
    membership.roster = verify_roster(membership.authority_key, genesis.signed_roster)
    membership.identity_keys = [
        load_identity_key(federation.get_site_directory(site_id)) for site_id in federation.site_ids
    ]
    return membership


class MockCoordinator:
    def __init__(self, path):
        # The metadata makes the model larger than a delta of its four values, as real models are.
        model_path = path.with_name(f"{path.name}.safetensors")
        save_file({"weight": np.zeros(4, np.float32)}, model_path, {"padding": "0" * 64})
        federation = create_small_federation(path, model=model_path)
        self._node = federation.get_node_directory("replica-1")
        self._directory = federation.get_site_directory(federation.site_ids[0])
        self.membership = _load_membership(federation, self._node)
        self.membership.model = Model(model_path.read_bytes())
        self.rounds = MemoryCoordinator(self.membership)
        self.heartbeat_seconds = 3.0
        self.transform_blob = lambda part, data: data
        self.served_policy = self.membership.signed_policy
        self.status_changes = {}
        """Fields that replace those of each status. With None, no status is sent."""
        self.data_directory = self._directory.data_directory
        self.uploads, self.trained_models, self.report = [], [], None
        self.training_seconds_left = []
        self.create_update = lambda model, context: create_update(0, context.version, model)
        self.training_allowed = asyncio.Event()
        self.training_allowed.set()
        self.client_ports = []
        """For each HTTP request: its path, and the port of its connection."""
        self._websocket, self._requests, self._answers = None, [], []

    def list_audit_events(self):
        path = self.data_directory / "audit.jsonl"
        lines = path.read_text().splitlines() if path.exists() else []
        return [json.loads(line)["event"] for line in lines]

    def list_withdrawals(self):
        """Return those since the latest `send_requests`."""
        return [item for item in self._answers if isinstance(item, messages.Withdrawal)]

    @contextlib.asynccontextmanager
    async def serve(self):
        runner = web.ServerRunner(
            web.Server(self._handle_request, handler_cancellation=True), shutdown_timeout=0.01
        )
        await runner.setup()
        try:
            async with serve_tls(self._node, runner.server, self._node.config.listen_ports.site):
                await self.start_site()
                yield self
        finally:
            await self.stop_site()
            await runner.cleanup()

    async def start_site(self):
        async def produce_update(model, context):
            self.trained_models.append(bytes(model.data))
            self.training_seconds_left.append(context.deadline - time.time())
            await self.training_allowed.wait()
            return self.create_update(model, context)

        self._site_task = asyncio.create_task(SiteAgent(self._directory, produce_update).run())

    async def stop_site(self):
        self._requests = []
        self._site_task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self._site_task
        self._websocket = None

    async def send_requests(self, *requests):
        """A new connection gets the latest requests again."""
        self._requests, self._answers = requests, []
        await self._send_messages(requests)

    async def exchange(self, *requests):
        """Return the site's answer to the last of `requests` that has one, or its withdrawal."""
        await self.send_requests(*requests)
        answered = (item for item in reversed(requests) if type(item) in _ANSWER_TYPES)
        request = next(answered, requests[-1])
        run = getattr(request, "run", None) or compute_digest(request.descriptor)
        types = (messages.Withdrawal, _ANSWER_TYPES.get(type(request), messages.Withdrawal))

        def find_answer():
            matches = (
                item for item in self._answers if isinstance(item, types) and item.run == run
            )
            return next(matches, None)

        await wait_until(find_answer)
        return find_answer()

    async def send_status(self):
        await self._send_messages(())

    async def _send_messages(self, requests):
        state = self.rounds.state
        status = messages.Status(
            head_version=state.head_manifest.version,
            head_digest=state.head_digest,
            round_seconds=600.0,
            heartbeat_seconds=self.heartbeat_seconds,
            run=self.rounds.run.state.digest,
        )
        statuses = [] if self.status_changes is None else [replace(status, **self.status_changes)]
        if (websocket := self._websocket) is not None:
            with contextlib.suppress(ConnectionError):
                for message in (*statuses, *requests):
                    await websocket.send_bytes(encode(message))

    async def _handle_session(self, request):
        websocket = web.WebSocketResponse()
        await websocket.prepare(request)
        self._websocket = websocket
        await self._send_messages(self._requests)
        while (frame := await websocket.receive()).type is WSMsgType.BINARY:
            message = decode(frame.data, messages.SiteMessage)
            if isinstance(message, messages.Report):
                self.report = message
                await self.send_status()
            else:
                self._answers.append(message)
        return websocket

    async def _handle_request(self, request):
        manifests, blobs = self.rounds.manifests, self.rounds.blobs
        self.client_ports.append((request.path, request.transport.get_extra_info("peername")[1]))
        match request.path.split("/")[2:]:
            case ["head"]:
                return web.Response(body=encode(manifests[-1]))
            case ["session"]:
                return await self._handle_session(request)
            case ["policy"] if self.served_policy is None:
                return web.Response(status=404)
            case ["policy"]:
                return web.Response(body=self.served_policy)
            case ["rosters", digest]:
                return web.Response(body=blobs[bytes.fromhex(digest)])
            case ["versions"]:
                start, limit = int(request.query["start"]), int(request.query["limit"])
                return web.Response(body=encode(manifests[start : start + limit]))
            case ["versions", version, part]:
                blob = getattr(decode(manifests[int(version)], Manifest), part)
                data = self.transform_blob(part, blobs[blob.digest])[request.http_range]
                return await self.handle_download(request, data)
            case ["catch-ups", *_]:
                return await self.handle_catch_up(request)
            case ["uploads", _]:
                return await self.handle_upload(request)

    async def handle_download(self, request, data):
        return web.Response(body=data, status=206 if "Range" in request.headers else 200)

    async def handle_catch_up(self, request):
        return web.json_response({"code": "bad_request", "message": "no catch-up"}, status=400)

    async def handle_upload(self, request):
        if request.method == "POST":
            return web.Response(body=encode(messages.UploadProgress(0, False)))
        self.uploads.append(memoryview(await request.read()))
        return web.Response()
