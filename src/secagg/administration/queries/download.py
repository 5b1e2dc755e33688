"""A blob download that resumes on another replica and verifies the digest."""

import asyncio
from collections.abc import Sequence
from typing import IO

from blake3 import blake3

from secagg.administration.progress import ProgressCallback
from secagg.administration.queries.failover import combine_errors, is_retriable, request_first
from secagg.errors import ProtocolError, SecaggError, UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import BlobRef
from secagg.transport.errors import ErrorCode, RequestError
from secagg.transport.job_client import JobClient

STALL_TIMEOUT_SECONDS = 5.0
"""A replica that sends nothing for this long is treated as unavailable."""
MAX_STALLED_TRANSFER_COUNT = 6
_BUSY_RETRY_SECONDS = 0.02
_MIN_REBUILD_BYTES_PER_SECOND = 1e6


def _is_busy(error: SecaggError) -> bool:
    return isinstance(error, RequestError) and error.code is ErrorCode.BUSY


class BlobDownload:
    """Streams one blob into `file`, or only verifies it if `file` is None.

    A broken transfer continues at its offset on any replica. The bytes are hashed as they arrive,
    so the file is valid only once `run` has returned.
    """

    def __init__(
        self,
        client: JobClient,
        path: str,
        blob: BlobRef,
        file: IO[bytes] | None,
        report_progress: ProgressCallback,
    ) -> None:
        self._client, self._path, self._blob = client, path, blob
        self._file, self._report_progress = file, report_progress
        self._offset, self._hasher = 0, blake3()

    async def run(self, endpoints: Sequence[Endpoint], timeout_seconds: float) -> None:
        """After a wrong digest, start again without the replica that sent the first bytes."""
        candidates = list(endpoints)
        while candidates:
            first_endpoint = await self._receive_all(candidates, timeout_seconds)
            if self._hasher.digest() == self._blob.digest and self._offset == self._blob.size:
                return
            candidates.remove(first_endpoint)
            self._offset, self._hasher = 0, blake3()
            if self._file:
                self._file.seek(0)
                self._file.truncate()
        raise ProtocolError(f"no replica served {self._path} with digest {self._blob.digest.hex()}")

    async def _receive_all(self, endpoints: Sequence[Endpoint], timeout_seconds: float) -> Endpoint:
        """Return the replica that sent the first bytes."""
        first_endpoint = endpoints[0]
        stalled_errors: list[SecaggError] = []
        while self._offset < self._blob.size:
            start = self._offset
            endpoint, _ = await request_first(endpoints, self._probe_endpoint, timeout_seconds)
            if start == 0:
                first_endpoint = endpoint
            try:
                await self._receive_when_ready(endpoint)
            except SecaggError as error:
                if not is_retriable(error):
                    raise
                stalled_errors = [*stalled_errors, error] if self._offset == start else []
                if len(stalled_errors) == MAX_STALLED_TRANSFER_COUNT:
                    # A rebuild that outlasts the probe reports a lost file only here.
                    raise combine_errors(stalled_errors) from None
                endpoints = sorted(endpoints, key=lambda other: other == endpoint)
        return first_endpoint

    async def _probe_endpoint(self, endpoint: Endpoint) -> None:
        """Ask for one byte, so that hedged requests do not multiply the transfer."""
        try:
            await self._client.request(
                endpoint,
                "GET",
                self._path,
                headers={"Range": "bytes=0-0"},
                timeout_seconds=STALL_TIMEOUT_SECONDS,
                max_response_bytes=self._blob.size,
            )
        except RequestError as error:
            if not _is_busy(error):
                raise

    async def _receive_when_ready(self, endpoint: Endpoint) -> None:
        """Stay with a replica that is rebuilding the model, so that no other repeats the work."""
        loop = asyncio.get_running_loop()
        rebuild_seconds = self._blob.size / _MIN_REBUILD_BYTES_PER_SECOND
        deadline = loop.time() + STALL_TIMEOUT_SECONDS + rebuild_seconds
        while True:
            try:
                return await self._receive_remainder(endpoint)
            except RequestError as error:
                if not _is_busy(error) or loop.time() > deadline:
                    raise
            await asyncio.sleep(_BUSY_RETRY_SECONDS)

    async def _receive_remainder(self, endpoint: Endpoint) -> None:
        async with self._client.open_response(
            endpoint,
            "GET",
            self._path,
            headers={"Range": f"bytes={self._offset}-"},
            timeout_seconds=STALL_TIMEOUT_SECONDS,
        ) as response:
            async for chunk in response.content.iter_any():
                self._offset += len(chunk)
                if self._offset > self._blob.size:
                    return
                self._hasher.update(chunk)
                if self._file:
                    self._file.write(chunk)
                self._report_progress(self._offset, self._blob.size)
        if self._offset < self._blob.size:
            raise UnavailableError(
                f"{endpoint.name} sent {self._offset} bytes of {self._path}, "
                f"expected {self._blob.size}"
            )
