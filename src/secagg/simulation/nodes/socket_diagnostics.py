"""Queries about IPv4 TCP sockets; see sock_diag(7). /proc/net/tcp is far slower."""

import socket
import struct
from collections.abc import Collection, Iterator

_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST, _NLM_F_DUMP = 1, 0x300
_INET_DIAG_REQ_BYTECODE, _INET_DIAG_INFO = 1, 2
_INET_DIAG_BC_JMP, _INET_DIAG_BC_S_EQ = 1, 11
_HEADER = struct.Struct("=IHHII")
_ATTRIBUTE = struct.Struct("=HH")
_OPERATION = struct.Struct("=BBH")
_REMOTE_PORT = slice(6, 8)
_COOKIE = slice(44, 52)
_INODE_OFFSET, _ATTRIBUTES_OFFSET = 68, 72
_ALL_BITS = 0xFFFFFFFF
_TCP_TIME_WAIT, _TCP_LISTEN = 6, 10

Address = tuple[str, int]


def find_inode(local_address: Address, remote_address: Address) -> int:
    """Return 0 if the socket is closed."""
    (host, port), (remote_host, remote_port) = local_address, remote_address
    request = (
        struct.pack("=BBxxI", socket.AF_INET, socket.IPPROTO_TCP, _ALL_BITS)
        + struct.pack("!HH16s16s", port, remote_port, *map(socket.inet_aton, (host, remote_host)))
        + struct.pack("=III", 0, _ALL_BITS, _ALL_BITS)
    )
    for response in _iterate_responses(request, 0):
        return int(struct.unpack_from("=I", response, _INODE_OFFSET)[0])
    return 0


def iterate_connections(local_ports: Collection[int]) -> Iterator[tuple[bytes, int, bytes]]:
    """Yield the unique cookie, remote port and `tcp_info` of each connection on `local_ports`."""
    # The kernel accepts a socket whose program ends exactly at its last byte.
    program = b""
    for port in local_ports:
        jump = _OPERATION.pack(_INET_DIAG_BC_JMP, 4, 4 + len(program)) if program else b""
        comparison = _OPERATION.pack(_INET_DIAG_BC_S_EQ, 8, 12) + _OPERATION.pack(0, 0, port)
        program = comparison + jump + program
    states = _ALL_BITS & ~(1 << _TCP_TIME_WAIT | 1 << _TCP_LISTEN)
    extensions = 1 << (_INET_DIAG_INFO - 1)
    request = (
        struct.pack("=BBBxI48x", socket.AF_INET, socket.IPPROTO_TCP, extensions, states)
        + _ATTRIBUTE.pack(_ATTRIBUTE.size + len(program), _INET_DIAG_REQ_BYTECODE)
        + program
    )
    for response in _iterate_responses(request, _NLM_F_DUMP):
        offset = _ATTRIBUTES_OFFSET
        while offset < len(response):
            size, kind = _ATTRIBUTE.unpack_from(response, offset)
            if kind == _INET_DIAG_INFO:
                tcp_info = response[offset + _ATTRIBUTE.size : offset + size]
                yield response[_COOKIE], int.from_bytes(response[_REMOTE_PORT]), tcp_info
            offset += (size + 3) & ~3


def _iterate_responses(request: bytes, flags: int) -> Iterator[bytes]:
    """Stop at an error or at the end of a dump."""
    size = _HEADER.size + len(request)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
        netlink.send(
            _HEADER.pack(size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST | flags, 0, 0) + request
        )
        while True:
            data, offset = netlink.recv(2**16), 0
            while offset < len(data):
                size, kind, *_ = _HEADER.unpack_from(data, offset)
                if kind != _SOCK_DIAG_BY_FAMILY:
                    return
                yield data[offset + _HEADER.size : offset + size]
                offset += (size + 3) & ~3
