"""Changes to a file in place, as a failing disk makes them."""

import os


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x40]), offset)


CORRUPTIONS = [flip_bit, os.truncate]
