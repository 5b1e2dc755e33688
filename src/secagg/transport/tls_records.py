"""The records of an established TLS 1.3 connection (RFC 8446, section 5), many for each syscall.

OpenSSL runs the handshake, and then hands over the traffic secrets, as it does for kernel TLS. Its
own record loop costs one or two system calls, an allocation and a copy for each 16 KiB, which is
several times the cipher's time. All ciphers and the key derivation are those of `cryptography`.
journal/record-layer.md has the measurements.
"""

import socket
import struct
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.ciphers.aead import AESGCM, ChaCha20Poly1305
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand

RECORD_BYTES = 2**14
HEADER = struct.Struct("!BHH")
"""The outer content type, the legacy version and the size of the ciphertext."""
MAX_RECORD_WIRE_BYTES = HEADER.size + RECORD_BYTES + 256
MAX_RECORDS_PER_KEY = 2**24
"""AES-GCM is safe for 2^24.5 full records (RFC 8446, section 5.5)."""
_BATCH_BYTES = 16 * RECORD_BYTES
"""Of one system call. The plaintext and the ciphertext then stay in the processor's cache."""
_TAG_BYTES = 16
_NONCE_BYTES = 12
_LEGACY_VERSION = 0x0303
_ALERT, _HANDSHAKE, _APPLICATION_DATA = 21, 22, 23
_CLOSE_NOTIFY = b"\x01\x00"
_KEY_UPDATE = b"\x18\x00\x00\x01\x00"
_KEY_UPDATE_WITH_REQUEST = b"\x18\x00\x00\x01\x01"
_FULL_HEADER = HEADER.pack(_APPLICATION_DATA, _LEGACY_VERSION, RECORD_BYTES + 1 + _TAG_BYTES)
_FULL_WIRE_BYTES = HEADER.size + RECORD_BYTES + 1 + _TAG_BYTES

_Cipher = AESGCM | ChaCha20Poly1305
_CipherOperation = Callable[[bytes, memoryview, bytes | memoryview, memoryview], object]
"""Takes the nonce, the input, the associated data and the output."""


class CipherSuite(NamedTuple):
    cipher_type: type[_Cipher]
    key_size: int
    hash_algorithm: hashes.HashAlgorithm


CIPHER_SUITES = {
    "TLS_AES_128_GCM_SHA256": CipherSuite(AESGCM, 16, hashes.SHA256()),
    "TLS_AES_256_GCM_SHA384": CipherSuite(AESGCM, 32, hashes.SHA384()),
    "TLS_CHACHA20_POLY1305_SHA256": CipherSuite(ChaCha20Poly1305, 32, hashes.SHA256()),
}


class RecordError(ConnectionResetError):
    """The peer has sent an alert or an invalid record. The connection must end."""


def allocate_buffer(size: int) -> memoryview:
    """The bytes are uninitialized."""
    return np.empty(size, np.uint8).data


def _get_cipher_operation(cipher: _Cipher, name: str) -> _CipherOperation:
    """Before release 47, `cryptography` cannot write into a given buffer."""

    def copy_result(
        nonce: bytes, data: memoryview, header: bytes | memoryview, output: memoryview
    ) -> None:
        output[:] = getattr(cipher, name)(nonce, data, header)

    return getattr(cipher, f"{name}_into", copy_result)


class TrafficKey:
    """The key, the IV and the sequence number of one direction (RFC 8446, sections 5.3 and 7.3)."""

    def __init__(self, suite: CipherSuite, secret: bytes) -> None:
        self._suite, self._secret = suite, secret
        self.cipher = suite.cipher_type(self._expand_label(b"key", suite.key_size))
        self.encrypt_into = _get_cipher_operation(self.cipher, "encrypt")
        self.decrypt_into = _get_cipher_operation(self.cipher, "decrypt")
        self._iv = int.from_bytes(self._expand_label(b"iv", _NONCE_BYTES))
        self.sequence_number = 0

    def _expand_label(self, label: bytes, size: int) -> bytes:
        label = b"tls13 " + label
        info = size.to_bytes(2) + bytes([len(label)]) + label + b"\0"
        return HKDFExpand(self._suite.hash_algorithm, size, info).derive(self._secret)

    def take_nonce(self) -> bytes:
        """Every encryption and decryption calls this, so that no nonce is used twice."""
        self.sequence_number += 1
        return (self._iv ^ (self.sequence_number - 1)).to_bytes(_NONCE_BYTES)

    def derive_successor(self) -> "TrafficKey":
        return TrafficKey(self._suite, self._expand_label(b"traffic upd", len(self._secret)))


class RecordBuffers:
    """Scratch space that all connections of one thread share. No call leaves anything in it."""

    def __init__(self) -> None:
        self.ciphertext = allocate_buffer(_BATCH_BYTES)
        row_count = _BATCH_BYTES // RECORD_BYTES
        self.plaintexts = np.full((row_count, RECORD_BYTES + 1), _APPLICATION_DATA, np.uint8)
        """Each row is the content of a full record, and its inner content type."""
        self.plaintext_rows = [row.data for row in self.plaintexts]


