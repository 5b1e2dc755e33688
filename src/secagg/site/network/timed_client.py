"""Reports the duration of each of a job's HTTP requests to the site's observer."""

import contextlib
from collections.abc import AsyncIterator, Iterator
from typing import Any

import aiohttp

from secagg.concurrency import get_monotonic_time
from secagg.protocol.messages import Endpoint
from secagg.site.observer import RequestTiming, SiteObserver
from secagg.transport.job_client import JobClient


class TimedClient:
    def __init__(self, client: JobClient, observer: SiteObserver) -> None:
        self._client, self._observer = client, observer

    @contextlib.asynccontextmanager
    async def open_response(
        self, endpoint: Endpoint, method: str, path: str, **options: Any
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        with self._time_request(endpoint, method, path) as timing:
            async with self._client.open_response(endpoint, method, path, **options) as response:
                timing.answered_at = get_monotonic_time()
                yield response

    async def request(self, endpoint: Endpoint, method: str, path: str, **options: Any) -> bytes:
        with self._time_request(endpoint, method, path):
            return await self._client.request(endpoint, method, path, **options)

    @contextlib.contextmanager
    def _time_request(self, endpoint: Endpoint, method: str, path: str) -> Iterator[RequestTiming]:
        timing = RequestTiming(endpoint.name, method, path, get_monotonic_time())
        try:
            yield timing
            timing.is_complete = True
        finally:
            self._observer.on_request_ended(timing)
