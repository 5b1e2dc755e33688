"""Reads on the site port, and the operator requests that a worker passes to the leader."""

import asyncio
import contextlib
from collections.abc import Iterator

from aiohttp import web
from aiohttp.typedefs import Handler

from secagg.coordinator.archive.held_versions import is_version_held
from secagg.coordinator.catalog import MAX_PAGE_SIZE
from secagg.coordinator.http import (
    create_response,
    parse_avoided_names,
    parse_command_id,
    parse_digest,
    parse_integer,
    parse_range,
    read_body,
    send_blob,
    send_bytes,
)
from secagg.coordinator.ingest.client import IngestClient
from secagg.coordinator.ingest.messages import ModelDownload
from secagg.coordinator.ledger.messages import LEDGER_PATH
from secagg.coordinator.models import ModelReader
from secagg.coordinator.services import NodeServices
from secagg.coordinator.storage_status import build_storage_status
from secagg.coordinator.worker.admission import find_site_index, get_connection
from secagg.coordinator.worker.catch_ups import CatchUpCache
from secagg.coordinator.worker.read_index import add_position, create_read_response, get_read_index
from secagg.coordinator.worker.roster_deltas import RosterDeltaCache
from secagg.errors import UnavailableError
from secagg.protocol.incarnation import MAX_ATTEMPT
from secagg.protocol.jobs import get_job_path
from secagg.protocol.manifest import Manifest
from secagg.protocol.operations import MAX_COMMAND_BYTES, AttemptRecord
from secagg.protocol.privacy.spending import SPENDING_KEY_PREFIX
from secagg.protocol.reads import CONFIRM_PARAMETER, ReadIndex, ReadPosition
from secagg.protocol.rounds.state import get_attempt_key
from secagg.protocol.wire import BlobRef, BytesLike, compute_digest, decode
from secagg.storage.blobs import BlobReader
from secagg.transport.client import Params
from secagg.transport.errors import ErrorCode, RequestError

MAX_EVIDENCE_PAGE_SIZE = 100
_SPENDING_PAGE_SIZE = 200
_LEDGER_PARAMETERS = {"start", "stop", "limit"}
_MIN_QUERY_BYTES = 64 * 1024
"""What a query with a smaller response counts as."""


def pace_queries(handler: Handler) -> Handler:
    """Bound the work that one site causes in a core process, which also drives the round."""

    async def handle_query(request: web.Request) -> web.StreamResponse:
        connection = get_connection(request)
        if connection.identity.role == "operator":
            return await handler(request)
        await connection.quota.wait_for_query_budget()
        connection.quota.charge_query(_MIN_QUERY_BYTES)
        response = await handler(request)
        connection.quota.charge_query(max(0, (response.content_length or 0) - _MIN_QUERY_BYTES))
        return response

    return handle_query


