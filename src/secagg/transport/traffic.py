"""The bytes that the TLS servers of this process have moved since it started."""

from dataclasses import dataclass


@dataclass
class TrafficCounter:
    received_bytes: int = 0
    sent_bytes: int = 0


server_traffic = TrafficCounter()
