"""The bytes that the TLS servers and the HTTP clients of this process have moved."""

from dataclasses import dataclass


@dataclass
class TrafficCounter:
    received_bytes: int = 0
    sent_bytes: int = 0

    @property
    def byte_count(self) -> int:
        return self.received_bytes + self.sent_bytes


server_traffic = TrafficCounter()
client_traffic = TrafficCounter()
"""Its `sent_bytes` counts only the bodies that are sent in chunks."""
