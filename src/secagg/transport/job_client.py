"""Requests that concern one job. They use the connection pool that all jobs share."""

from contextlib import AbstractAsyncContextManager
from typing import Any

import aiohttp

from secagg.protocol.jobs import DEFAULT_JOB, get_job_path
from secagg.protocol.messages import Endpoint
from secagg.transport.client import HttpClient


class _PrefixedClient:
    def __init__(self, client: HttpClient, job: str) -> None:
        self._client = client
        self._job = job

    def open_response(
        self, endpoint: Endpoint, method: str, path: str, **options: Any
    ) -> AbstractAsyncContextManager[aiohttp.ClientResponse]:
        path = get_job_path(self._job, path)
        return self._client.open_response(endpoint, method, path, **options)

    async def request(self, endpoint: Endpoint, method: str, path: str, **options: Any) -> bytes:
        path = get_job_path(self._job, path)
        return await self._client.request(endpoint, method, path, **options)


JobClient = HttpClient | _PrefixedClient
"""Takes the paths of the default job, and requests those of its own job."""


def create_job_client(client: HttpClient, job: str) -> JobClient:
    return client if job == DEFAULT_JOB else _PrefixedClient(client, job)
