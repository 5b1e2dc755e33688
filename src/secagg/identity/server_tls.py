"""The server side of mutual TLS 1.3 on a node's HTTP ports, for `transport.tls_server`."""

from pathlib import Path

from OpenSSL import SSL, crypto

from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.identity.certificate_watcher import CertificateWatcher
from secagg.identity.revocations import load_revocations

_MODE_ENABLE_PARTIAL_WRITE = 1
_CIPHER_SUITES = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"


class ServerCredentials:
    """Admits only clients of the CA at `ca_path`. New connections use a renewed certificate."""

    def __init__(self, directory: NodeDirectory, ca_path: Path) -> None:
        self._directory, self._ca_path = directory, ca_path
        self.revocations = load_revocations(directory)
        self._watcher = CertificateWatcher(directory)
        self._load_context()

    def get_context(self) -> SSL.Context:
        self._watcher.reload_if_changed(self._load_context)
        return self._context

    def _load_context(self) -> None:
        self._context = self._create_context()

    def _create_context(self) -> SSL.Context:
        context = SSL.Context(SSL.TLS_SERVER_METHOD)
        context.set_min_proto_version(SSL.TLS1_3_VERSION)
        context.set_tls13_ciphersuites(_CIPHER_SUITES)
        context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
        # Without tickets and a cache, no session is resumed, so every client is verified anew.
        context.set_options(SSL.OP_NO_TICKET | SSL.OP_CIPHER_SERVER_PREFERENCE)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
        context.set_session_id(b"secagg")
        context.set_mode(SSL.MODE_RELEASE_BUFFERS)
        context.clear_mode(_MODE_ENABLE_PARTIAL_WRITE)  # One call then sends many records.
        directory = self._directory
        try:
            context.use_certificate_file(str(directory.certificate_path))
            context.use_privatekey_file(str(directory.key_path))
            context.check_privatekey()
            context.load_verify_locations(str(self._ca_path))
        except SSL.Error as error:
            raise ConfigurationError(
                f"cannot load {directory.certificate_path}, {directory.key_path} and "
                f"{self._ca_path}: {error}"
            ) from None
        if (store := context.get_cert_store()) is not None:
            store.set_flags(crypto.X509StoreFlags.X509_STRICT)
        return context
