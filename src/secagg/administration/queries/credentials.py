"""Keeps a client directory's revocations and certificate current, whatever its client reads."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import TypeVar

from secagg.administration.queries.failover import request_all
from secagg.concurrency import run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.errors import SecaggError
from secagg.identity.renewal import apply_credentials
from secagg.identity.revocations import load_revocations
from secagg.protocol.messages import Credentials, Endpoint
from secagg.protocol.wire import decode

REFRESH_INTERVAL_SECONDS = 60.0

T = TypeVar("T")


class CredentialRefresher:
    """Asks a majority of the replicas, because a revoked one would conceal its own revocation."""

    def __init__(
        self,
        directory: ClientDirectory,
        get_body: Callable[[Endpoint, str], Awaitable[bytes]],
        timeout_seconds: float,
    ) -> None:
        self._directory, self._get_body = directory, get_body
        self._timeout_seconds = timeout_seconds
        self._revocations = load_revocations(directory)
        self._due_at = float("-inf")

    async def refresh_credentials(self) -> None:
        endpoints = self._directory.config.endpoints
        answers: list[Credentials] = []
        has_majority = asyncio.Event()

        async def ask_replica(endpoint: Endpoint) -> None:
            answers.append(decode(await self._get_body(endpoint, "/v1/credentials"), Credentials))
            if 2 * len(answers) > len(endpoints):
                has_majority.set()

        await run_until_first_returns(
            request_all(endpoints, ask_replica, self._timeout_seconds), has_majority.wait()
        )
        for credentials in dict.fromkeys(answers):
            await apply_credentials(self._directory, credentials)
        if answers:
            self._due_at = asyncio.get_running_loop().time() + REFRESH_INTERVAL_SECONDS

    async def run_read(self, read: Callable[[], Awaitable[T]]) -> T:
        """Refresh beside `read` if that is due. Repeat `read` after a new revocation.

        `read` must record nothing, because a revoked node may have answered it.
        """
        if asyncio.get_running_loop().time() < self._due_at:
            return await read()
        due_at, revocation_count = self._due_at, len(self._revocations.entries)
        refresh = asyncio.create_task(self.refresh_credentials())
        try:
            try:
                result = await read()
            except SecaggError:
                await refresh
                if len(self._revocations.entries) == revocation_count:
                    raise
                return await read()
            await refresh
        finally:
            refresh.cancel()
        if self._due_at == due_at:  # The replicas have started since the refresh.
            await self.refresh_credentials()
        return result if len(self._revocations.entries) == revocation_count else await read()
