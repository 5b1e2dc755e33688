"""Finds every published or aborted sum on a model's digest. The sites report similar models."""

import asyncio
import contextlib
from collections import defaultdict, deque

from secagg.coordinator.catalog import MAX_PAGE_SIZE
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Manifest
from secagg.protocol.rounds.known_sums import KnownSums, truncate_possible_sets
from secagg.protocol.rounds.state import (
    get_revealed_set_key,
    get_revealed_set_range,
    parse_known_sum_records,
)
from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import BlobRef, decode, pack_indexes

_RECENT_VERSION_COUNT = 64
_RECENT_TIMEOUT_SECONDS = 5.0


class SumHistory:
    """Reads each manifest once, and evidence only where a base may have been used twice."""

    def __init__(self, services: NodeServices, ledger: LedgerReplica) -> None:
        self._services, self._ledger = services, ledger
        self._evidence: dict[bytes, dict[int, BlobRef]] = defaultdict(dict)
        """By the digest of a base, then by the version that was trained from it."""
        self._changed_digests: set[bytes] = set()
        """Of the bases from which another model was trained."""
        self._survivors_by_version: dict[int, bytes] = {}
        self._recent_evidence: deque[tuple[int, BlobRef]] = deque(maxlen=_RECENT_VERSION_COUNT)
        self._last_manifest: Manifest | None = None

    async def find_known_sums(self, view: StateView) -> KnownSums:
        """Return the sums for the base of `view`. The caller retries after UnavailableError."""
        state = view.state
        start = self._last_manifest.version + 1 if self._last_manifest else 0
        pages = self._services.catalog.iterate_manifest_pages(start, state.head_manifest.version)
        async for page in pages:
            for manifest in page:
                if self._last_manifest is not None and manifest.evidence is not None:
                    base = self._last_manifest.apply_base(manifest.signed_base)
                    self._evidence[base.model.digest][manifest.version] = manifest.evidence
                    self._recent_evidence.appendleft((manifest.version, manifest.evidence))
                    if manifest.model.digest != base.model.digest:
                        self._changed_digests.add(base.model.digest)
                self._last_manifest = manifest
        digest = state.base_manifest.model.digest
        evidence, (start_key, end_key) = self._evidence[digest], get_revealed_set_range(digest)
        if evidence and state.signed_base is None and digest not in self._changed_digests:
            # The earlier rounds of a frozen model hold no update.
            evidence = {}
            start_key = get_revealed_set_key(digest, state.head_manifest.model.attempt + 1)
        published_sets = [await self._load_survivors(*item) for item in evidence.items()]
        records = await self._list_records(start_key, end_key)
        recorded_sums = parse_known_sum_records(records)
        return KnownSums(tuple(published_sets)).merge_sums(recorded_sums)

    async def list_recent_sets(self, view: StateView) -> tuple[bytes, ...]:
        """Return `ClusterState.recent_sets`, after `find_known_sums`. Lost evidence ends them."""
        base, items = view.state.signed_base, list[bytes]()
        if base and base.source_version is None:
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(_RECENT_TIMEOUT_SECONDS):
                    for version, blob in list(self._recent_evidence):
                        items.append(await self._load_survivors(version, blob))
        return truncate_possible_sets(dict.fromkeys(items))

    async def _load_survivors(self, version: int, blob: BlobRef) -> bytes:
        if version not in self._survivors_by_version:
            try:
                data = await self._services.blobs.load_despite_disk_errors(blob)
            except UnavailableError as error:
                raise UnavailableError(
                    f"cannot read the evidence of version {version}: {error}"
                ) from None
            evidence = decode(data, Evidence)
            descriptor = decode(evidence.descriptor, Descriptor)
            self._survivors_by_version[version] = pack_indexes(
                get_survivor_indexes(descriptor, evidence.statement).tolist()
            )
        return self._survivors_by_version[version]

    async def _list_records(self, start: str, end: str) -> list[tuple[str, bytes]]:
        records: list[tuple[str, bytes]] = []
        while page := await self._ledger.list_records(start, end, MAX_PAGE_SIZE):
            records += page
            start = page[-1][0] + "\0"
        return records
