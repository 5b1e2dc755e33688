"""Hooks through which a simulation or an audit watches a site. The defaults do nothing.

The site awaits the asynchronous hooks, so they can delay it at an exact protocol step.
"""

from dataclasses import dataclass
from pathlib import Path

from secagg.protocol.manifest import Manifest
from secagg.protocol.messages import NodeMessage, SiteMessage


@dataclass
class RequestTiming:
    """Times are of `get_monotonic_time`."""

    node_name: str
    method: str
    path: str
    started_at: float
    answered_at: float | None = None
    """When the headers of a streamed response arrived."""
    is_complete: bool = False


class SiteObserver:
    def on_connected(self, node_name: str) -> None:
        """The control connection was established."""

    def on_received(self, message: NodeMessage) -> None:
        """A control message arrived; it is not validated yet."""

    async def before_send(self, message: SiteMessage) -> None:
        """Called before every control message, repeated answers included."""

    def on_sent(self, message: SiteMessage) -> None:
        """The control message was written to the socket."""

    async def before_upload_chunk(self, run: bytes, offset: int, size: int) -> None:
        """Called before the chunk at `offset` of an upload of `size` bytes."""

    def on_upload_received(self, run: bytes, upload_digest: bytes, node_name: str) -> None:
        """A node acknowledged the upload's last byte."""

    def on_transferred(self, *, downloaded_bytes: int = 0, uploaded_bytes: int = 0) -> None:
        """Payload bytes of any message or transfer."""

    def on_request_ended(self, timing: RequestTiming) -> None:
        """An HTTP request completed, failed or was cancelled."""

    def on_roster_stored(self, path: Path, digest: bytes) -> None:
        """The site wrote a verified roster. It never changes that file, but may replace it."""

    def on_version_verified(self, manifest: Manifest, manifest_digest: bytes) -> None:
        """The site verified a head version and stored it as the highest that it has seen."""
