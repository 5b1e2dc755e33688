"""A site contacts an announced node only at the address for which the authority certified it."""

import contextlib
import functools
import ipaddress
import logging

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from secagg.configuration import ClientDirectory
from secagg.identity.certificates import load_certificate, parse_subject
from secagg.identity.issuance import read_node_address
from secagg.logs import warn_once
from secagg.protocol.messages import Endpoint, Endpoints

logger = logging.getLogger(__name__)

_CERTIFICATE_CACHE_SIZE = 64


class EndpointFilter:
    def __init__(self, directory: ClientDirectory) -> None:
        self._node_ca = load_certificate(directory.node_ca_path)
        self._configured_names = {item.name for item in directory.config.endpoints}
        addresses = {(item.host, item.port) for item in directory.config.endpoints}
        is_shared = len(addresses) == 1 and len(self._configured_names) > 1
        self._load_balancer = addresses.pop() if is_shared else None
        """The only configured address. It may be the site's only route, so all nodes get it."""

    def select_endpoints(self, message: Endpoints) -> list[Endpoint]:
        """A configured name needs no certificate, because `NodeSelector` ignores its address."""
        addresses = {_read_certified_address(self._node_ca, item) for item in message.certificates}
        endpoints = [
            item
            for item in message.endpoints
            if item.name in self._configured_names
            or any(
                (item.name, _normalize_host(item.host), port) in addresses
                for port in (item.port, None)
            )
        ]
        if len(endpoints) < len(message.endpoints):
            warn_once(logger, "ignoring an announced node whose certificate has another address")
        if self._load_balancer is not None:
            return [Endpoint(item.name, *self._load_balancer) for item in endpoints]
        return endpoints


def _normalize_host(host: str) -> str:
    with contextlib.suppress(ValueError):
        return str(ipaddress.ip_address(host))
    return host


@functools.lru_cache(_CERTIFICATE_CACHE_SIZE)
def _read_certified_address(
    node_ca: x509.Certificate, der: bytes
) -> tuple[str, str, int | None] | None:
    """Return the node's name, host and port, or None unless `node_ca` issued the certificate."""
    try:
        certificate = x509.load_der_x509_certificate(der)
        certificate.verify_directly_issued_by(node_ca)
        return parse_subject(certificate.subject)[1], *read_node_address(certificate)
    except (
        ValueError,
        InvalidSignature,
        UnsupportedAlgorithm,
        x509.InvalidVersion,
        x509.ExtensionNotFound,
    ):
        return None
