"""A connection pool that shrinks after a burst."""

import aiohttp
from aiohttp.client_proto import ResponseHandler
from aiohttp.client_reqrep import ConnectionKey


class LifoConnector(aiohttp.TCPConnector):
    """Reuses the most recently released connection, so that surplus ones reach their timeout.

    aiohttp reuses the oldest. Steady requests then keep every connection of the largest burst
    open, each with a TLS buffer of 256 KiB.
    """

    def _release(
        self, key: ConnectionKey, protocol: ResponseHandler, *, should_close: bool = False
    ) -> None:
        super()._release(key, protocol, should_close=should_close)
        if (connections := self._conns.get(key)) and connections[-1][0] is protocol:
            connections.rotate()
