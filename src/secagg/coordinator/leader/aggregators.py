"""The aggregators that the cluster expects: each that has ever linked, until its key is revoked."""

import logging
from typing import NoReturn

from secagg.concurrency import repeat_forever
from secagg.coordinator.leader.links import LinkHub
from secagg.coordinator.ledger.writer import LedgerWriter
from secagg.coordinator.services import ProcessServices
from secagg.protocol.wire import decode, encode

logger = logging.getLogger(__name__)

_KEY_PREFIX = "secagg/aggregators/"
_MAX_AGGREGATOR_COUNT = 10_000
_INTERVAL_SECONDS = 0.5


def create_aggregator_record(name: str, certificate: bytes) -> dict[str, bytes]:
    """With an empty `certificate`, `name` is expected once the authority has sent one."""
    return {_KEY_PREFIX + name: encode((name, certificate))}


class AggregatorRegistry:
    """Only the leader runs it."""

    def __init__(self, services: ProcessServices, hub: LinkHub) -> None:
        self._services, self._hub = services, hub
        self._certificates: dict[str, bytes] = {}
        """A certificate of each aggregator's latest key, by name."""
        self._pending_names: set[str] = set()
        """Restored without a certificate. An authority that lacks one could never revoke it."""

    def list_names(self) -> set[str]:
        return {name for name, item in self._certificates.items() if not self._is_revoked(item)}

    def _is_revoked(self, certificate: bytes) -> bool:
        return self._services.credentials.revocations.describe_refusal(certificate) is not None

    async def load_records(self, writer: LedgerWriter) -> None:
        """Skip lost records. Each is written again when its aggregator links."""
        records = await writer.ledger.list_records(
            _KEY_PREFIX, _KEY_PREFIX + "\x7f", _MAX_AGGREGATOR_COUNT, lost_keys=[]
        )
        certificates = dict(decode(value, tuple[str, bytes]) for _, value in records)
        self._certificates = {name: item for name, item in certificates.items() if item}
        self._pending_names = certificates.keys() - self._certificates.keys()

    async def run(self, writer: LedgerWriter) -> NoReturn:
        await repeat_forever(lambda: self._register_linked_nodes(writer), _INTERVAL_SECONDS)

    async def _register_linked_nodes(self, writer: LedgerWriter) -> None:
        known_names = self.list_names() | {item.name for item in self._services.config.replicas}
        sent_certificates = {
            name: item
            for name in self._pending_names - self._certificates.keys()
            if (item := self._services.credentials.find_node_certificate(name))
        }
        for name, certificate in (sent_certificates | self._hub.certificates).items():
            if name not in known_names and not self._is_revoked(certificate):
                await writer.commit_entry(None, create_aggregator_record(name, certificate))
                self._certificates[name] = certificate
                logger.info("registered %s", name)
