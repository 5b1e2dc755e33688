"""Mutual TLS 1.3 contexts. Each trusts exactly one CA of the federation and no system CA.

Each new connection presents the certificate that the directory holds at that time.
"""

import ssl
from pathlib import Path
from typing import Any, cast

from cryptography import x509

from secagg.configuration import ClientDirectory, CredentialDirectory, NodeDirectory
from secagg.errors import ConfigurationError
from secagg.identity.certificate_watcher import CertificateWatcher
from secagg.identity.certificates import create_subject
from secagg.identity.revocations import RevocationSet, load_revocations

_HOST_MISMATCH_CODES = (62, 64)
"""OpenSSL's X509_V_ERR_HOSTNAME_MISMATCH and X509_V_ERR_IP_ADDRESS_MISMATCH."""


class _NodeMismatchError(ssl.SSLCertVerificationError):
    pass


def is_other_node_error(error: Exception) -> bool:
    """Whether the peer's certificate was refused because it names another node or host."""
    is_host_mismatch = getattr(error, "verify_code", None) in _HOST_MISMATCH_CODES
    return is_host_mismatch or isinstance(error, _NodeMismatchError)


class _RevocableConnection(ssl.SSLObject):
    incoming: ssl.MemoryBIO

    def do_handshake(self) -> None:
        super().do_handshake()
        context = cast(_RevocationContext, self.context)
        certificate = self.getpeercert(binary_form=True) or b""
        if (name := context.node_name) is not None:
            subject = x509.load_der_x509_certificate(certificate).subject
            if subject != create_subject("node", name):
                message = f"the certificate is that of {subject.rfc4514_string()}, expected {name}"
                raise _NodeMismatchError(ssl.SSL_ERROR_SSL, message)
        if refusal := context.revocations.admit_connection(
            self, certificate, _RevocableConnection.end_input
        ):
            raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, refusal)

    def end_input(self) -> None:
        """The event loop closes the connection when the peer next sends anything."""
        self.incoming.write_eof()


class _RevocationContext(ssl.SSLContext):
    """Refuses a revoked key on the event loop's connections. OpenSSL can refuse only serials."""

    sslobject_class = _RevocableConnection
    revocations: RevocationSet
    directory: CredentialDirectory
    watcher: CertificateWatcher
    node_name: str | None = None
    """If set, the peer's certificate must be that of this node."""

    def _reload_certificate(self) -> None:
        # A failed load leaves a context unusable, so a scratch context goes first.
        for context in (ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self):
            _load_credentials(context, self.directory)

    def wrap_bio(self, incoming: ssl.MemoryBIO, *arguments: Any, **options: Any) -> ssl.SSLObject:
        self.watcher.reload_if_changed(self._reload_certificate)
        connection = cast(_RevocableConnection, super().wrap_bio(incoming, *arguments, **options))
        connection.incoming = incoming
        return connection


def create_peer_server_context(directory: NodeDirectory) -> ssl.SSLContext:
    return _create_context(directory, directory.node_ca_path, is_server=True)


def create_site_server_context(directory: NodeDirectory) -> ssl.SSLContext:
    return _create_context(directory, directory.client_ca_path, is_server=True)


def create_peer_client_context(directory: NodeDirectory) -> ssl.SSLContext:
    return _create_context(directory, directory.node_ca_path, is_server=False)


def create_client_context(directory: ClientDirectory) -> ssl.SSLContext:
    return _create_context(directory, directory.node_ca_path, is_server=False)


def create_named_node_context(directory: ClientDirectory, node_name: str) -> ssl.SSLContext:
    """For a load balancer's address, which no certificate names. Only one node is accepted."""
    context = _create_context(directory, directory.node_ca_path, is_server=False)
    context.node_name = node_name
    context.check_hostname = False
    return context


def _create_context(
    directory: ClientDirectory | NodeDirectory, ca_path: Path, *, is_server: bool
) -> _RevocationContext:
    context = _RevocationContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.revocations = load_revocations(directory)
    context.directory, context.watcher = directory, CertificateWatcher(directory)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    if is_server:
        context.num_tickets = 0  # No client resumes sessions.
    try:
        context.load_verify_locations(ca_path)
    except OSError as error:
        raise ConfigurationError(f"cannot load CA {ca_path}: {error.strerror}") from None
    _load_credentials(context, directory)
    return context


def _load_credentials(context: ssl.SSLContext, directory: CredentialDirectory) -> None:
    if not directory.certificate_path.exists():
        command = "coordinator" if isinstance(directory, NodeDirectory) else "site"
        raise ConfigurationError(
            f"{directory.certificate_path} does not exist; complete the enrollment with "
            f"`secagg {command} request` and `secagg {command} install`"
        )
    try:
        context.load_cert_chain(directory.certificate_path, directory.key_path, password="")
    except OSError as error:
        raise ConfigurationError(
            f"cannot load {directory.certificate_path} with {directory.key_path}: {error.strerror}"
        ) from None
