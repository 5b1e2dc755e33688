"""Verified rosters and manifests. A site believes a version only after checking its certificate."""

import asyncio
import contextlib
import functools
from collections import deque
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path

from secagg.concurrency import run_in_thread_to_completion, run_until_first_returns
from secagg.configuration import ClientConfig
from secagg.errors import ProtocolError
from secagg.protocol.chain import (
    SignatureVerifier,
    get_roster_digest,
    verify_evidence,
    verify_link,
    verify_model_size,
)
from secagg.protocol.descriptor import RunContext
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import Policy, Roster
from secagg.protocol.roster_delta import decode_roster_delta
from secagg.protocol.wire import compute_digest, decode, encode, verify_digest
from secagg.site.models.verification import VerificationCache
from secagg.site.network.job_connection import JobConnection
from secagg.site.observer import SiteObserver
from secagg.site.rounds.guard import Guard
from secagg.site.rounds.revoked_keys import reject_undone_revocation
from secagg.storage.files import write_durably
from secagg.transport.errors import RequestError

_RECENT_VERSION_COUNT = 4
"""Beyond this many deltas the whole model is smaller."""
_MIN_PAGE_SIZE = 8
_INITIAL_PAGE_SIZE = 64
_MAX_PAGE_SIZE = 1000


class ForkedChainError(ProtocolError):
    """The node's chain has another manifest for a version that this site has seen."""


@dataclass
class _ChainProgress:
    """Linked manifests that include the highest version seen, once they have reached it."""

    known_version: int
    known_digest: bytes | None
    next_version: int
    last_digest: bytes | None = None
    manifests: list[Manifest] = field(default_factory=list)
    """Only the recent ones."""

    def add_manifest(self, authority_key: bytes, encoded: bytes) -> None:
        manifest, digest = decode(encoded, Manifest), compute_digest(encoded)
        if self.last_digest is not None:
            verify_link(self.next_version - 1, self.last_digest, manifest)
        is_known = self.next_version == self.known_version and self.known_digest is not None
        if manifest.version != self.next_version or (is_known and digest != self.known_digest):
            raise ForkedChainError(
                f"version {self.next_version} differs from the one that this site has seen; "
                "the version chain is forked"
            )
        if self.manifests:
            verify_model_size(authority_key, self.manifests[-1], manifest)
        self.manifests = [*self.manifests[1 - _RECENT_VERSION_COUNT :], manifest]
        self.last_digest = digest
        self.next_version += 1


