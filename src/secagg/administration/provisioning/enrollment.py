"""The files of an enrollment: invitation, request and certificate. None holds a private key."""

from collections.abc import Iterable
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from secagg.administration.directories import FederationDirectory, create_directory_atomically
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
    PUBLIC_FILE_MODE,
    Role,
    compute_fingerprint,
    encode_certificate,
    encode_private_key,
    generate_key,
    load_certificate,
    load_private_key,
    parse_subject,
)
from secagg.identity.issuance import (
    CertificateRequest,
    decode_request,
    encode_request,
    get_issue_time_ns,
)
from secagg.identity.renewal import is_valid_now
from secagg.identity.revocations import load_revocations
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import encode
from secagg.storage.files import write_durably


class Invitation(Config, frozen=True, kw_only=True):
    """The public facts that a site needs to join. The file is the same for every site."""

    endpoints: tuple[Endpoint, ...]
    node_ca: str

    @property
    def fingerprint(self) -> str:
        return compute_fingerprint(encode(self, self.format_version))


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
    if directory.config_path.exists() and directory.config != config:
        owner = directory.config.name
        conflict = f"site_id={owner!r}" if owner != site_id else "another invitation"
        raise ConfigurationError(f"{path} was created for {conflict}; choose a new directory")
    if not directory.config_path.exists():
        with create_directory_atomically(path) as staging_path:
            staging = ClientDirectory(staging_path)
            write_durably(staging.node_ca_path, invitation.node_ca.encode(), PUBLIC_FILE_MODE)
            write_durably(staging.config_path, encode_config(config), PUBLIC_FILE_MODE)
    return _create_request(directory, "site", site_id)


def create_node_request(directory: NodeDirectory) -> bytes:
    return _create_request(directory, "node", directory.config.name, _get_key_time_ns(directory))


def _get_key_time_ns(directory: NodeDirectory) -> int:
    """A certified key has its certificate's time, because a node stores its own revocation too."""
    if directory.key_path.exists() and directory.certificate_path.exists():
        try:
            certificate = load_certificate(directory.certificate_path)
        except ConfigurationError:
            return 0  # The authority dates the current key by its own record.
        if _has_key(directory, certificate):
            return get_issue_time_ns(certificate)
    return load_revocations(directory).get_min_issue_time_ns("node", directory.config.name)


def _create_request(
    directory: CredentialDirectory, role: Role, name: str, key_time_ns: int = 0
) -> bytes:
    if not directory.key_path.exists():
        write_durably(directory.key_path, encode_private_key(generate_key(role)))
    return encode_request(role, name, load_private_key(directory.key_path), key_time_ns)


def install_certificate(
    directory: ClientDirectory | NodeDirectory, certificate: x509.Certificate
) -> None:
    """Replace the certificate atomically. A running process applies it to new connections."""
    name = directory.config.name
    if not _has_key(directory, certificate):
        raise ConfigurationError(
            f"the certificate of {certificate.subject.rfc4514_string()} is not for "
            f"{directory.key_path}; install the answer to the request of {name}"
        )
    if certificate.not_valid_after_utc < datetime.now(UTC):
        raise ConfigurationError(
            f"the certificate expired on {certificate.not_valid_after_utc:%Y-%m-%d}; "
            "ask the authority to renew it"
        )
    if not is_valid_now(certificate):
        raise ConfigurationError(
            f"the certificate is not valid before {certificate.not_valid_before_utc:%Y-%m-%d %H:%M}"
            " UTC; correct the clock of this machine, or that of the authority and have it renew"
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


def read_requests(paths: Iterable[Path]) -> list[CertificateRequest]:
    """Read request files, and the `*.csr` files of directories."""
    requests = []
    for path in paths:
        file_paths = sorted(path.glob("*.csr")) if path.is_dir() else [path]
        if not file_paths:
            raise ConfigurationError(f"{path} holds no *.csr file")
        for file_path in file_paths:
            try:
                requests.append(decode_request(file_path.read_bytes()))
            except ConfigurationError as error:
                raise ConfigurationError(f"{file_path}: {error}") from None
    return requests


def deliver_certificate(
    federation: FederationDirectory, certificate: x509.Certificate, output_directory: Path | None
) -> tuple[Path, bool]:
    """Install `certificate` if its key is in `federation` and no `output_directory` is given, and
    else write it to a file for its owner. Return the path and whether it was installed."""
    role, name = parse_subject(certificate.subject)
    directories: dict[Role, ClientDirectory | NodeDirectory] = {
        "site": federation.get_site_directory(name),
        "node": federation.get_node_directory(name),
        "operator": federation.get_operator_directory(name),
    }
    directory = directories[role]
    if (
        output_directory is None
        and directory.config_path.exists()  # A killed command may have written only the key.
        and directory.key_path.exists()
        and _has_key(directory, certificate)
    ):
        install_certificate(directory, certificate)
        return directory.certificate_path, True
    path = (output_directory or federation.path / "certificates") / f"{role}s" / f"{name}.pem"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(encode_certificate(certificate))
    return path, False


def _has_key(directory: CredentialDirectory, certificate: x509.Certificate) -> bool:
    return certificate.public_key() == load_private_key(directory.key_path).public_key()