class QueryHandlers:
    """The HTTP handlers with which a worker serves one job's versions, records and commands.

    `list_routes` maps the paths to them. Those that need the leader forward their request to it.
    """

    def __init__(self, services: NodeServices, ingest: IngestClient) -> None:
        self._services, self._catalog = services, services.catalog
        self._ingest = ingest
        self._models = ModelReader(services)
        self._roster_deltas = RosterDeltaCache(self._catalog, services.blobs.federation_blobs)
        self._catch_ups = CatchUpCache(
            services.blobs,
            self._catalog,
            services.follower,
            services.directory.get_catch_up_directory(services.job),
            services.directory.data_directory,
        )

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/head", self.send_head),
            web.get("/v1/versions", pace_queries(self.send_manifests)),
            web.get("/v1/versions/{version}/{part:model|delta|evidence}", self.send_version_part),
            web.get("/v1/versions/{version}/base", self.send_base),
            web.get("/v1/versions/{version}/frozen/{digest}", self.send_frozen_part),
            web.put("/v1/bases/{digest}", self.receive_base),
            web.get("/v1/catch-ups/{base}/{version}", self.send_catch_up),
            web.get("/v1/catch-ups/{base}/{version}/{digest}", self.send_catch_up),
            web.get("/v1/evidence", pace_queries(self.send_evidence_page)),
            web.get("/v1/tags", self.send_tags),
            web.get("/v1/policy", self.send_policy),
            web.get("/v1/rosters", self.send_roster_list),
            web.get("/v1/rosters/{digest}", self.send_roster),
            web.get("/v1/renewals/{digest}", self.send_renewals),
            web.get("/v1/attempts", pace_queries(self.send_attempts)),
            web.get("/v1/privacy", pace_queries(self.send_spending)),
            web.get("/v1/status", pace_queries(self.send_status)),
            web.get("/v1/storage", pace_queries(self.send_storage_status)),
            web.get("/v1/archive/held", self.send_is_version_held),
            web.get("/v1/replicas", self.send_replicas),
            web.get("/v1/vote", self.confirm_vote),
            web.get("/v1/audit", pace_queries(self.send_audit_records)),
            web.get(LEDGER_PATH, pace_queries(self.send_ledger_page)),
            web.get("/v1/credentials", self.send_credentials),
            web.post("/v1/commands", self.forward_command),
        ]

    async def send_head(self, request: web.Request) -> web.Response:
        index = await self._get_read_index(request)
        return create_read_response(index.head, index.position)

    async def _get_read_index(self, request: web.Request) -> ReadIndex:
        connection = get_connection(request)
        if CONFIRM_PARAMETER in request.query and connection.identity.role != "operator":
            await connection.quota.wait_for_query_budget()
            connection.quota.charge_query(_MIN_QUERY_BYTES)
        return await get_read_index(self._services, request)

    async def _list_manifests(self, request: web.Request, max_limit: int) -> list[bytes]:
        start = parse_integer(request, "start", default=0)
        limit = parse_integer(request, "limit", default=max_limit, maximum=max_limit)
        return await self._catalog.list_manifests(start, limit) if limit else []

    async def send_manifests(self, request: web.Request) -> web.Response:
        return create_response(await self._list_manifests(request, MAX_PAGE_SIZE))

    async def send_version_part(self, request: web.Request) -> web.StreamResponse:
        manifest = await self._catalog.get_manifest(parse_integer(request, "version"))
        part = request.match_info["part"]
        if part != "evidence" and manifest.version and self._models.is_archived(manifest):
            reader = await self._open_archived_part(request, manifest, part)
            return await self._send_blob(request, reader, manifest)
        reader = await self._open_part(manifest, part)
        try:
            return await self._send_blob(request, reader, manifest)
        except UnavailableError:
            if request.writer.output_size:
                raise
        # The first read found the file corrupt, so opening it again repairs it.
        return await self._send_blob(request, await self._open_part(manifest, part), manifest)

    async def send_frozen_part(self, request: web.Request) -> web.StreamResponse:
        """Send the frozen part of a published version, or of the next one's base."""
        version, state = parse_integer(request, "version"), self._services.follower.state
        if state is not None and version == state.head_manifest.version + 1:
            manifest = state.base_manifest
        else:
            manifest = await self._catalog.get_manifest(version)
        if manifest.frozen is None or manifest.frozen.digest != parse_digest(request, "digest"):
            raise RequestError(ErrorCode.NOT_FOUND, f"version {version} has no such frozen part")
        with _report_missing_file(manifest, "frozen part"):
            reader = await self._services.blobs.open_blob(manifest.frozen)
        return await self._send_in_background(request, reader)

    async def send_task_file(
        self, request: web.Request, blob: BlobRef, version: int | None
    ) -> web.StreamResponse:
        """Send a file of an evaluation. With `version`, it is a model that may need a rebuild."""
        manifest = None if version is None else await self._catalog.get_manifest(version)
        if manifest is None or manifest.model != blob:
            reader: BlobReader | memoryview = await self._services.blobs.open_blob(blob)
        else:
            reader = await self._open_part(manifest, "model")
        if isinstance(reader, memoryview):
            return await send_bytes(request, reader)
        return await self._send_in_background(request, reader)

    async def _send_in_background(
        self, request: web.Request, reader: BlobReader
    ) -> web.StreamResponse:
        """A client that states its rate waits behind every download of a round."""
        if "rate" not in request.query:
            return await send_blob(request, reader)
        rate = parse_integer(request, "rate")
        async with self._ingest.reserve_download(
            reader.size, rate, is_background=True, job=self._services.job
        ) as transfer:
            return await send_blob(request, reader, transfer.add_bytes)

    async def send_base(self, request: web.Request) -> web.StreamResponse:
        """Send the signed base of a published version, or of the next one."""
        version, state = parse_integer(request, "version"), self._services.follower.state
        if state is not None and version == state.head_manifest.version + 1:
            manifest, base = state.base_manifest, state.signed_base
        else:
            manifest = await self._catalog.get_manifest(version)
            base = manifest.signed_base
        if base is None:
            raise RequestError(ErrorCode.NOT_FOUND, f"version {version} has no signed base")
        reader = await self._services.blobs.open_blob(base.model)
        return await self._send_blob(request, reader, manifest)

    async def receive_base(self, request: web.Request) -> web.Response:
        await self._services.blobs.receive_blob(0, parse_digest(request, "digest"), request.content)
        return web.Response()

    async def _open_part(self, manifest: Manifest, part: str) -> BlobReader | memoryview:
        with _report_missing_file(manifest, part):
            if part == "model":
                return await self._models.open_model(manifest)
            return await self._services.blobs.open_blob(_get_part(manifest, part))

    async def _open_archived_part(
        self, request: web.Request, manifest: Manifest, part: str
    ) -> BlobReader | memoryview:
        """Only a site's agent states its rate, and a bucket must not affect its rounds."""
        is_agent = "rate" in request.query
        if is_agent and part == "delta":  # It then downloads a whole model.
            raise RequestError(ErrorCode.NOT_FOUND, f"version {manifest.version} is archived")
        blob = manifest.model if part == "model" else _get_part(manifest, part)
        try:
            return await self._models.archive.open_part(manifest, blob)
        except UnavailableError as error:
            if is_agent:  # It would otherwise leave this node, and interrupt its other transfers.
                raise RequestError(ErrorCode.BUSY, str(error)) from None
            raise

    async def send_catch_up(self, request: web.Request) -> web.StreamResponse:
        """Without a digest, describe the catch-up; with one, send its delta."""
        base, version = parse_integer(request, "base"), parse_integer(request, "version")
        catch_up, reader = await self._catch_ups.open_catch_up(base, version)
        if "digest" not in request.match_info:
            return create_response(catch_up)
        if parse_digest(request, "digest") != catch_up.delta.digest:
            raise RequestError(ErrorCode.BAD_REQUEST, "this node's catch-up has another digest")
        return await self._send_blob(request, reader, await self._catalog.get_manifest(version))

    async def _send_blob(
        self, request: web.Request, reader: BlobReader | memoryview, manifest: Manifest
    ) -> web.StreamResponse:
        if isinstance(reader, memoryview):
            return await send_bytes(request, reader)
        if "rate" not in request.query:  # Only a client that states its rate is prepared to wait.
            return await send_blob(request, reader)
        rate, model = parse_integer(request, "rate"), self._parse_download(request, reader.size)
        # The size of the model also stands for the upload that follows a small delta.
        async with self._ingest.reserve_download(
            manifest.model.size, rate, model=model, job=self._services.job, request=request
        ) as item:
            return await send_blob(request, reader, item.add_bytes)

    def _parse_download(self, request: web.Request, blob_size: int) -> ModelDownload | None:
        view = self._services.follower.view
        index = find_site_index(view.roster, get_connection(request).identity) if view else None
        start, stop = parse_range(request, blob_size)
        if index is None or start >= stop:
            return None
        return ModelDownload(
            site_index=index,
            size=stop - start,
            bytes_left=max(parse_integer(request, "left", default=0), stop - start),
            is_sampled="training_ms" in request.query,
            is_resumed=start > 0,
            training_seconds=parse_integer(request, "training_ms", default=0) / 1000,
            upload_rate=parse_integer(request, "upload_rate", default=0),
            avoided_names=parse_avoided_names(request),
        )

    async def send_evidence_page(self, request: web.Request) -> web.Response:
        page = await self._list_manifests(request, MAX_EVIDENCE_PAGE_SIZE)
        manifests = [decode(item, Manifest) for item in page]
        blobs = [_get_part(manifest, "evidence") for manifest in manifests]
        # A thread switch and a mapping for each small blob would cost more than the reads.
        contents = await asyncio.to_thread(self._services.blobs.local.read_unverified_blobs, blobs)

        async def repair_if_corrupt(manifest: Manifest, blob: BlobRef, data: bytes) -> BytesLike:
            if compute_digest(data) == blob.digest:
                return data
            with _report_missing_file(manifest, "evidence"):
                return await self._services.blobs.load_blob(blob)

        return create_response(
            await asyncio.gather(*map(repair_if_corrupt, manifests, blobs, contents))
        )

    async def send_tags(self, request: web.Request) -> web.Response:
        index = await self._get_read_index(request)
        return create_read_response(index.tags, index.position)

    async def send_policy(self, request: web.Request) -> web.Response:
        if (state := self._services.follower.state) is None:
            raise UnavailableError("this node has not read the cluster's state yet")
        return web.Response(body=state.signed_policy)

    async def send_roster_list(self, request: web.Request) -> web.Response:
        return create_response(await self._catalog.list_rosters())

    async def send_roster(self, request: web.Request) -> web.StreamResponse:
        blob = await self._catalog.get_roster_blob(parse_digest(request, "digest"))
        if "base" in request.query:
            try:
                base_digest = bytes.fromhex(request.query["base"])
            except ValueError:
                raise RequestError(ErrorCode.BAD_REQUEST, "base must be hexadecimal") from None
            if delta := await self._roster_deltas.get_delta(base_digest, blob):
                return web.Response(body=delta)
        return await self._send_document(request, blob, f"the roster {blob.digest.hex()}")

    async def send_renewals(self, request: web.Request) -> web.StreamResponse:
        state = self._services.follower.state
        blob = state.renewals if state else None
        if blob is None or blob.digest != parse_digest(request, "digest"):
            raise UnavailableError("this node has another list of renewals")
        return await self._send_document(request, blob, "the list of renewals")

    async def _send_document(
        self, request: web.Request, blob: BlobRef, description: str
    ) -> web.StreamResponse:
        try:
            data = await self._services.blobs.federation_blobs.load_blob(blob)
        except UnavailableError:
            message = f"no reachable replica has {description}"
            raise RequestError(ErrorCode.NOT_FOUND, message) from None
        return await send_bytes(request, data)

    async def send_attempts(self, request: web.Request) -> web.Response:
        start = parse_integer(request, "start", default=0, maximum=MAX_ATTEMPT)
        limit = parse_integer(request, "limit", default=MAX_PAGE_SIZE, maximum=MAX_PAGE_SIZE)
        position = (await get_read_index(self._services, request)).position
        records = await self._catalog.list_records(
            get_attempt_key(start, self._services.job),
            get_attempt_key(MAX_ATTEMPT + 1, self._services.job),
            max(limit, 1),
            position,
        )
        attempts = [decode(record, AttemptRecord) for record in records[:limit]]
        return create_read_response(attempts, position)

    async def send_spending(self, request: web.Request) -> web.Response:
        """Send the encoded records of all jobs whose keys follow the key `after`."""
        start = max(request.query.get("after", "") + "0", SPENDING_KEY_PREFIX)
        end = SPENDING_KEY_PREFIX + "~"
        return await self.send_records(request, start, end, _SPENDING_PAGE_SIZE)

    async def send_records(
        self, request: web.Request, start_key: str, end_key: str, limit: int
    ) -> web.Response:
        position = (await get_read_index(self._services, request)).position
        records = await self._catalog.list_records(start_key, end_key, limit, position)
        return create_read_response(records, position)

    async def send_status(self, request: web.Request) -> web.Response:
        return await self.forward_query("/v1/status")

    async def send_audit_records(self, request: web.Request) -> web.Response:
        start = parse_integer(request, "start", default=0, maximum=2**62)
        position = (await get_read_index(self._services, request)).position
        return add_position(await self.forward_query("/v1/audit", {"start": start}), position)

    async def send_ledger_page(self, request: web.Request) -> web.Response:
        config, peers = self._services.config, self._services.peers
        if not config.is_replica:
            raise RequestError(ErrorCode.NOT_FOUND, "an aggregator stores no ledger")
        core, position = peers.get_core_endpoint(config.address), ReadPosition()
        if CONFIRM_PARAMETER in request.query:
            position = (await get_read_index(self._services, request)).position
        if position.is_confirmed:  # Any other ledger learns of a release later.
            core = self._services.links.get_leader_endpoint()
        params = {key: request.query[key] for key in request.query.keys() & _LEDGER_PARAMETERS}
        body = await peers.client.request(core, "GET", LEDGER_PATH, params=params)
        return add_position(web.Response(body=body), position)

    async def send_credentials(self, request: web.Request) -> web.Response:
        identity = get_connection(request).identity
        return create_response(
            self._services.credentials.create_message(identity.role, identity.name)
        )

    async def send_storage_status(self, request: web.Request) -> web.Response:
        if not self._services.config.is_replica:
            raise RequestError(ErrorCode.NOT_FOUND, "an aggregator stores no history")
        return create_response(await build_storage_status(self._services))

    async def send_is_version_held(self, request: web.Request) -> web.Response:
        version = parse_integer(request, "version")
        return create_response(await is_version_held(self._services, version))

    async def send_replicas(self, request: web.Request) -> web.Response:
        return create_response(self._services.config.replicas)

    async def confirm_vote(self, request: web.Request) -> web.Response:
        peers = self._services.peers
        core = peers.get_core_endpoint(self._services.config.address)
        await peers.client.request(core, "GET", "/v1/vote")
        # A replica and its successor have the same name and address.
        certificate_path = self._services.directory.certificate_path
        return create_response(await asyncio.to_thread(certificate_path.read_bytes))

    async def forward_command(self, request: web.Request) -> web.Response:
        body = await read_body(request, MAX_COMMAND_BYTES)
        params = {"id": parse_command_id(request).hex()}
        return await self.forward_operator_request(request, "/v1/commands", body, params)

    async def forward_operator_request(
        self, request: web.Request, path: str, body: bytes, params: Params = None
    ) -> web.Response:
        """The leader learns the sender from the certificate of `request`, and from nothing else."""
        identity = get_connection(request).identity
        params = {**(params or {}), "operator": identity.name, "key": identity.fingerprint}
        return await self._request_leader("POST", path, params, body, 30.0)

    async def forward_query(self, path: str, params: Params = None) -> web.Response:
        return await self._request_leader("GET", path, params, None, 5.0)

    async def _request_leader(
        self, method: str, path: str, params: Params, body: bytes | None, timeout_seconds: float
    ) -> web.Response:
        """This uses the node's certificate, so `path` and `params` must hold only parsed values."""
        answer = await self._services.peers.client.request(
            self._services.follower.get_leader_endpoint(),
            method,
            get_job_path(self._services.job, path),
            params=params,
            body=body,
            timeout_seconds=timeout_seconds,
        )
        return web.Response(body=answer)


@contextlib.contextmanager
def _report_missing_file(manifest: Manifest, part: str) -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        if isinstance(error.__cause__, OSError):  # A peer has the file; this disk cannot store it.
            raise error.__cause__ from None
        message = f"no reachable replica has the {part} of version {manifest.version}"
        raise RequestError(ErrorCode.NOT_FOUND, message) from None


def _get_part(manifest: Manifest, part: str) -> BlobRef:
    blob = {"delta": manifest.delta, "evidence": manifest.evidence}[part]
    if blob is None:
        raise RequestError(ErrorCode.NOT_FOUND, f"version {manifest.version} has no {part}")
    return blob
