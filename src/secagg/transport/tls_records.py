"""Decrypts many TLS records into one buffer.

pyOpenSSL's `recv` and `recv_into` allocate and copy once for each 16 KiB record, which costs as
much as the decryption. This loop calls the same `SSL_read` binding with the final address.
"""

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

RECORD_BYTES = 2**14
MAX_RECORD_WIRE_BYTES = 5 + RECORD_BYTES + 256
"""The header and the largest ciphertext of TLS 1.3 (RFC 8446, section 5.2)."""

_allocate = Binding.ffi.new_allocator(should_clear_after_alloc=False)


def allocate_buffer(size: int) -> memoryview:
    """The bytes are uninitialized."""
    return memoryview(Binding.ffi.buffer(_allocate("char[]", size)))


def decrypt_records(
    connection: SSL.Connection, buffer: memoryview, min_size: int
) -> tuple[int, SSL.Error | None]:
    """Read until `buffer` holds `min_size` bytes, the socket is empty or the connection fails.

    Return the byte count and the failure. OpenSSL keeps the rest of a record that does not fit.
    """
    read, handle, capacity, size = Binding.lib.SSL_read, connection._ssl, len(buffer), 0
    with Binding.ffi.from_buffer(buffer, require_writable=True) as address:
        while size < min_size:
            if (result := read(handle, address + size, capacity - size)) <= 0:
                return size, _get_failure(connection, result)
            size += result
    return size, None


def _get_failure(connection: SSL.Connection, result: int) -> SSL.Error | None:
    if Binding.lib.SSL_get_error(connection._ssl, result) == Binding.lib.SSL_ERROR_WANT_READ:
        return None  # Every read ends with this, and an exception would cost more than the read.
    try:
        connection._raise_ssl_error(connection._ssl, result)
    except (SSL.WantReadError, SSL.WantWriteError):
        pass
    except SSL.Error as error:
        return error
    return None
