"""The bytes that the TLS servers and the HTTP clients of this process have moved."""

import contextlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from aiohttp import StreamReader


@dataclass
class TrafficCounter:
    received_bytes: int = 0
    sent_bytes: int = 0
    _open_bodies: dict[StreamReader, str] = field(default_factory=dict)
    _closed_body_bytes: Counter[str] = field(default_factory=Counter)

    @property
    def byte_count(self) -> int:
        return self.received_bytes + self.sent_bytes

    @contextlib.contextmanager
    def track_body(self, sender_name: str, body: StreamReader) -> Iterator[None]:
        self._open_bodies[body] = sender_name
        try:
            yield
        finally:
            self._closed_body_bytes[self._open_bodies.pop(body)] += body.total_bytes

    def count_body_bytes(self) -> Counter[str]:
        """Return the bytes of all tracked request bodies that have arrived so far, by sender."""
        counts = self._closed_body_bytes.copy()
        for body, sender_name in self._open_bodies.items():
            counts[sender_name] += body.total_bytes
        return counts


server_traffic = TrafficCounter()
client_traffic = TrafficCounter()
"""It counts no sent bytes, because a client sees only when they enter a buffer."""
