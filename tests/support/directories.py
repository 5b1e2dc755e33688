"""Comparison and duplication of directory trees."""

import shutil
import subprocess

from secagg.protocol.wire import compute_digest


def hash_files(path):
    return {
        str(item.relative_to(path)): compute_digest(item.read_bytes())
        for item in path.rglob("*")
        if item.is_file()
    }


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)
