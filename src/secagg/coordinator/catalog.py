"""Reads of published versions, rosters and attempt records, through any replica's ledger."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator

from secagg.configuration import NodeAddress
from secagg.coordinator.follower import Follower
from secagg.coordinator.peers import Peers
from secagg.errors import UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.reads import ReadPosition
from secagg.protocol.rounds.state import get_roster_key, get_version_key
from secagg.protocol.wire import BlobRef, decode
from secagg.transport.client import Params
from secagg.transport.errors import ErrorCode, RequestError

MAX_PAGE_SIZE = 1000
_ITERATION_PAGE_SIZE = 200
"""A page is in memory several times while it is read from the ledger and decoded."""
_MAX_CACHED_PAGE_SIZE = 32
_TIMEOUT_SECONDS = 3.0
_HEDGE_SECONDS = 0.25


class Catalog:
    """Only a recovery changes these records. A ledger with another recovery than this process
    refuses a read, so a stale replica can only omit the newest records.
    """

    def __init__(self, peers: Peers, follower: Follower, job: str = DEFAULT_JOB) -> None:
        self._job = job
        self._peers, self._follower = peers, follower
        self._cached_head_digest = b""
        self._reads_by_start: dict[int, asyncio.Task[list[bytes]]] = {}

    async def list_records(
        self, start_key: str, end_key: str, limit: int, position: ReadPosition | None = None
    ) -> list[bytes]:
        """Ask further replicas only while the answer is empty, missing or late.

        If `position` is confirmed, only a ledger that has reached it answers, and one suffices.
        """
        params: dict[str, str | int] = {"start": start_key, "end": end_key, "limit": limit}
        if position is not None and position.is_confirmed:
            params["recovery"] = position.recovery.nonce.hex()
            params["sequence_number"] = position.sequence_number
        elif (state := self._follower.state) is not None:
            params["recovery"] = state.recovery_nonce.hex()
        replicas = deque(self._peers.list_replicas())
        reads: list[asyncio.Task[list[bytes] | UnavailableError]] = []
        try:
            while True:
                results = [read.result() for read in reads if read.done()]
                answers = [result for result in results if isinstance(result, list)]
                if any(answers) or (answers and "sequence_number" in params):
                    return max(answers, key=len)
                if replicas and (not answers or replicas[0] in self._peers.connected_nodes):
                    reads.append(
                        asyncio.create_task(self._read_replica(replicas.popleft(), params))
                    )
                elif len(results) == len(reads):
                    if answers:
                        return []
                    raise UnavailableError("; ".join(map(str, results)))
                await asyncio.wait(
                    [read for read in reads if not read.done()],
                    timeout=_HEDGE_SECONDS,
                    return_when=asyncio.FIRST_COMPLETED,
                )
        finally:
            for read in reads:
                read.cancel()

    async def _read_replica(
        self, replica: NodeAddress, params: Params
    ) -> list[bytes] | UnavailableError:
        endpoint = self._peers.get_core_endpoint(replica)
        try:
            body = await self._peers.client.request(
                endpoint, "GET", "/v1/records", params=params, timeout_seconds=_TIMEOUT_SECONDS
            )
        except UnavailableError as error:
            return error
        return decode(body, list[bytes])

    async def list_manifests(self, start: int, limit: int) -> list[bytes]:
        state = self._follower.state
        if state is not None and limit == 1 and start == state.head_manifest.version:
            return [state.head]
        keys = (get_version_key(start, self._job), get_version_key(start + limit, self._job))
        is_recent = state is not None and start + limit - 1 == state.head_manifest.version
        if state is None or not is_recent or limit > _MAX_CACHED_PAGE_SIZE:
            return await self.list_records(*keys, limit)
        # After a publication, every sampled site asks for one of a few pages that end at the head.
        if self._cached_head_digest != state.head_digest:
            self._cached_head_digest, self._reads_by_start = state.head_digest, {}
        reads = self._reads_by_start
        if (read := reads.get(start)) is None:

            def discard_if_incomplete(task: asyncio.Task[list[bytes]]) -> None:
                if task.cancelled() or task.exception() or len(task.result()) < limit:
                    del reads[start]

            read = reads[start] = asyncio.create_task(self.list_records(*keys, limit))
            read.add_done_callback(discard_if_incomplete)
        return await asyncio.shield(read)

    async def iterate_manifest_pages(self, start: int, last: int) -> AsyncIterator[list[Manifest]]:
        while start <= last:
            limit = min(_ITERATION_PAGE_SIZE, last + 1 - start)
            page = [decode(item, Manifest) for item in await self.list_manifests(start, limit)]
            if not page or [item.version for item in page] != list(range(start, start + len(page))):
                raise UnavailableError(f"no replica has version {start} yet")
            yield page
            start += len(page)

    async def get_manifest(self, version: int) -> Manifest:
        if not (manifests := await self.list_manifests(version, 1)):
            raise RequestError(ErrorCode.NOT_FOUND, f"version {version} is not published")
        return decode(manifests[0], Manifest)

    async def list_rosters(self) -> list[BlobRef]:
        rosters: list[BlobRef] = []
        start, end = get_roster_key(b""), get_roster_key(b"") + "g"
        while True:
            page = await self.list_records(start, end, MAX_PAGE_SIZE)
            rosters += (decode(record, BlobRef) for record in page)
            if len(page) < MAX_PAGE_SIZE:
                return rosters
            start = get_roster_key(rosters[-1].digest) + "0"

    async def get_roster_blob(self, digest: bytes) -> BlobRef:
        state = self._follower.state
        if state is not None and state.roster.digest == digest:
            return state.roster
        key = get_roster_key(digest)
        if not (records := await self.list_records(key, key + "0", 1)):
            raise RequestError(ErrorCode.NOT_FOUND, f"no roster has digest {digest.hex()}")
        return decode(records[0], BlobRef)
