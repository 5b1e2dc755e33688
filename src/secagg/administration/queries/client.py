"""The client of the read and operator API. It trusts digests and signatures, not replicas."""

import asyncio
import contextlib
import copy
import io
import os
import secrets
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import pairwise
from pathlib import Path
from typing import IO, Any, Literal, Self, TypeVar

from cryptography import x509
from msgspec.structs import replace
from numpy.typing import NDArray

from secagg.administration.directories import find_client_directory
from secagg.administration.progress import ProgressCallback, ignore_progress
from secagg.administration.queries.credentials import CredentialRefresher
from secagg.administration.queries.current_reads import (
    Answer,
    Outage,
    request_current,
    request_with_fallback,
)
from secagg.administration.queries.download import STALL_TIMEOUT_SECONDS, BlobDownload
from secagg.administration.queries.failover import (
    RETRY_DELAY_SECONDS,
    MissingFileError,
    StaleReplicaError,
    request_all,
    request_first,
)
from secagg.administration.queries.watermark import Watermark
from secagg.configuration import NodeAddress
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.identity.renewal import apply_credentials
from secagg.model_parts import iterate_joined_chunks
from secagg.protocol import chain, wire
from secagg.protocol.incarnation import RecoveryMark
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix, get_job_path, validate_job_name
from secagg.protocol.manifest import Evidence, Manifest, get_frozen_path
from secagg.protocol.membership import Roster, verify_roster
from secagg.protocol.messages import Credentials, Endpoint
from secagg.protocol.operations import (
    COMMAND_ID_BYTES,
    AttemptRecord,
    AuditPage,
    AuditRecord,
    ChangeTag,
    ClusterStatus,
    OperatorCommand,
)
from secagg.protocol.privacy.spending import SpendingRecord
from secagg.protocol.reads import CONFIRM_PARAMETER, Quorum, ReadPosition
from secagg.protocol.rounds.upgrade import upgrade_state
from secagg.protocol.storage_status import StorageStatus
from secagg.protocol.tags import Tag, TagList, describe_unknown_tag, parse_tag_name
from secagg.protocol.vector.model import MAX_HEADER_BYTES, Model, get_header_size
from secagg.storage.ledger.entry import Entry, EntryId, decode_entry
from secagg.storage.output_files import open_replacement
from secagg.transport.client import (
    MAX_RESPONSE_BYTES,
    POSITION_HEADER,
    NodeClient,
    Params,
    read_limited,
)
from secagg.transport.errors import ErrorCode, RequestError
from secagg.transport.job_client import create_job_client

MANIFEST_PAGE_SIZE = 1000
EVIDENCE_PAGE_SIZE = 100
MAX_ATTEMPT_COUNT = 1000

T = TypeVar("T")
BlobKind = Literal["model", "delta", "base", "frozen"]


@dataclass(frozen=True)
class EncodedManifest:
    data: bytes

    @cached_property
    def manifest(self) -> Manifest:
        return wire.decode(self.data, Manifest)

    @cached_property
    def digest(self) -> bytes:
        return wire.compute_digest(self.data)


@dataclass(frozen=True)
class Version:
    manifest: Manifest
    manifest_digest: bytes
    survivor_ids: list[str]
    """Empty for version 0, and if no reachable replica has the certificate or its roster."""

    @property
    def has_unknown_survivors(self) -> bool:
        return self.manifest.version > 0 and not self.survivor_ids


def _parse_position(header: str | None) -> ReadPosition:
    try:
        return wire.decode(bytes.fromhex(header), ReadPosition) if header else ReadPosition()
    except ValueError:
        raise ProtocolError(f"the header {POSITION_HEADER} is not hexadecimal") from None


def _parse_head(data: bytes, endpoint: Endpoint) -> EncodedManifest:
    return EncodedManifest(wire.decode_message(data, bytes, endpoint.name))


