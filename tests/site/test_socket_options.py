import subprocess
import sys

PROGRAM = """
import socket
option = vars(socket).pop("TCP_NOTSENT_LOWAT", 25)
from secagg.site.network.sockets import CHUNK_BYTES, create_socket
sock = create_socket((socket.AF_INET, socket.SOCK_STREAM, 0), None)
assert sock.getsockopt(socket.IPPROTO_TCP, option) == 2 * CHUNK_BYTES
"""


def test_send_queue_is_limited_on_a_python_without_the_constant():
    assert subprocess.run([sys.executable, "-c", PROGRAM]).returncode == 0
