"""The roofline of one machine's link: the rate of plain TCP streams from other machines."""

import argparse
import contextlib
import socket
import threading
import time

BUFFER_BYTES = 2**20


def receive_stream(connection, byte_counts):
    buffer, byte_counts[connection] = bytearray(BUFFER_BYTES), 0
    with contextlib.suppress(ConnectionError):
        while size := connection.recv_into(buffer):
            byte_counts[connection] += size


def send_stream(connection, byte_counts):
    data, byte_counts[connection] = bytes(BUFFER_BYTES), 0
    with contextlib.suppress(ConnectionError):
        while True:
            connection.sendall(data)
            byte_counts[connection] += len(data)


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def measure_streams(port, seconds, is_duplex):
    listener, received, sent = socket.create_server(("", port)), {}, {}

    def accept_forever():
        while True:
            connection, _ = listener.accept()
            start_thread(receive_stream, connection, received)
            if is_duplex:
                start_thread(send_stream, connection, sent)

    def count_bytes():
        return sum(received.copy().values()), sum(sent.copy().values())

    start_thread(accept_forever)
    time.sleep(seconds / 2)
    initial_counts = count_bytes()
    time.sleep(seconds / 2)
    in_rate, out_rate = (
        (count - initial_count) / (seconds / 2) / 1e6
        for count, initial_count in zip(count_bytes(), initial_counts, strict=True)
    )
    print(f"MB/s in={in_rate:.0f} out={out_rate:.0f} with {len(received)} streams")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int)
    parser.add_argument("--send-to", metavar="HOST", help="default: receive")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--duplex", action="store_true", help="the receiver also sends")
    options = parser.parse_args()
    if not options.send_to:
        measure_streams(options.port, options.seconds, options.duplex)
        return
    with socket.create_connection((options.send_to, options.port)) as connection:
        start_thread(receive_stream, connection, {})
        send_stream(connection, {})


if __name__ == "__main__":
    main()