class ClusterClient:
    """Reads a cluster and sends commands to it, as a site or an operator. An async context manager.

    Data that can change is read with `read_current`. Any other request goes to the first replica
    that gives an acceptable answer. Both retry for `timeout_seconds`. Manifests, rosters and models
    are verified by their digests and signatures.
    The directory's `Watermark` keeps any answer from going back to an earlier version or to another
    chain. Versions, attempts, settings and the policy are those of `job`.
    """

    def __init__(
        self,
        directory: Path | str,
        *,
        timeout_seconds: float = 15.0,
        proxy: str | None = None,
        job: str = DEFAULT_JOB,
    ) -> None:
        self.job = validate_job_name(job)
        self.directory = find_client_directory(Path(directory))
        self.timeout_seconds = timeout_seconds
        self.watermark = Watermark(self.directory, job)
        self._proxy = proxy
        self._endpoints = list(self.directory.config.endpoints)
        self._rosters: dict[bytes, Roster] = {}
        self._outage: Outage | None = Outage()
        """None if this client accepts only confirmed answers."""
        self._unconfirmed_read_counts: Counter[str] = Counter()
        """By path. The clients of `select_job` share it."""

    @property
    def unconfirmed_read_count(self) -> int:
        return self._unconfirmed_read_counts.total()

    @property
    def has_unconfirmed_read(self) -> bool:
        """Whether this client, or one of `select_job`, has used an answer without a quorum."""
        return self.unconfirmed_read_count > 0

    async def __aenter__(self) -> Self:
        self._node_client = NodeClient(self.directory, proxy=self._proxy)
        self._client = create_job_client(self._node_client, self.job)
        self._credentials = CredentialRefresher(
            self.directory, self.select_job(DEFAULT_JOB)._get_body, self.timeout_seconds
        )
        return self

    def require_quorum(self) -> Self:
        """Like `select_job`. The result raises `UnavailableError` for an unconfirmed answer."""
        other = copy.copy(self)
        other._outage = None
        return other

    def select_job(self, job: str) -> Self:
        """Return a client of `job` that uses this one's connections, and needs no closing."""
        other = copy.copy(self)
        other.job = validate_job_name(job)
        other.watermark = Watermark(self.directory, job)
        other._client = create_job_client(self._node_client, job)
        return other

    async def __aexit__(self, *exception: object) -> None:
        await self._node_client.close()

    async def _request_first(
        self, send: Callable[[Endpoint], Awaitable[T]], *, retry_missing: bool = True
    ) -> T:
        endpoint, result = await request_first(
            self._endpoints, send, self.timeout_seconds, retry_missing=retry_missing
        )
        self._endpoints = sorted(self._endpoints, key=lambda other: other != endpoint)
        return result

    async def _get_body(self, endpoint: Endpoint, path: str, params: Params = None) -> bytes:
        timeout_seconds = min(self.timeout_seconds, STALL_TIMEOUT_SECONDS)
        return await self._client.request(
            endpoint, "GET", path, params=params, timeout_seconds=timeout_seconds
        )

    async def get_document(
        self,
        path: str,
        parse: Callable[[bytes], T],
        params: Params = None,
        *,
        retry_missing: bool = True,
    ) -> T:
        """`parse` raises for an unacceptable answer, which leaves the request to other replicas."""

        async def send(endpoint: Endpoint) -> T:
            return parse(await self._get_body(endpoint, path, params))

        return await self._request_first(send, retry_missing=retry_missing)

    async def _request_answer(
        self, endpoint: Endpoint, path: str, parse: Callable[[bytes, Endpoint], T], params: Params
    ) -> Answer[T]:
        timeout_seconds = min(self.timeout_seconds, STALL_TIMEOUT_SECONDS)
        async with self._client.open_response(
            endpoint, "GET", path, params=params, timeout_seconds=timeout_seconds
        ) as response:
            value = parse(await read_limited(response.content, MAX_RESPONSE_BYTES), endpoint)
        return Answer(endpoint, _parse_position(response.headers.get(POSITION_HEADER)), value)

    async def read_current(
        self,
        path: str,
        parse: Callable[[bytes, Endpoint], T],
        params: Params = None,
        validate_answer: Callable[[Answer[T]], None] | None = None,
    ) -> Answer[T]:
        """Return the quorum's answer. Without a quorum, set `has_unconfirmed_read`.

        By default, `validate_answer` refuses a history that a known recovery has ended.
        """
        confirming_params = {**(params or {}), CONFIRM_PARAMETER: 1}

        async def send(endpoint: Endpoint) -> Answer[T]:
            return await request_with_fallback(
                lambda: self._request_answer(endpoint, path, parse, confirming_params),
                lambda: self._request_answer(endpoint, path, parse, params),
                self.timeout_seconds,
            )

        answer = await self._credentials.run_read(
            lambda: request_current(
                self._endpoints,
                send,
                validate_answer or self._require_live_history,
                self.timeout_seconds,
                self._outage,
            )
        )
        self._endpoints = sorted(self._endpoints, key=lambda other: other != answer.endpoint)
        if answer.position.is_confirmed:
            self.watermark.record_recovery(answer.position.recovery)
        else:
            self._unconfirmed_read_counts[path] += 1
        return answer

    def _require_live_history(self, answer: Answer[Any]) -> None:
        position = answer.position
        if not position.is_confirmed and self.watermark.is_superseded(position.recovery):
            raise StaleReplicaError(
                f"{answer.endpoint.name} has missed a `recover` or `restore` that this directory "
                "has seen, which may have discarded its answer"
            )

    def _require_live_head(self, answer: Answer[EncodedManifest]) -> None:
        mark, head = answer.position.recovery, answer.value
        if self.watermark.may_be_discarded(mark, head.manifest.version, head.digest):
            self._require_live_history(answer)

    def _require_version(self, version: int, min_version: int) -> None:
        if version < min_version:
            raise StaleReplicaError(
                f"a replica is at version {version}, but {self.directory.data_directory} "
                f"records version {min_version}{format_job_suffix(self.job)}"
            )

    async def get_status(self) -> ClusterStatus:
        def parse_status(data: bytes) -> ClusterStatus:
            status = wire.decode_message(data, ClusterStatus, "the leader")
            self._require_version(status.head_version, self.watermark.read_version())
            return status

        status = await self._credentials.run_read(
            lambda: self.get_document("/v1/status", parse_status)
        )
        self.watermark.record_version(status.head_version)
        self.watermark.record_recovery(RecoveryMark(status.recovery_nonce, status.epoch))
        await apply_credentials(self.directory, Credentials(status.signed_revocations))
        return status

    async def get_replica_head(self, endpoint: Endpoint) -> EncodedManifest:
        """Return what one replica knows, which may be older than what was reported before."""
        answer = await self._request_answer(endpoint, "/v1/head", _parse_head, None)
        if answer.position.quorum is Quorum.ABSENT:
            self._require_live_head(answer)
        return answer.value

    async def get_replica_status(self, endpoint: Endpoint) -> ClusterStatus:
        """Unlike `get_status`, accept a leader whose head is older than what was reported."""
        body = await self._get_body(endpoint, "/v1/status")
        return wire.decode_message(body, ClusterStatus, "the leader")

    async def get_supervisor_status(self, endpoint: Endpoint) -> str:
        """Return the state of the replica's supervisor, and the reason if it waits."""
        return wire.decode(await self._get_body(endpoint, "/v1/supervisor"), str)

    async def get_storage_status(self, endpoint: Endpoint) -> StorageStatus:
        return wire.decode(await self._get_body(endpoint, "/v1/storage"), StorageStatus)

    async def is_version_held(
        self, endpoint: Endpoint, version: int, timeout_seconds: float
    ) -> bool:
        """Whether the replica has the archived `version` on its disk, or has just read it back."""
        body = await self._client.request(
            endpoint,
            "GET",
            "/v1/archive/held",
            params={"version": version},
            timeout_seconds=timeout_seconds,
        )
        return wire.decode(body, bool)

    async def confirm_vote(self, endpoint: Endpoint) -> x509.Certificate:
        """Return the replica's certificate. Raise `UnavailableError` unless it is in a quorum."""
        pem = wire.decode(await self._get_body(endpoint, "/v1/vote"), bytes)
        try:
            return x509.load_pem_x509_certificate(pem)
        except ValueError:
            raise ProtocolError(f"the reply of {endpoint.name} is not a PEM certificate") from None

    async def get_replica_addresses(
        self, excluded_name: str = ""
    ) -> tuple[NodeAddress, ...] | None:
        """Return the addresses in the `node.json` of any other replica that answers at once."""
        answers = []

        async def ask_replica(endpoint: Endpoint) -> None:
            body = await self._get_body(endpoint, "/v1/replicas")
            answers.append(tuple(wire.decode(body, list[NodeAddress])))

        endpoints = [item for item in self.directory.config.endpoints if item.name != excluded_name]
        await request_all(endpoints, ask_replica, self.timeout_seconds)
        return max(answers, key=answers.count, default=None)

    async def get_head(self, known: Sequence[EncodedManifest] = ()) -> EncodedManifest:
        """Return the newest manifest, never an older one than before. Works without a quorum.

        `known` is a verified chain from version 0. Where it links a pin to the head, the
        cluster's records of its versions are not read.
        """
        pins = self.watermark.list_pins()

        def validate_head(answer: Answer[EncodedManifest]) -> None:
            self._require_live_head(answer)
            self._require_version(answer.value.manifest.version, self.watermark.read_version())

        head = (await self.read_current("/v1/head", _parse_head, None, validate_head)).value
        for pinned_version, digest in pins:
            is_known = pinned_version < len(known) and known[pinned_version].digest == digest
            if is_known and await self.has_ancestor(head, len(known) - 1, known[-1].digest):
                continue
            if not await self.has_ancestor(head, pinned_version, digest):
                raise ProtocolError(
                    f"version {pinned_version} differs from the one recorded in "
                    f"{self.directory.data_directory}; the version chain is forked"
                )
        self.watermark.record_version(head.manifest.version, head.digest)
        return head

    async def has_ancestor(self, head: EncodedManifest, version: int, digest: bytes) -> bool:
        """`head` counts as its own ancestor. The record of `version` itself may be unreadable."""
        if version >= head.manifest.version:
            return head.digest == digest
        return (await self._list_manifests(version + 1, head))[0].manifest.previous_digest == digest

    async def get_released_entry(self, min_version: int) -> tuple[Entry, bool]:
        """Return the newest released ledger entry, and whether a quorum has confirmed that.

        Its head is at least `min_version`.
        """

        def parse_entry(data: bytes, endpoint: Endpoint) -> Entry:
            entry = _parse_entries(data, None)[0]
            version = upgrade_state(entry.state).state.head_manifest.version
            if entry.job_id == self.job and version < min_version:
                raise UnavailableError(
                    f"{endpoint.name} has released version {version}, expected {min_version}"
                )
            return entry

        def validate_entry(answer: Answer[Entry]) -> None:
            head = EncodedManifest(upgrade_state(answer.value.state).state.head)
            job_client = self.select_job(answer.value.job_id)
            job_client._require_live_head(Answer(answer.endpoint, answer.position, head))

        answer = await self.read_current("/v1/ledger", parse_entry, {"limit": 1}, validate_entry)
        return answer.value, answer.position.is_confirmed

    async def list_entries(self, start: EntryId, stop: EntryId | None) -> list[Entry]:
        """Return the ledger entry `start` and some of its predecessors, which end before `stop`."""
        params = {"start": str(start)} | ({"stop": str(stop)} if stop else {})
        return await self.get_document(
            "/v1/ledger", lambda body: _parse_entries(body, start), params
        )

    async def _get_page(
        self,
        path: str,
        start: int,
        limit: int,
        parse_item: Callable[[int, bytes], T],
        *,
        retry_missing: bool = True,
    ) -> list[T]:
        def parse_page(data: bytes) -> list[T]:
            items = wire.decode(data, list[bytes])[:limit]
            if not items:
                raise UnavailableError(f"a replica does not have version {start} yet")
            return [parse_item(version, item) for version, item in enumerate(items, start)]

        return await self.get_document(
            path, parse_page, {"start": start, "limit": limit}, retry_missing=retry_missing
        )

    async def _list_manifests(self, start: int, head: EncodedManifest) -> list[EncodedManifest]:
        """Go back from `head`, so that a page of another history is left to other replicas."""
        items = [head]

        def parse_page(data: bytes) -> list[EncodedManifest]:
            page = [EncodedManifest(item) for item in wire.decode(data, list[bytes])[:limit]]
            if len(page) < limit:
                raise UnavailableError(f"a replica does not have version {first + len(page)} yet")
            for version, (previous, item) in enumerate(pairwise([*page, items[0]]), first):
                chain.verify_link(version, previous.digest, item.manifest)
            return page

        while (limit := min(items[0].manifest.version - start, MANIFEST_PAGE_SIZE)) > 0:
            first = items[0].manifest.version - limit
            params = {"start": first, "limit": limit}
            items[:0] = await self.get_document("/v1/versions", parse_page, params)
        return items

    async def list_manifests(self, start: int = 0) -> list[EncodedManifest]:
        """Return the versions from `start` to the head, with their links verified."""
        head = await self.get_head()
        return await self._list_manifests(start, head) if start <= head.manifest.version else []

    async def get_manifest(self, version: int | str | None = None) -> Manifest:
        """`version` is a number, a tag's name, or None for the head."""
        if not isinstance(version, str):
            return (await self._get_encoded_manifest(version)).manifest
        name, tags = parse_tag_name(version), await self.list_tags()
        if (tag := tags.get(name)) is None:
            raise ConfigurationError(describe_unknown_tag(name, tags))
        item = await self._get_encoded_manifest(tag.version)
        if item.digest != tag.manifest_digest:
            raise ProtocolError(
                f"tag={name!r} names a version {tag.version} that a recovery has discarded"
            )
        return item.manifest

    async def _get_encoded_manifest(self, version: int | None) -> EncodedManifest:
        head = await self.get_head()
        if version is None:
            return head
        if not 0 <= version <= head.manifest.version:
            raise ConfigurationError(
                f"version={version} is not published: expected 0 to {head.manifest.version}"
            )
        return (await self._list_manifests(version, head))[0]

    async def list_tags(self) -> dict[str, Tag]:
        """Return the newest tags, never older ones than before. Works without a quorum."""

        def parse_tags(data: bytes, endpoint: Endpoint) -> TagList:
            return wire.decode_message(data, TagList, endpoint.name)

        def validate_tags(answer: Answer[TagList]) -> None:
            self._require_live_history(answer)
            if self.watermark.precedes_recorded_tags(answer.position):
                raise StaleReplicaError(
                    f"{answer.endpoint.name} has missed a change of the tags that "
                    f"{self.directory.data_directory} records"
                )

        answer = await self.read_current("/v1/tags", parse_tags, None, validate_tags)
        self.watermark.record_tag_change(answer.value.changed_at, answer.position)
        return answer.value.tags

    async def change_tag(self, name: str, version: int | None) -> Tag | None:
        """Point the tag at `version`, or delete it. Return what it named before."""
        client = self.require_quorum()
        name, tags = parse_tag_name(name), await client.list_tags()
        target = None
        if version is not None:
            target = Tag(version, (await client._get_encoded_manifest(version)).digest)
        elif name not in tags:
            raise ConfigurationError(describe_unknown_tag(name, tags))
        await client.send_command(ChangeTag(name, target))
        with contextlib.suppress(UnavailableError):
            await client.list_tags()  # The watermark then excludes the earlier tags.
        return tags.get(name)

    async def iterate_evidence(
        self, manifests: list[EncodedManifest], *, retry_missing: bool = True
    ) -> AsyncIterator[tuple[EncodedManifest, bytes]]:
        """Yield the digest-verified evidence of consecutive versions. Version 0 has none."""
        items = {item.manifest.version: item for item in manifests if item.manifest.version}

        def verify_digest(version: int, data: bytes) -> tuple[EncodedManifest, bytes]:
            blob = items[version].manifest.evidence
            if blob is None or blob.digest != wire.compute_digest(data):
                raise ProtocolError(f"evidence does not match the manifest of version {version}")
            return items[version], data

        start, stop = min(items, default=0), max(items, default=-1) + 1
        while start < stop:
            limit = min(stop - start, EVIDENCE_PAGE_SIZE)
            page = await self._get_page(
                "/v1/evidence", start, limit, verify_digest, retry_missing=retry_missing
            )
            start += len(page)
            for pair in page:
                yield pair

    async def iterate_evidence_with_rosters(
        self, manifests: list[EncodedManifest]
    ) -> AsyncIterator[tuple[EncodedManifest, bytes, Roster]]:
        """Omit the versions whose evidence or roster no reachable replica has."""
        missing_digests: set[bytes] = set()
        async for item, data in iterate_available_evidence(self, manifests):
            if (digest := chain.get_roster_digest(data)) in missing_digests:
                continue
            try:
                roster = await self.get_roster(digest)
            except MissingFileError:
                missing_digests.add(digest)
            else:
                yield item, data, roster

    async def list_versions(
        self, start: int = 0, report_progress: ProgressCallback = ignore_progress
    ) -> list[Version]:
        manifests = await self.list_manifests(start)
        survivor_ids: dict[int, list[str]] = {} if start else {0: []}
        async for item, data, roster in self.iterate_evidence_with_rosters(manifests):
            evidence = wire.decode(data, Evidence)
            survivor_ids[item.manifest.version] = chain.list_survivor_ids(evidence, roster)
            report_progress(len(survivor_ids), len(manifests))
        return [
            Version(item.manifest, item.digest, survivor_ids.get(item.manifest.version, []))
            for item in manifests
        ]

    async def get_by_digest(self, path: str, digest: bytes, description: str) -> bytes:
        def verify_digest(data: bytes) -> bytes:
            wire.verify_digest(data, digest, description)
            return data

        return await self.get_document(f"{path}/{digest.hex()}", verify_digest)

    async def list_rosters(self) -> list[wire.BlobRef]:
        """Return every roster that the cluster has installed."""
        return await self.get_document(
            "/v1/rosters", lambda data: wire.decode(data, list[wire.BlobRef])
        )

    async def get_signed_roster(self, digest: bytes) -> bytes:
        return await self.get_by_digest("/v1/rosters", digest, "roster")

    async def get_signed_renewals(self, digest: bytes) -> bytes:
        return await self.get_by_digest("/v1/renewals", digest, "the list of renewals")

    async def get_roster(self, digest: bytes) -> Roster:
        if digest not in self._rosters:
            signed_roster = await self.get_signed_roster(digest)
            self._rosters[digest] = verify_roster(
                self.directory.config.authority_key, signed_roster
            )
        return self._rosters[digest]

    async def list_attempts(self, start: int = 0, limit: int | None = None) -> list[AttemptRecord]:
        """Return the newest 1,000 ended attempts from number `start` on, or the first `limit`."""
        records = page = await self._get_attempt_page(start, limit or MAX_ATTEMPT_COUNT)
        while limit is None and len(page) == MAX_ATTEMPT_COUNT:  # Those before a recovery remain.
            page = await self._get_attempt_page(page[-1].attempt + 1, MAX_ATTEMPT_COUNT)
            records = (records + page)[-MAX_ATTEMPT_COUNT:]
        return records

    async def _get_attempt_page(self, start: int, limit: int) -> list[AttemptRecord]:
        def parse_records(data: bytes, endpoint: Endpoint) -> list[AttemptRecord]:
            return wire.decode(data, list[AttemptRecord])

        params = {"start": start, "limit": limit}
        return (await self.read_current("/v1/attempts", parse_records, params)).value

    async def list_spending(self) -> list[SpendingRecord]:
        """Return the record of every private attempt of every job."""
        records: list[SpendingRecord] = []

        def parse_page(data: bytes, endpoint: Endpoint) -> list[SpendingRecord]:
            page = [wire.decode(item, SpendingRecord) for item in wire.decode(data, list[bytes])]
            if page and records and page[-1].key <= records[-1].key:
                raise ProtocolError("a page of the privacy records ends before its start")
            return page

        while True:
            params = {"after": records[-1].key if records else ""}
            if not (page := (await self.read_current("/v1/privacy", parse_page, params)).value):
                return records
            records += page

    async def get_audit_log(self) -> AuditPage:
        """Return all pages of the command log as one."""
        start = 0

        def parse_page(data: bytes, endpoint: Endpoint) -> AuditPage:
            page = wire.decode(data, AuditPage)
            if page.records and page.records[-1].sequence_number < start:
                raise ProtocolError(f"a page of the audit log ends before start={start}")
            return page

        records: list[AuditRecord] = []
        corrupt_keys: set[str] = set()
        while True:
            page = (await self.read_current("/v1/audit", parse_page, {"start": start})).value
            corrupt_keys.update(page.corrupt_keys)
            if not page.records:
                return AuditPage(tuple(records), tuple(sorted(corrupt_keys)))
            records += page.records
            start = records[-1].sequence_number + 1

    async def send_command(self, command: OperatorCommand) -> None:
        """Send `command` to one replica at a time, and only to one that has just answered.

        The leader refuses a copy that arrives after a later command; see `Command.token`. It
        recognizes a copy of a committed command by its ID, and only confirms that again.
        """
        params = {"id": secrets.token_hex(COMMAND_ID_BYTES)}
        deadline = asyncio.get_running_loop().time() + self.timeout_seconds
        while True:
            status = await self.get_status()
            try:
                await self._client.request(
                    self._endpoints[0],
                    "POST",
                    "/v1/commands",
                    params=params,
                    body=wire.encode(replace(command, token=status.command_token)),
                    timeout_seconds=self.timeout_seconds,
                )
                return
            except UnavailableError as error:
                if asyncio.get_running_loop().time() > deadline:
                    raise UnavailableError(
                        f"the command may or may not have been applied: {error}"
                    ) from None
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def upload_base(
        self, blob: wire.BlobRef, data: wire.BytesLike, new_job: str | None = None
    ) -> None:
        """Store a model on one replica, from which the leader fetches it for a command.

        It is for `ChangeBase`, or for the `CreateJob` of `new_job`.
        """
        path = get_job_path(new_job or self.job, f"/v1/bases/{blob.digest.hex()}")
        await self.upload_file(path, data)

    async def post_document(self, path: str, document: object) -> None:
        """Send an idempotent request that concerns no job. A node that is `BUSY` makes progress."""

        async def send(endpoint: Endpoint) -> bool:
            try:
                await self._node_client.request(
                    endpoint,
                    "POST",
                    path,
                    body=wire.encode(document),
                    timeout_seconds=self.timeout_seconds,
                )
            except RequestError as error:
                if error.code is not ErrorCode.BUSY:
                    raise
                return False
            return True

        while not await self._request_first(send):
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def upload_file(self, path: str, data: wire.BytesLike) -> None:
        """Store `data` on one healthy replica."""
        client = self._node_client
        deadline = asyncio.get_running_loop().time() + self.timeout_seconds
        while True:
            nodes, causes = (await self.get_status()).nodes, ""
            lost_names = {node.name for node in nodes if node.degradation or not node.is_connected}
            for endpoint in sorted(self._endpoints, key=lambda item: item.name in lost_names):
                try:
                    await client.request(
                        endpoint, "PUT", path, body=data, timeout_seconds=self.timeout_seconds
                    )
                    return
                except UnavailableError as error:
                    causes += f"\n  {error}"
            if asyncio.get_running_loop().time() > deadline:
                raise UnavailableError(
                    f"no replica could store the model, and nothing was changed:{causes}"
                )
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    async def download_model(
        self,
        output_path: Path,
        version: int | str | None = None,
        report_progress: ProgressCallback = ignore_progress,
    ) -> Manifest:
        """Write the model that `get_manifest` selects to `output_path`."""
        manifest = await self.get_manifest(version)
        await self.write_model_file(manifest, output_path, report_progress)
        return manifest

    async def write_model_file(
        self,
        manifest: Manifest,
        output_path: Path,
        report_progress: ProgressCallback = ignore_progress,
    ) -> None:
        """Replace `output_path` atomically with the verified model."""
        if output_path.is_symlink():
            output_path = Path(os.path.realpath(output_path))
        is_special = output_path.exists() and not output_path.is_file()
        if is_special or not output_path.parent.is_dir():
            raise ConfigurationError(
                f"output={output_path} is invalid: expected a file in an existing directory"
            )
        with open_replacement(output_path) as file:
            await self._write_model(manifest, file, report_progress)

    async def _write_model(
        self, manifest: Manifest, file: IO[bytes], report_progress: ProgressCallback
    ) -> None:
        version = manifest.version
        if manifest.frozen is None:
            return await self.download_blob(version, "model", manifest.model, file, report_progress)
        trained = await self.load_part(version, "model", manifest.model)
        frozen = await self.load_part(version, "frozen", manifest.frozen, report_progress)
        file.writelines(iterate_joined_chunks(trained.data, frozen.data))

    async def load_arrays(self, manifest: Manifest) -> dict[str, NDArray[Any]]:
        """Return the verified tensors of both parts. They are writable."""
        trained = await self.load_part(manifest.version, "model", manifest.model)
        return trained.get_arrays() | await self.load_frozen_arrays(manifest)

    async def load_frozen_arrays(self, manifest: Manifest) -> dict[str, NDArray[Any]]:
        if manifest.frozen is None:
            return {}
        return (await self.load_part(manifest.version, "frozen", manifest.frozen)).get_arrays()

    async def load_header(self, version: int, kind: BlobKind, blob: wire.BlobRef) -> Model:
        """Return a model without values. Unlike a whole file, its header is not verified."""

        async def read_header(endpoint: Endpoint) -> Model:
            async def read_prefix(size: int) -> bytes:
                headers = {"Range": f"bytes=0-{min(size, 8 + MAX_HEADER_BYTES) - 1}"}
                path = f"/v1/versions/{version}/{kind}"
                return await self._client.request(endpoint, "GET", path, headers=headers)

            return Model(await read_prefix(get_header_size(await read_prefix(8))), blob.size)

        return await self._request_first(read_header, retry_missing=False)

    async def load_part(
        self,
        version: int,
        kind: BlobKind,
        blob: wire.BlobRef,
        report_progress: ProgressCallback = ignore_progress,
    ) -> Model:
        file = io.BytesIO()
        await self.download_blob(version, kind, blob, file, report_progress)
        return Model(file.getbuffer())

    async def download_blob(
        self,
        version: int,
        kind: BlobKind,
        blob: wire.BlobRef,
        file: IO[bytes] | None,
        report_progress: ProgressCallback = ignore_progress,
    ) -> None:
        """Write a verified blob to `file`, or only verify it if `file` is None."""
        path = f"/v1/versions/{version}/{kind}"
        if kind == "frozen":
            path = get_frozen_path(version, blob)
        download = BlobDownload(self._client, path, blob, file, report_progress)
        await download.run(self._endpoints, self.timeout_seconds)


def _parse_entries(body: bytes, expected_id: EntryId | None) -> list[Entry]:
    entries = [decode_entry(data) for data in wire.decode(body, list[bytes])]
    if not entries or expected_id not in (None, entries[0].id):
        raise ProtocolError(f"a page of the ledger does not begin with start={expected_id}")
    return entries


async def iterate_available_evidence(
    client: ClusterClient, manifests: list[EncodedManifest], *, retry_missing: bool = True
) -> AsyncIterator[tuple[EncodedManifest, bytes]]:
    """Omit lost files. A page fails as a whole, so they are located by bisection.

    Only the first failure waits for a replica that lags.
    """
    items, yielded_count = [item for item in manifests if item.manifest.version], 0
    try:
        async for pair in client.iterate_evidence(items, retry_missing=retry_missing):
            yield pair
            yielded_count += 1
    except MissingFileError:
        if len(items) == 1:
            return
        middle = (yielded_count + len(items)) // 2
        for half in (items[yielded_count:middle], items[middle:]):
            async for pair in iterate_available_evidence(client, half, retry_missing=False):
                yield pair
