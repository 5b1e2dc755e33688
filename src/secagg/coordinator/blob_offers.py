"""The streams that distant replicas are pulling from this core's memory."""

import contextlib
import itertools
from collections.abc import Iterator

from aiohttp import web

from secagg.coordinator.blob_stream import BlobStream
from secagg.coordinator.http import parse_integer, parse_range
from secagg.transport.errors import ErrorCode, RequestError

_MAX_OFFSET = 2**62


def get_offer_path(offer_id: int | str) -> str:
    return f"/v1/offers/{offer_id}"


class BlobOffers:
    """Serves ranges of a stream while it still grows, and without a read from the disk."""

    def __init__(self) -> None:
        self._streams: dict[int, BlobStream] = {}
        self._offer_ids = itertools.count()

    @contextlib.contextmanager
    def offer_stream(self, stream: BlobStream) -> Iterator[int]:
        """Yield the ID. A restarted core repeats IDs, so the receiver must verify the bytes."""
        self._streams[offer_id := next(self._offer_ids)] = stream
        try:
            yield offer_id
        finally:
            del self._streams[offer_id]

    def create_route(self) -> web.RouteDef:
        return web.get(get_offer_path("{offer_id}"), self.send_range)

    async def send_range(self, request: web.Request) -> web.Response:
        offer_id = parse_integer(request, "offer_id")
        if (stream := self._streams.get(offer_id)) is None:
            raise RequestError(ErrorCode.NOT_FOUND, f"this core has no offer_id={offer_id}")
        return web.Response(body=await stream.read_range(*parse_range(request, _MAX_OFFSET)))
