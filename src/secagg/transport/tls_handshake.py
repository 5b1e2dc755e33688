"""A server's TLS 1.3 handshake in OpenSSL, and the handover of its keys to `tls_records`."""

import contextlib
import socket

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL, crypto

from secagg.transport.tls_records import (
    CIPHER_SUITES,
    HEADER,
    RecordBuffers,
    RecordLayer,
    TrafficKey,
)

_MAX_READ_COUNT = 64
"""Of one call, so that a client that never stops sending delays no other."""
_MAX_TICKET_COUNT = 16
_OUTPUT_CHUNK_BYTES = 2**16


class ServerHandshake:
    """`context` is one of `ServerCredentials`, whose connections keep their traffic secrets."""

    def __init__(self, context: SSL.Context) -> None:
        self._tls = SSL.Connection(context)
        self._tls.set_accept_state()
        self._header = b""
        self._missing_size = HEADER.size
        """Of the current record's header, or of its body once the header is complete."""

    def read_messages(self, sock: socket.socket) -> bool:
        """Return whether the handshake is complete. Raise OSError or SSL.Error if it has failed.

        No read crosses the end of a record, so the client's first request stays in the socket.
        """
        for _ in range(_MAX_READ_COUNT):
            try:
                data = sock.recv(self._missing_size)
            except BlockingIOError:
                break
            if not data:
                raise ConnectionResetError("the client closed the connection")
            self._tls.bio_write(data)
            self._missing_size -= len(data)
            if len(self._header) < HEADER.size:
                self._header += data
                if not self._missing_size:
                    self._missing_size = HEADER.unpack(self._header)[-1]
            if not self._missing_size:
                self._header, self._missing_size = b"", HEADER.size
                if self._process_input():
                    return True
        # OpenSSL refuses the header of another protocol without waiting for its supposed body.
        return bool(self._header) and self._process_input()

    def _process_input(self) -> bool:
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            return False
        except SSL.Error:
            Binding.lib.ERR_clear_error()  # All connections of a thread share the error queue.
            raise
        return True

    def take_output(self) -> bytes:
        """Return the bytes to send, which after a failure are the alert."""
        output = b""
        with contextlib.suppress(SSL.Error):
            while True:
                output += self._tls.bio_read(_OUTPUT_CHUNK_BYTES)
        return output

    def get_peer_certificate(self) -> bytes | None:
        """Return it in DER."""
        if (certificate := self._tls.get_peer_certificate()) is None:
            return None
        return crypto.dump_certificate(crypto.FILETYPE_ASN1, certificate)

    def create_record_layer(self, buffers: RecordBuffers) -> RecordLayer:
        """Call this once, after the last `take_output`. It ends the use of this object.

        OpenSSL may have sent session tickets with the write key, and does not tell how many. So it
        encrypts one more record, which never leaves this process. The nonce that decrypts that
        record is the first one that no sent record has used.
        """
        suite = CIPHER_SUITES[self._tls.get_cipher_name() or ""]
        secrets = self._tls.get_app_data()
        read_key = TrafficKey(suite, secrets["CLIENT_TRAFFIC_SECRET_0"])
        write_key = TrafficKey(suite, secrets["SERVER_TRAFFIC_SECRET_0"])
        self._tls.send(b"\0")
        record = self.take_output()
        header, ciphertext = record[: HEADER.size], record[HEADER.size :]
        while write_key.sequence_number <= _MAX_TICKET_COUNT:
            with contextlib.suppress(InvalidTag):
                write_key.cipher.decrypt(write_key.take_nonce(), ciphertext, header)
                write_key.sequence_number -= 1
                return RecordLayer(read_key, write_key, buffers)
        raise SSL.Error("the derived write key does not decrypt OpenSSL's records")