class RecordLayer:
    def __init__(self, read_key: TrafficKey, write_key: TrafficKey, buffers: RecordBuffers) -> None:
        self._read_key, self._write_key, self._buffers = read_key, write_key, buffers
        self.incomplete_record = b""
        """The only bytes that have left the socket and are not yet returned."""
        self._is_update_requested = False

    def receive_records(
        self, sock: socket.socket, output: memoryview
    ) -> tuple[int, OSError | EOFError | None, bool]:
        """Decrypt into `output` until `sock` is empty, or as many bytes as `output` have been read.

        Return the size of the authenticated plaintext, the failure or the end of the connection,
        and whether `sock` is empty. `output` must be larger than `MAX_RECORD_WIRE_BYTES`.
        """
        ciphertext, size = self._buffers.ciphertext, 0
        remaining_size = len(output) - len(self.incomplete_record)
        while remaining_size:
            start = len(self.incomplete_record)
            try:
                byte_count = sock.recv_into(ciphertext[start : start + remaining_size])
            except BlockingIOError:
                return size, None, True
            except OSError as error:
                return size, ConnectionResetError(str(error)), True
            if not byte_count:
                return size, EOFError(), True
            remaining_size -= byte_count
            ciphertext[:start] = self.incomplete_record
            size, failure = self._decrypt_records(ciphertext[: start + byte_count], output, size)
            if failure is not None:
                return size, failure, True
        return size, None, False

    def _decrypt_records(
        self, data: memoryview, output: memoryview, size: int
    ) -> tuple[int, RecordError | EOFError | None]:
        """Append to the `size` bytes of `output`. Return the new size, and any failure."""
        offset, data_size = 0, len(data)
        while (start := offset + HEADER.size) <= data_size:
            outer_type, _, length = HEADER.unpack_from(data, offset)
            if outer_type != _APPLICATION_DATA or not 0 < length - _TAG_BYTES <= RECORD_BYTES + 1:
                return size, RecordError(f"invalid TLS record: type={outer_type}, length={length}")
            if (stop := start + length) > data_size:
                break
            key, plaintext = self._read_key, output[size : size + length - _TAG_BYTES]
            try:
                key.decrypt_into(key.take_nonce(), data[start:stop], data[offset:start], plaintext)
            except InvalidTag:
                return size, RecordError("a TLS record does not match its tag")
            offset = stop
            if plaintext[-1] == _APPLICATION_DATA:
                size += len(plaintext) - 1
                continue
            unpadded = bytes(plaintext).rstrip(b"\0")
            content, inner_type = unpadded[:-1], int.from_bytes(unpadded[-1:])
            if inner_type == _APPLICATION_DATA:
                size += len(content)
            elif failure := self._apply_control_message(inner_type, content):
                return size, failure
        self.incomplete_record = bytes(data[offset:])
        return size, None

    def _apply_control_message(
        self, inner_type: int, content: bytes
    ) -> RecordError | EOFError | None:
        """A server requests no later authentication, so a client may only update keys or close."""
        if inner_type == _HANDSHAKE and content in (_KEY_UPDATE, _KEY_UPDATE_WITH_REQUEST):
            self._read_key = self._read_key.derive_successor()
            self._is_update_requested |= content == _KEY_UPDATE_WITH_REQUEST
            return None
        if inner_type == _ALERT and len(content) == len(_CLOSE_NOTIFY):
            is_close = content[1] == _CLOSE_NOTIFY[1]
            return EOFError() if is_close else RecordError(f"the peer sent TLS alert {content[1]}")
        return RecordError(f"unexpected TLS message: content_type={inner_type}")

    def encrypt_prefix(self, data: memoryview) -> tuple[bytes | memoryview, int]:
        """Return the next records, and how many bytes of `data` they hold, which may be 0.

        The caller must send all results in order, or end the connection.
        """
        key = self._write_key
        if self._is_update_requested or key.sequence_number >= MAX_RECORDS_PER_KEY:
            record = self._encrypt_record(_KEY_UPDATE, _HANDSHAKE)
            self._write_key, self._is_update_requested = key.derive_successor(), False
            return record, 0
        if len(data) < RECORD_BYTES:
            return self._encrypt_record(bytes(data), _APPLICATION_DATA), len(data)
        count = min(len(data), _BATCH_BYTES) // RECORD_BYTES
        contents = np.frombuffer(data, np.uint8, count * RECORD_BYTES).reshape(count, -1)
        self._buffers.plaintexts[:count, :-1] = contents
        records = allocate_buffer(count * _FULL_WIRE_BYTES)
        offset = 0
        for plaintext in self._buffers.plaintext_rows[:count]:
            start, stop = offset + HEADER.size, offset + _FULL_WIRE_BYTES
            records[offset:start] = _FULL_HEADER
            key.encrypt_into(key.take_nonce(), plaintext, _FULL_HEADER, records[start:stop])
            offset = stop
        return records, count * RECORD_BYTES

    def encrypt_close_notify(self) -> bytes:
        return self._encrypt_record(_CLOSE_NOTIFY, _ALERT)

    def _encrypt_record(self, content: bytes, inner_type: int) -> bytes:
        key = self._write_key
        header = HEADER.pack(_APPLICATION_DATA, _LEGACY_VERSION, len(content) + 1 + _TAG_BYTES)
        return header + key.cipher.encrypt(key.take_nonce(), content + bytes([inner_type]), header)
