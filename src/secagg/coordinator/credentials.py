"""Applies the replicated revocations and renewals to this node, and holds them for its clients."""

import asyncio
import contextlib
from typing import NoReturn

from cryptography.hazmat.primitives.serialization import Encoding

from secagg.concurrency import repeat_forever, run_until_first_raises, wait_for_event
from secagg.configuration import NodeDirectory
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.coordinator.replication import BlobReplicator
from secagg.errors import ConfigurationError
from secagg.identity.certificates import get_expiry
from secagg.identity.issuance import get_issue_time_ns
from secagg.identity.renewal import apply_credentials, verify_renewal
from secagg.identity.revocations import load_revocations
from secagg.protocol.credentials import Renewals, format_holder, verify_renewals
from secagg.protocol.messages import Credentials
from secagg.protocol.wire import BlobRef

_RETRY_SECONDS = 1.0
_EXPIRY_POLL_SECONDS = 10.0


class CredentialCache:
    def __init__(
        self,
        directory: NodeDirectory,
        links: ReplicaLinks,
        blobs: BlobReplicator,
        *,
        is_worker: bool,
    ) -> None:
        self._directory, self._links, self._blobs = directory, links, blobs
        self._is_worker = is_worker
        self.revocations = load_revocations(directory)
        self._renewals: Renewals = {}
        self._loaded_blob: BlobRef | None = None
        self._load_count = 0
        self._has_new_renewals = asyncio.Event()

    @property
    def revision(self) -> int:
        """It rises whenever the result of `create_message` may have changed."""
        return len(self.revocations.entries) + self._load_count

    def create_message(self, role: str, name: str) -> Credentials:
        """A client connects only to nodes, so it needs no other revocations."""
        entries = self.revocations.entries
        return Credentials(
            tuple(signed for signed, entry in entries.items() if entry.role == "node"),
            self._renewals.get(format_holder(role, name)),
        )

    def find_node_certificate(self, name: str) -> bytes | None:
        """Return the latest certificate that the authority has sent for `name`, as DER."""
        prefix = f"{format_holder('node', name)}/"
        certificates = [
            verify_renewal(self._directory.config.authority_key, signed_renewal)
            for key, signed_renewal in self._renewals.items()
            if key.startswith(prefix)
        ]
        latest = max(certificates, key=get_issue_time_ns, default=None)
        return latest.public_bytes(Encoding.DER) if latest else None

    async def run(self) -> NoReturn:
        await run_until_first_raises(
            self._apply_revocations_forever(),
            repeat_forever(self._load_renewals, _RETRY_SECONDS),
            *([] if self._is_worker else [self._renew_own_certificate_forever()]),
        )

    async def _renew_own_certificate_forever(self) -> NoReturn:
        """A renewal may not be valid yet, and its write may fail, so the installation repeats."""
        holder = format_holder("node", self._directory.config.name)
        while True:
            self._has_new_renewals.clear()
            if renewal := self._renewals.get(holder):
                await apply_credentials(self._directory, Credentials((), renewal))
            with contextlib.suppress(ConfigurationError):  # `CertificateWatcher` logs it.
                expires_at = get_expiry(self._directory).timestamp()
                self._links.health.set_measurements(certificate_expires_at=expires_at)
            await wait_for_event(self._has_new_renewals, _EXPIRY_POLL_SECONDS)

    async def _apply_revocations_forever(self) -> NoReturn:
        links = self._links
        while True:
            state, view, revocations = links.federation, links.view, self.revocations
            await revocations.add_entries(state.signed_revocations if state else ())
            await revocations.add_site_keys(view.roster.revoked_keys if view else frozenset())
            if revocations.unstored_entries or revocations.unstored_site_keys:
                await asyncio.sleep(_RETRY_SECONDS)
            elif links.federation is state and links.view is view:
                await links.changed.wait()

    def _get_pending_blob(self) -> BlobRef | None:
        state = self._links.federation
        return state.renewals if state and state.renewals != self._loaded_blob else None

    async def _load_renewals(self) -> None:
        await self._links.changed.wait_until(self._get_pending_blob)
        if (blob := self._get_pending_blob()) is None:
            return
        signed_renewals = bytes(await self._blobs.load_blob(blob))
        self._renewals = verify_renewals(self._directory.config.authority_key, signed_renewals)
        self._loaded_blob = blob
        self._load_count += 1
        self._has_new_renewals.set()
