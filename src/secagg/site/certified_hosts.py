"""A site contacts an announced node only on the host for which the authority certified it."""

import contextlib
import functools
import ipaddress
import logging

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm

from secagg.configuration import ClientDirectory
from secagg.identity.certificates import load_certificate, parse_subject
from secagg.logs import warn_once
from secagg.protocol.messages import Endpoint, Endpoints

logger = logging.getLogger(__name__)

_CERTIFICATE_CACHE_SIZE = 64


class EndpointFilter:
    def __init__(self, directory: ClientDirectory) -> None:
        self._node_ca = load_certificate(directory.node_ca_path)
        self._configured_names = {item.name for item in directory.config.endpoints}

    def select_endpoints(self, message: Endpoints) -> list[Endpoint]:
        """A configured name needs no certificate, because `NodeSelector` ignores its address."""
        hosts = {_read_certified_host(self._node_ca, item) for item in message.certificates}
        endpoints = [
            item
            for item in message.endpoints
            if item.name in self._configured_names
            or (item.name, _normalize_host(item.host)) in hosts
        ]
        if len(endpoints) < len(message.endpoints):
            warn_once(logger, "ignoring an announced node whose certificate does not name its host")
        return endpoints


def _normalize_host(host: str) -> str:
    with contextlib.suppress(ValueError):
        return str(ipaddress.ip_address(host))
    return host


@functools.lru_cache(_CERTIFICATE_CACHE_SIZE)
def _read_certified_host(node_ca: x509.Certificate, der: bytes) -> tuple[str, str] | None:
    """Return the node's name and host, or None unless `node_ca` issued the certificate."""
    try:
        certificate = x509.load_der_x509_certificate(der)
        certificate.verify_directly_issued_by(node_ca)
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        # The further names are the loopback hosts, which every node certificate has.
        return parse_subject(certificate.subject)[1], str(names[0].value)
    except (
        ValueError,
        InvalidSignature,
        UnsupportedAlgorithm,
        x509.InvalidVersion,
        x509.ExtensionNotFound,
    ):
        return None
