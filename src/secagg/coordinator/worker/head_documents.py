"""The manifest and the evidence of a new head, which a worker sends on its open sessions.

Every site verifies every version. Without these, an idle site would open a connection for it.
"""

import contextlib
from typing import NoReturn

from secagg.concurrency import Notifier, run_until_first_returns
from secagg.coordinator.follower import Follower
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import UnavailableError
from secagg.protocol.messages import HeadDocuments
from secagg.protocol.rounds.state import ClusterState

_MAX_WAIT_SECONDS = 0.02
"""Enough to read the evidence from this node's disk, but not to fetch it from a distant one."""


class HeadDocumentLoader:
    def __init__(self, follower: Follower, blobs: BlobReplicator) -> None:
        self.version = 0
        self.message: HeadDocuments | None = None
        """Of `version`. None if the evidence is unavailable, so that sites request it."""
        self.changed = Notifier()
        self._follower, self._blobs = follower, blobs

    async def run(self) -> NoReturn:
        """The first head is skipped, because no session is older."""
        follower = self._follower
        await follower.changed.wait_until(lambda: follower.state)
        self.version = self._get_head_version()
        while True:
            await self._wait_for_later_head(self.version)
            if (state := follower.state) is not None:
                version = state.head_manifest.version
                self.message = await run_until_first_returns(
                    self._load_documents(state), self._wait_for_later_head(version)
                )
                self.version = version
                self.changed.notify()

    def _get_head_version(self) -> int:
        return self._follower.state.head_manifest.version if self._follower.state else 0

    async def _wait_for_later_head(self, version: int) -> None:
        await self._follower.changed.wait_until(lambda: self._get_head_version() > version)

    async def _load_documents(self, state: ClusterState) -> HeadDocuments | None:
        if (evidence := state.head_manifest.evidence) is not None:
            with contextlib.suppress(UnavailableError, OSError):
                return HeadDocuments(state.head, bytes(await self._blobs.load_blob(evidence)))
        return None

    async def wait_for_version(self, version: int) -> None:
        """A site that needs the new model requests whatever does not precede its status."""
        await self.changed.wait_until(lambda: self.version >= version, _MAX_WAIT_SECONDS)
