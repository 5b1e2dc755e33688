"""Corruption of the uploads that a node has staged on its disk."""

import contextlib
import os

from secagg.configuration import NodeDirectory

_CORRUPTED_OFFSET = 1000


def corrupt_staged_uploads(node: NodeDirectory) -> int:
    """Flip one bit near the start of each staged file. Return the number of changed files."""
    changed_count = 0
    for directory, _, file_names in os.walk(node.staging_directory):
        for file_name in file_names:
            path = os.path.join(directory, file_name)
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                if data := os.pread(file.fileno(), 1, _CORRUPTED_OFFSET):
                    os.pwrite(file.fileno(), bytes([data[0] ^ 1]), _CORRUPTED_OFFSET)
                    changed_count += 1
    return changed_count