class VersionTracker:
    """Fetches and verifies one job's rosters and manifests for a site.

    `verify_version` stores each version that it accepts in the site's guard. The site therefore
    never accepts an earlier version or a fork, even after a restart.
    """

    def __init__(
        self,
        config: ClientConfig,
        roster_path: Path,
        connection: JobConnection,
        guard: Guard,
        cache: VerificationCache,
        observer: SiteObserver,
        executor: Executor | None,
    ) -> None:
        self._executor = executor
        self.verify: SignatureVerifier = cache.get_verifier()
        self._config, self._roster_path, self._connection = config, roster_path, connection
        self._guard, self._cache, self._observer = guard, cache, observer
        self._rosters: dict[bytes, Roster] = {}
        self._recent: tuple[bytes, list[Manifest]] = (b"", [])
        self._encoded_manifests: deque[bytes] = deque(maxlen=_RECENT_VERSION_COUNT)
        """The last ones that were read. The next version's chain begins with them."""
        self._progress: _ChainProgress | None = None
        """Of a check that was cancelled."""
        self._page_size = _INITIAL_PAGE_SIZE
        self._version_lock, self._roster_lock = asyncio.Lock(), asyncio.Lock()

    async def _fetch_body(self, path: str, **params: int | str) -> bytes:
        client = self._connection.client
        body = await self._connection.call(
            lambda node: client.request(node, "GET", path, params=params)
        )
        self._observer.on_transferred(downloaded_bytes=len(body))
        return body

    def parse_roster(self, signed_roster: bytes) -> Roster:
        return self._cache.parse_roster(self._config.authority_key, signed_roster)

    async def get_roster(self, digest: bytes) -> Roster:
        async with self._roster_lock:
            if digest not in self._rosters:
                data = stored_data = b""
                with contextlib.suppress(OSError):
                    data = stored_data = self._roster_path.read_bytes()
                stored_digest = compute_digest(stored_data)
                is_cached = stored_digest == digest
                if not is_cached:
                    params = {"base": stored_digest.hex()} if stored_data else {}
                    body = await self._fetch_body(f"/v1/rosters/{digest.hex()}", **params)
                    data = decode_roster_delta(stored_data, body)
                    verify_digest(data, digest, "roster")
                roster = self.parse_roster(data)
                if not is_cached and roster.serial >= self._guard.state.roster_serial:
                    await self._replace_stored_roster(stored_data, data, roster)
                # Another roster with this serial must be compared with the stored one again.
                others = [item for item in self._rosters.items() if item[1].serial != roster.serial]
                self._rosters = {**dict(others[-1:]), digest: roster}
            return self._rosters[digest]

    async def prefetch_first_roster(self) -> None:
        """Fetch the roster that the node announces, unless one is stored. Later ones are deltas.

        Otherwise the phase `keys` would wait while it shares the link with the model.
        """

        def get_announced_digest() -> bytes | None:
            status = self._connection.status
            return (status.prefetch_roster_digest or None) if status else None

        if (digest := get_announced_digest()) is None:
            return
        with contextlib.suppress(ProtocolError, RequestError, OSError):  # A run fetches it again.
            if not self._roster_path.exists():
                await run_until_first_returns(
                    self.get_roster(digest),
                    self._connection.changed.wait_until(lambda: get_announced_digest() != digest),
                )

    async def _replace_stored_roster(self, stored_data: bytes, data: bytes, roster: Roster) -> None:
        """The guard's sets have the indexes of the stored roster. If that is lost, they stay."""
        previous = None
        with contextlib.suppress(ProtocolError):
            previous = self.parse_roster(stored_data)
        if previous is not None:
            reject_undone_revocation(previous, roster)
            if previous.serial > roster.serial:
                return
            await self._guard.translate_sums(previous, roster)
        with contextlib.suppress(OSError):
            await run_in_thread_to_completion(lambda: write_durably(self._roster_path, data))
            self._observer.on_roster_stored(self._roster_path, compute_digest(data))

    def create_run_context(self, descriptor: bytes, policy: Policy, roster: Roster) -> RunContext:
        """`policy` and `roster` must be the verified documents that `descriptor` names."""
        return self._cache.run_check(descriptor, lambda: RunContext(descriptor, policy, roster))

    async def verify_version(self, version: int, digest: bytes) -> list[Manifest]:
        """Return the recent manifests up to `version`, which becomes the highest seen."""
        async with self._version_lock:
            if version < self._guard.state.version:
                raise ProtocolError(
                    f"version {version} is older than version {self._guard.state.version}, "
                    "which this site has seen"
                )
            if self._recent[0] != digest or self._recent[1][-1].version != version:
                manifests = await self._fetch_chain(version, digest)
                if version > self._guard.state.version:
                    await self._verify_certificate(manifests[-1])
                    await self._guard.store_version(version, digest)
                self._recent = (digest, manifests)
                self._observer.on_version_verified(manifests[-1], digest)
            return self._recent[1]

    async def _fetch_chain(self, version: int, digest: bytes) -> list[Manifest]:
        """Check every link from the highest version seen, or from a recent one for a new site.

        Each new head cancels this, so a call continues the previous one. Those links have no
        certificate yet: if they do not lead to `digest`, the check starts again.
        """
        known = self._guard.state
        if (progress := self._progress) is not None:
            is_same_start = known.version_digest and progress.known_digest == known.version_digest
            if is_same_start and progress.next_version <= version:
                with contextlib.suppress(ProtocolError):
                    return await self._extend_chain(progress, version, digest)
        next_version = max(0, version + 1 - _RECENT_VERSION_COUNT)
        if known.version_digest is not None:
            next_version = min(next_version, known.version)
        progress = _ChainProgress(known.version, known.version_digest, next_version)
        return await self._extend_chain(progress, version, digest)

    async def _extend_chain(
        self, progress: _ChainProgress, version: int, digest: bytes
    ) -> list[Manifest]:
        self._progress = None
        try:
            while (count := version + 1 - progress.next_version) > 0:
                page = self._list_held_manifests(digest, count) or await self._fetch_page(
                    progress.next_version, count
                )
                if not page:
                    await asyncio.sleep(0.1)  # The node's store lags behind its leader.
                for encoded in page:
                    progress.add_manifest(self._config.authority_key, encoded)
                    self._encoded_manifests.append(encoded)
        except asyncio.CancelledError:
            self._progress = progress
            raise
        if progress.last_digest != digest:
            raise ProtocolError(
                f"manifest of version {version} does not match digest {digest.hex()}"
            )
        return progress.manifests

    async def _fetch_page(self, start: int, count: int) -> list[bytes]:
        """The page size adapts, so that pages arrive between two cancellations on any link."""
        limit = min(self._page_size, count)
        try:
            body = await self._fetch_body("/v1/versions", start=start, limit=limit)
        except asyncio.CancelledError:
            self._page_size = max(self._page_size // 4, _MIN_PAGE_SIZE)
            raise
        if limit == self._page_size:
            self._page_size = min(2 * limit, _MAX_PAGE_SIZE)
        return decode(body, list[bytes])[:limit]

    def _list_held_manifests(self, last_digest: bytes, count: int) -> list[bytes]:
        """Return the `count` manifests up to `last_digest`, or none unless all are in memory."""
        pushed = (item.manifest for item in self._connection.head_documents)
        by_digest = {compute_digest(item): item for item in (*self._encoded_manifests, *pushed)}
        page: list[bytes] = []
        digest: bytes | None = last_digest
        while len(page) < count:
            if digest is None or (encoded := by_digest.get(digest)) is None:
                return []
            page.insert(0, encoded)
            digest = decode(encoded, Manifest).previous_digest
        return page

    async def _load_evidence(self, manifest: Manifest) -> bytes:
        for item in reversed(self._connection.head_documents):
            if manifest.evidence and compute_digest(item.evidence) == manifest.evidence.digest:
                return item.evidence
        return await self._fetch_body(f"/v1/versions/{manifest.version}/evidence")

    async def _verify_certificate(self, manifest: Manifest) -> None:
        evidence = await self._load_evidence(manifest)
        roster = await self.get_roster(get_roster_digest(evidence))
        if roster.federation_id != self._config.federation_id:
            raise ProtocolError(f"version {manifest.version} belongs to another federation")
        authority_key, job = self._config.authority_key, self._connection.job
        await asyncio.get_running_loop().run_in_executor(
            self._executor,
            self._cache.run_check,
            (authority_key, job, encode(manifest), evidence),
            functools.partial(
                verify_evidence, manifest, evidence, roster, authority_key, self.verify, job
            ),
        )
