"""The roofline of one machine's ingest: the rate of plain TCP streams from other machines."""

import argparse
import contextlib
import socket
import threading
import time

BUFFER_BYTES = 2**20


def receive_streams(port, seconds):
    listener, byte_counts = socket.create_server(("", port)), {}

    def receive_stream(connection):
        buffer, byte_counts[connection] = bytearray(BUFFER_BYTES), 0
        while size := connection.recv_into(buffer):
            byte_counts[connection] += size

    def accept_forever():
        while True:
            threading.Thread(target=receive_stream, args=listener.accept()[:1], daemon=True).start()

    threading.Thread(target=accept_forever, daemon=True).start()
    time.sleep(seconds / 2)
    initial_count = sum(byte_counts.copy().values())
    time.sleep(seconds / 2)
    rate = (sum(byte_counts.copy().values()) - initial_count) / (seconds / 2)
    print(f"{rate / 1e6:.0f} MB/s from {len(byte_counts)} streams")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int)
    parser.add_argument("--send-to", metavar="HOST", help="default: receive")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    if not options.send_to:
        receive_streams(options.port, options.seconds)
        return
    connection, data = (
        socket.create_connection((options.send_to, options.port)),
        bytes(BUFFER_BYTES),
    )
    with connection, contextlib.suppress(ConnectionError):
        while True:
            connection.sendall(data)


if __name__ == "__main__":
    main()
