"""Certificate authorities and certificate signing requests.

Python 3.13 verifies with X509_V_FLAG_X509_STRICT, which requires key identifiers, critical basic
constraints and a key usage extension on the CA.
"""

import ipaddress
import secrets
import time
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import cached_property
from typing import Self

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from secagg.errors import ConfigurationError
from secagg.identity.certificates import (
    PrivateKey,
    PublicKey,
    Role,
    compute_key_digest,
    create_subject,
    parse_subject,
)
from secagg.protocol.wire import format_fingerprint

BACKDATING = timedelta(hours=25)
"""A certificate is valid from this long before it was issued, to tolerate a day of clock skew."""
CERTIFICATE_LIFETIME = timedelta(days=730)
CA_LIFETIME = timedelta(days=7300)
LOOPBACK_HOSTS = ("localhost", "127.0.0.1", "::1")
_SITE_PORT_PREFIX = "urn:secagg:site-port:"
"""Of the alternative name that states the port on which sites reach a node."""
_KEY_TIME_PREFIX = "urn:secagg:key-time-ns:"
"""Of the alternative name that states `CertificateRequest.key_time_ns`."""
_SITE_REQUEST_MARKER = "urn:secagg:request-format:3"
"""An alternative name of each site's request since release 0.3.0."""
_SERIAL_PART_BITS = 64
"""A serial number is the time of issue in Unix nanoseconds, followed by this many random bits."""


def is_legacy_certificate(certificate: x509.Certificate) -> bool:
    """Releases 0.1.0 and 0.2.0 use 159 random bits as serial number."""
    return certificate.serial_number.bit_length() > 2 * _SERIAL_PART_BITS


def get_issue_time_ns(certificate: x509.Certificate) -> int:
    if is_legacy_certificate(certificate):  # Every release has the same `BACKDATING`.
        return int((certificate.not_valid_before_utc + BACKDATING).timestamp()) * 10**9
    return certificate.serial_number >> _SERIAL_PART_BITS


def _create_serial_number(min_issue_time_ns: int) -> int:
    time_ns = max(time.time_ns(), min_issue_time_ns)
    return time_ns << _SERIAL_PART_BITS | secrets.randbits(_SERIAL_PART_BITS)


@dataclass(frozen=True)
class CertificateRequest:
    role: Role
    name: str
    public_key: PublicKey
    key_time_ns: int = 0
    """A revocation of the name with a greater `issued_before_ns` may cover this key."""
    is_legacy: bool = False
    """Whether this is a site's request file from before release 0.3.0."""

    @property
    def fingerprint(self) -> str:
        return format_fingerprint(compute_key_digest(self.public_key))


@dataclass(frozen=True)
class CertificateAuthority:
    key: PrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls, common_name: str) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])
        builder = _create_builder(subject, subject, key.public_key(), CA_LIFETIME, is_ca=True)
        builder = builder.serial_number(x509.random_serial_number())
        return cls(key, builder.sign(key, hashes.SHA256()))

    @cached_property
    def _key_identifier(self) -> x509.AuthorityKeyIdentifier:
        return x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())

    def issue_certificate(
        self,
        request: CertificateRequest,
        host: str | None = None,
        lifetime: timedelta = CERTIFICATE_LIFETIME,
        *,
        site_port: int | None = None,
        min_issue_time_ns: int = 0,
    ) -> x509.Certificate:
        """`host` is given for a node, whose certificate serves both ends of a connection.

        `min_issue_time_ns` keeps the certificate outside a revocation from a clock that was ahead.
        """
        builder = _create_builder(
            create_subject(request.role, request.name),
            self.certificate.subject,
            request.public_key,
            lifetime,
            is_ca=False,
        ).add_extension(self._key_identifier, critical=False)
        builder = builder.serial_number(_create_serial_number(min_issue_time_ns))
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if host is not None:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
            names = [_create_general_name(name) for name in dict.fromkeys((host, *LOOPBACK_HOSTS))]
            if site_port is not None:
                names.append(x509.UniformResourceIdentifier(f"{_SITE_PORT_PREFIX}{site_port}"))
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        builder = builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        return builder.sign(self.key, hashes.SHA256())


def read_node_address(certificate: x509.Certificate) -> tuple[str, int | None]:
    """Return the host and the site port. A certificate from before release 0.3.0 has no port."""
    names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    uris = names.get_values_for_type(x509.UniformResourceIdentifier)
    # The further hosts are `LOOPBACK_HOSTS`.
    return str(names[0].value), int(uris[0].removeprefix(_SITE_PORT_PREFIX)) if uris else None


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_builder(
    subject: x509.Name, issuer: x509.Name, key: PublicKey, lifetime: timedelta, *, is_ca: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=not is_ca,
        key_cert_sign=is_ca,
        crl_sign=is_ca,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key)
        .not_valid_before(now - BACKDATING)
        .not_valid_after(now + lifetime)
        .add_extension(x509.BasicConstraints(is_ca, 0 if is_ca else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def encode_request(role: Role, name: str, key: PrivateKey, key_time_ns: int = 0) -> bytes:
    """Return a PEM certificate signing request, which proves possession of `key`."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(create_subject(role, name))
    if key_time_ns or role == "site":
        text = f"{_KEY_TIME_PREFIX}{key_time_ns}" if key_time_ns else _SITE_REQUEST_MARKER
        uri = x509.UniformResourceIdentifier(text)
        builder = builder.add_extension(x509.SubjectAlternativeName([uri]), critical=False)
    algorithm = None if isinstance(key, Ed25519PrivateKey) else hashes.SHA256()
    return builder.sign(key, algorithm).public_bytes(serialization.Encoding.PEM)


def _list_request_uris(request: x509.CertificateSigningRequest) -> list[str]:
    for extension in request.extensions:
        if isinstance(extension.value, x509.SubjectAlternativeName):
            return extension.value.get_values_for_type(x509.UniformResourceIdentifier)
    return []


def _read_key_time_ns(request: x509.CertificateSigningRequest) -> int:
    for uri in _list_request_uris(request):
        if uri.startswith(_KEY_TIME_PREFIX):
            return int(uri.removeprefix(_KEY_TIME_PREFIX))
    return 0


def decode_request(data: bytes) -> CertificateRequest:
    """Verify a request. No extension is copied: the authority alone chooses hosts and usage."""
    try:
        request = x509.load_pem_x509_csr(data)
        role, name = parse_subject(request.subject)
        key = request.public_key()
        if not request.is_signature_valid:
            raise ValueError("the signature does not match the public key")
        key_time_ns = _read_key_time_ns(request) if role == "node" else 0
        is_legacy = role == "site" and _SITE_REQUEST_MARKER not in _list_request_uris(request)
    except (
        ValueError,
        TypeError,
        UnsupportedAlgorithm,
        x509.InvalidVersion,
        x509.DuplicateExtension,
        x509.UnsupportedGeneralNameType,
    ) as error:
        raise ConfigurationError(f"invalid certificate request: {error}") from None
    if role == "node":
        if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
            return CertificateRequest(role, name, key, key_time_ns)
    elif isinstance(key, Ed25519PublicKey):
        return CertificateRequest(role, name, key, is_legacy=is_legacy)
    raise ConfigurationError(
        f"invalid certificate request of {name}: expected a P-256 key for a node "
        "and an Ed25519 key otherwise"
    )
