"""Forward Ethernet frames between two interfaces after a delay, for kernels without netem.

python delay_line.py INTERFACE INTERFACE DELAY_MILLISECONDS
"""

import contextlib
import queue
import socket
import sys
import threading
import time

ETH_P_ALL = 3
SOL_PACKET = 263
PACKET_VNET_HDR = 15  # Frames keep their checksum and segmentation offload metadata.
PACKET_IGNORE_OUTGOING = 23
SO_RCVBUFFORCE = 33
BUFFER_BYTES = 32 * 2**20
MAX_FRAME_BYTES = 2**17


def open_interface(name):
    interface = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
    interface.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    interface.setsockopt(SOL_PACKET, PACKET_IGNORE_OUTGOING, 1)
    interface.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, BUFFER_BYTES)
    interface.bind((name, ETH_P_ALL))
    return interface


def receive_frames(interface, frames, delay_seconds):
    while True:
        frame = interface.recv(MAX_FRAME_BYTES)
        frames.put((time.monotonic() + delay_seconds, frame))


def send_frames(interface, frames):
    while True:
        due_time, frame = frames.get()
        if (remaining_seconds := due_time - time.monotonic()) > 0:
            time.sleep(remaining_seconds)
        with contextlib.suppress(OSError):  # A full queue drops the frame.
            interface.send(frame)


def main():
    interfaces = [open_interface(name) for name in sys.argv[1:3]]
    delay_seconds = float(sys.argv[3]) / 1000
    for source, destination in (interfaces, reversed(interfaces)):
        frames = queue.SimpleQueue()
        threading.Thread(target=receive_frames, args=(source, frames, delay_seconds)).start()
        threading.Thread(target=send_frames, args=(destination, frames)).start()


if __name__ == "__main__":
    main()
