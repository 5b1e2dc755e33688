"""Finds every published or aborted sum on a model, and on the models equivalent to it.

Two models are equivalent if they have one digest, or if they average nearly the same survivors on
equivalent bases. They may then differ only by rounding noise, as may the updates trained on them.
"""

import logging
from dataclasses import dataclass

from secagg.coordinator.catalog import MAX_PAGE_SIZE
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence, Manifest
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.retry_rule import is_repetition, merge_inferred_sums
from secagg.protocol.rounds.state import get_revealed_set_range, parse_known_sum_records
from secagg.protocol.rounds.view import StateView
from secagg.protocol.wire import BlobRef, decode, pack_indexes, unpack_indexes
from secagg.storage.store import Record, Store

logger = logging.getLogger(__name__)


@dataclass(slots=True)
class _PublishedSum:
    version: int
    base_digest: bytes
    model_digest: bytes
    evidence: BlobRef
    survivors: bytes | None = None
    sample_size: int = 0
    """These two are set once the evidence was read."""


@dataclass(slots=True)
class _ModelClass:
    digests: list[bytes]
    sums: list[_PublishedSum]
    """The versions that were trained from one of these models."""


class SumHistory:
    """Reads each manifest once, and evidence only where a base has been used twice."""

    def __init__(self, services: NodeServices, store: Store) -> None:
        self._services, self._store = services, store
        self._classes: dict[bytes, _ModelClass] = {}
        self._last_manifest: Manifest | None = None

    async def find_known_sums(self, view: StateView) -> KnownSums:
        """Return the sums for the base of `view`. The caller retries after UnavailableError."""
        state = view.state
        start = self._last_manifest.version + 1 if self._last_manifest else 0
        pages = self._services.catalog.iterate_manifest_pages(start, state.head_manifest.version)
        async for page in pages:
            for manifest in page:
                if self._last_manifest is not None and manifest.evidence is not None:
                    base = self._last_manifest.apply_base(manifest.signed_base).model.digest
                    await self._add_sum(
                        _PublishedSum(
                            manifest.version, base, manifest.model.digest, manifest.evidence
                        )
                    )
                self._last_manifest = manifest
        digest = state.base_manifest.model.digest
        equivalent_digests = [item for item in self._get_class(digest).digests if item != digest]
        sums, inferred = await self._load_sums([digest]), await self._load_sums(equivalent_digests)
        return merge_inferred_sums(view, sums, inferred)

    async def _load_sums(self, digests: list[bytes]) -> KnownSums:
        published_sets, records = list[bytes](), list[Record]()
        for digest in digests:
            for item in self._get_class(digest).sums:
                if item.base_digest == digest:
                    published_sets.append(await self._load_survivors(item))
            records += await self._list_records(*get_revealed_set_range(digest))
        recorded_sums = parse_known_sum_records((item.key, item.value) for item in records)
        return KnownSums(tuple(published_sets)).merge_sums(recorded_sums)

    def _get_class(self, digest: bytes) -> _ModelClass:
        return self._classes.setdefault(digest, _ModelClass([digest], []))

    async def _add_sum(self, new_sum: _PublishedSum) -> None:
        base_digest = new_sum.base_digest
        for earlier_sum in list(self._get_class(base_digest).sums):
            kept, merged = (self._get_class(item.model_digest) for item in (earlier_sum, new_sum))
            if kept is self._get_class(base_digest):
                # A repetition of a sum that changed nothing has its base's digest. Merging any
                # other result would put every later version into this class.
                continue
            if kept is not merged and await self._may_repeat_sum(earlier_sum, new_sum):
                kept.digests += merged.digests
                kept.sums += merged.sums
                self._classes |= dict.fromkeys(merged.digests, kept)
        self._get_class(base_digest).sums.append(new_sum)

    async def _may_repeat_sum(self, first: _PublishedSum, second: _PublishedSum) -> bool:
        """Lost evidence of an old revert must not stop training, and True only infers sums."""
        try:
            survivor_sets = [await self._load_survivors(item) for item in (first, second)]
        except UnavailableError as error:
            logger.warning(
                "version %d may repeat version %d: %s", second.version, first.version, error
            )
            return True
        return is_repetition(survivor_sets[0], survivor_sets[1], second.sample_size)

    async def _load_survivors(self, item: _PublishedSum) -> bytes:
        if item.survivors is None:
            try:
                data = await self._services.blobs.load_despite_disk_errors(item.evidence)
            except UnavailableError as error:
                raise UnavailableError(
                    f"cannot read the evidence of version {item.version}: {error}"
                ) from None
            evidence = decode(data, Evidence)
            descriptor = decode(evidence.descriptor, Descriptor)
            item.sample_size = len(unpack_indexes(descriptor.sample))
            item.survivors = pack_indexes(
                get_survivor_indexes(descriptor, evidence.statement).tolist()
            )
        return item.survivors

    async def _list_records(self, start: str, end: str) -> list[Record]:
        records: list[Record] = []
        while page := await self._store.list_range(start, end, limit=MAX_PAGE_SIZE):
            records += page
            start = page[-1].key + "\0"
        return records
