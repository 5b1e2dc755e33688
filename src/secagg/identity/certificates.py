"""Private keys, certificates and the identity that a certificate names.

The subject of a certificate or of a request holds the role (organizational unit) and the name
(common name).
"""

from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Literal

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import NameOID

from secagg.configuration import NAME_PATTERN, ClientDirectory, CredentialDirectory
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.wire import compute_digest, format_fingerprint

PUBLIC_FILE_MODE = 0o644

Role = Literal["site", "operator", "node"]
PrivateKey = Ed25519PrivateKey | ec.EllipticCurvePrivateKey
PublicKey = Ed25519PublicKey | ec.EllipticCurvePublicKey


@dataclass(frozen=True)
class ClientIdentity:
    role: Literal["site", "operator"]
    name: str
    public_key: bytes

    @property
    def fingerprint(self) -> str:
        key = Ed25519PublicKey.from_public_bytes(self.public_key)
        return format_fingerprint(compute_key_digest(key))


def generate_key(role: Role) -> PrivateKey:
    if role == "node":
        return ec.generate_private_key(ec.SECP256R1())
    return Ed25519PrivateKey.generate()


def encode_private_key(key: PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def load_private_key(path: Path) -> PrivateKey:
    try:
        return decode_private_key(path.read_bytes(), path)
    except OSError as error:
        raise ConfigurationError(f"cannot read private key {path}: {error.strerror}") from None


def decode_private_key(pem: bytes, path: Path) -> PrivateKey:
    """`path` names the key in errors."""
    try:
        key = serialization.load_pem_private_key(pem, password=None)
    except (ValueError, TypeError, UnsupportedAlgorithm):
        raise ConfigurationError(f"{path} is not an unencrypted PEM private key") from None
    if not isinstance(key, PrivateKey):
        raise ConfigurationError(f"{path} is neither an Ed25519 nor an elliptic curve key")
    return key


def require_signing_key(key: PrivateKey, path: Path) -> Ed25519PrivateKey:
    if not isinstance(key, Ed25519PrivateKey):
        raise ConfigurationError(f"{path} is not an Ed25519 private key")
    return key


def load_identity_key(directory: ClientDirectory) -> Ed25519PrivateKey:
    return require_signing_key(load_private_key(directory.key_path), directory.key_path)


def load_certificate(path: Path) -> x509.Certificate:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except OSError as error:
        raise ConfigurationError(f"cannot read certificate {path}: {error.strerror}") from None
    except ValueError:
        raise ConfigurationError(f"{path} is not a PEM certificate") from None


def get_expiry(directory: CredentialDirectory) -> datetime:
    return load_certificate(directory.certificate_path).not_valid_after_utc


def compute_fingerprint(data: bytes) -> str:
    return format_fingerprint(compute_digest(data))


def compute_key_digest(key: CertificatePublicKeyTypes) -> bytes:
    encoding = (serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)
    return compute_digest(key.public_bytes(*encoding))


def create_subject(role: Role, name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )


def parse_subject(subject: x509.Name) -> tuple[Role, str]:
    """Inverse of `create_subject`. Raises ValueError for any other subject."""
    roles: tuple[Role, ...] = ("site", "operator", "node")
    for attribute in subject.get_attributes_for_oid(NameOID.COMMON_NAME):
        name = str(attribute.value)
        for role in roles:
            if NAME_PATTERN.fullmatch(name) and subject == create_subject(role, name):
                return role, name
    raise ValueError(f"subject {subject.rfc4514_string()!r} does not name a role and a valid name")


def read_client_identity(der: bytes) -> ClientIdentity:
    """Parse a certificate that the TLS handshake has already verified against the client CA."""
    try:
        certificate = x509.load_der_x509_certificate(der)
        role, name = parse_subject(certificate.subject)
        public_key = certificate.public_key()
    except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise ProtocolError(f"invalid client certificate: {error}") from None
    if role == "node" or not isinstance(public_key, Ed25519PublicKey):
        raise ProtocolError(f"certificate of {name} is not an Ed25519 site or operator certificate")
    return ClientIdentity(role, name, public_key.public_bytes_raw())
