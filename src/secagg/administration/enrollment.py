"""The steps of enrollment that run on a site's or a node's own machine. Its key never leaves it."""

from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from secagg.administration.authority import PUBLIC_FILE_MODE
from secagg.administration.directories import create_directory_atomically
from secagg.administration.roster import validate_site_id
from secagg.configuration import (
    ClientConfig,
    ClientDirectory,
    Config,
    CredentialDirectory,
    NodeDirectory,
    encode_config,
    read_config,
)
from secagg.errors import ConfigurationError
from secagg.identity.certificates import (
    Role,
    encode_certificate,
    encode_private_key,
    generate_key,
    load_certificate,
    load_private_key,
)
from secagg.identity.issuance import encode_request
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import compute_digest, encode
from secagg.storage.files import write_durably


class Invitation(Config, frozen=True, kw_only=True):
    """The public facts that a site needs to join. The file is the same for every site."""

    endpoints: tuple[Endpoint, ...]
    node_ca: str

    @property
    def fingerprint(self) -> str:
        return compute_digest(encode(self))[:16].hex(" ", 2)


def encode_invitation(config: ClientConfig, node_ca_pem: bytes) -> bytes:
    invitation = Invitation(
        federation_id=config.federation_id,
        authority_key=config.authority_key,
        endpoints=config.endpoints,
        node_ca=node_ca_pem.decode(),
    )
    return encode_config(invitation)


def create_site_request(path: Path, invitation_path: Path, site_id: str) -> bytes:
    """Create a site directory with a new key. A repeated call reuses the key."""
    validate_site_id(site_id)
    invitation = read_config(invitation_path, Invitation)
    config = ClientConfig(
        federation_id=invitation.federation_id,
        authority_key=invitation.authority_key,
        name=site_id,
        endpoints=invitation.endpoints,
    )
    directory = ClientDirectory(path)
    if not (directory.config_path.exists() and directory.config == config):
        with create_directory_atomically(path) as staging_path:
            staging = ClientDirectory(staging_path)
            write_durably(staging.node_ca_path, invitation.node_ca.encode(), PUBLIC_FILE_MODE)
            write_durably(staging.config_path, encode_config(config), PUBLIC_FILE_MODE)
    return _create_request(directory, "site", site_id)


def create_node_request(directory: NodeDirectory) -> bytes:
    return _create_request(directory, "node", directory.config.name)


def _create_request(directory: CredentialDirectory, role: Role, name: str) -> bytes:
    if not directory.key_path.exists():
        write_durably(directory.key_path, encode_private_key(generate_key(role)))
    return encode_request(role, name, load_private_key(directory.key_path))


def install_certificate(
    directory: ClientDirectory | NodeDirectory, certificate: x509.Certificate
) -> None:
    """Replace the certificate atomically. A running process applies it to new connections."""
    name = directory.config.name
    if certificate.public_key() != load_private_key(directory.key_path).public_key():
        raise ConfigurationError(
            f"the certificate of {certificate.subject.rfc4514_string()} is not for "
            f"{directory.key_path}; install the answer to the request of {name}"
        )
    if isinstance(directory, NodeDirectory):
        try:
            certificate.verify_directly_issued_by(load_certificate(directory.node_ca_path))
        except (ValueError, InvalidSignature):
            raise ConfigurationError(
                f"the certificate was not issued by {directory.node_ca_path}; "
                "send the request to this federation's authority"
            ) from None
    write_durably(directory.certificate_path, encode_certificate(certificate), PUBLIC_FILE_MODE)
