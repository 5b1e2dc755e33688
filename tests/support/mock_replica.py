"""The read and command API of a replica, served from memory over the real TLS contexts."""

import asyncio
import contextlib

from aiohttp import web

from secagg.administration.queries.client import ClusterClient
from secagg.configuration import Genesis
from secagg.protocol import wire
from secagg.protocol.incarnation import RecoveryMark
from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import Credentials
from secagg.protocol.operations import ChangeCredentials, ClusterStatus, OperatorCommand
from secagg.protocol.reads import CONFIRM_PARAMETER, Quorum, ReadPosition
from secagg.protocol.storage_status import RepairStatus, StorageStatus
from secagg.protocol.tags import TagList
from secagg.transport.client import POSITION_HEADER
from tests.support.tls_servers import serve_tls


class MockReplica:
    def __init__(self, node):
        self.node = node
        self.quorum, self.delay_seconds = Quorum.CONFIRMED, 0
        self.tags, self.sequence_number, self.signed_renewal = {}, 0, None
        self.recovery_nonce = self.signed_incarnation = self.reported_incarnation = b""
        genesis = wire.decode(node.genesis_path.read_bytes(), Genesis)
        self.settings = genesis.settings
        self.signed_policy, self.signed_roster = genesis.signed_policy, genesis.signed_roster
        self.manifests, self.models = [genesis.manifest], {}
        self.evidence, self.repair = [b""], RepairStatus()
        self.signed_revocations, self.signed_renewals, self.nodes = (), None, ()
        self.commands, self.range_starts, self._rosters = [], [], {}
        self.is_paused, self.accepts_commands, self.max_response_bytes = False, True, None
        self.bases, self.disk_fault = [], None

    def recover_state(self, nonce):
        self.recovery_nonce = nonce
        self.signed_incarnation = b""

    def publish_version(self, model, evidence=b"", survivor_count=0):
        version = len(self.manifests)
        manifest = Manifest(
            version=version,
            previous_digest=wire.compute_digest(self.manifests[-1]),
            model=wire.create_blob_ref(version, model),
            evidence=wire.create_blob_ref(version, evidence),
            survivor_count=survivor_count,
        )
        self.manifests.append(wire.encode(manifest))
        self.models[version] = model
        self.evidence.append(evidence)

    async def handle_request(self, request):
        if self.is_paused:
            await asyncio.Event().wait()
        await asyncio.sleep(self.delay_seconds)
        self._rosters[wire.compute_digest(self.signed_roster).hex()] = self.signed_roster
        match request.path.split("/")[2:]:
            case ["head"]:
                return self._create_read_response(request, self.manifests[-1])
            case ["tags"]:
                number = self.sequence_number
                tags = TagList(tags=self.tags, changed_at=number, sequence_number=number)
                return self._create_read_response(request, tags)
            case ["tasks" | "privacy"]:
                return self._create_read_response(request, [])
            case ["credentials"]:
                credentials = Credentials(self.signed_revocations, self.signed_renewal)
                return web.Response(body=wire.encode(credentials))
            case ["status"]:
                return web.Response(body=wire.encode(self._create_status()))
            case ["storage"] if self.repair:
                storage = StorageStatus(
                    free_bytes=1, bytes_per_version=1, seconds_until_full=None, repair=self.repair
                )
                return web.Response(body=wire.encode(storage))
            case ["rosters"]:
                blobs = [wire.create_blob_ref(0, item) for item in self._rosters.values()]
                return web.Response(body=wire.encode(blobs))
            case ["rosters", digest]:
                return web.Response(body=self._rosters.get(digest, self.signed_roster))
            case ["renewals", _]:
                return web.Response(body=self.signed_renewals)
            case ["versions" | "evidence" as kind]:
                items = self.manifests if kind == "versions" else self.evidence
                start, limit = int(request.query["start"]), int(request.query["limit"])
                return web.Response(body=wire.encode(items[start : start + limit]))
            case ["versions", version, "model"] if int(version) in self.models:
                return await self._send_model(request, self.models[int(version)])
            case ["bases", _] if self.disk_fault == "stalled":
                await asyncio.Event().wait()
            case ["bases", _] if self.disk_fault is None:
                self.bases.append(await request.read())
                return web.Response()
            case ["commands"] if self.accepts_commands:
                command = wire.decode(await request.read(), OperatorCommand)
                self.commands.append(command)
                if isinstance(command, ChangeCredentials):
                    self.signed_revocations += command.signed_revocations
                for name in (
                    "signed_roster",
                    "signed_policy",
                    "signed_renewals",
                    "signed_incarnation",
                ):
                    setattr(self, name, getattr(command, name, None) or getattr(self, name))
                return web.Response()
        return web.json_response({"code": "unavailable", "message": "mock outage"}, status=503)

    def _create_read_response(self, request, value):
        quorum = self.quorum
        if quorum is Quorum.CONFIRMED and CONFIRM_PARAMETER not in request.query:
            quorum = Quorum.PENDING
        number = self.sequence_number + len(self.manifests)
        position = ReadPosition(quorum, RecoveryMark(self.recovery_nonce), number)
        headers = {POSITION_HEADER: wire.encode(position).hex()}
        return web.Response(body=wire.encode(value), headers=headers)

    async def _send_model(self, request, model):
        data = model[request.http_range]
        if len(data) > 1:
            self.range_starts.append(request.http_range.start)
        response = web.StreamResponse(status=206, headers={"Content-Length": str(len(data))})
        await response.prepare(request)
        await response.write(data[: self.max_response_bytes])
        if self.max_response_bytes and len(data) > self.max_response_bytes:
            await asyncio.sleep(0.2)
            request.transport.abort()
        return response

    def _create_status(self):
        return ClusterStatus(
            time=0.0,
            leader=self.node.config.name,
            epoch=1,
            head_version=len(self.manifests) - 1,
            settings=self.settings,
            signed_policy=self.signed_policy,
            roster_digest=wire.compute_digest(self.signed_roster),
            connected_site_count=0,
            nodes=self.nodes,
            recovery_nonce=self.recovery_nonce,
            signed_incarnation=self.signed_incarnation,
            reported_incarnation=self.reported_incarnation,
            signed_revocations=self.signed_revocations,
            renewals_digest=self.signed_renewals and wire.compute_digest(self.signed_renewals),
            attempt=None,
            waiting_reason=None,
            last_attempt=None,
        )


@contextlib.asynccontextmanager
async def serve_replicas(replicas):
    async with contextlib.AsyncExitStack() as stack:
        for replica in replicas:
            server = web.Server(replica.handle_request, handler_cancellation=True)
            runner = web.ServerRunner(server, shutdown_timeout=0.01)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            port = replica.node.config.listen_ports.site
            await stack.enter_async_context(serve_tls(replica.node, server, port))
        yield


def run_operation(directory, replicas, operation, timeout_seconds=30):
    async def serve_and_run():
        async with (
            serve_replicas(replicas),
            ClusterClient(directory.path, timeout_seconds=timeout_seconds) as client,
        ):
            return await operation(client)

    return asyncio.run(serve_and_run())
