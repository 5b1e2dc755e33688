"""Copies of a stopped or paused node's data directory."""

import os
from pathlib import Path

from secagg.configuration import NodeDirectory
from secagg.storage.files import TEMPORARY_SUFFIX

_MAX_COMPARED_BYTES = 2**20


def delete_changed_files(directory: Path, snapshot_directory: Path) -> None:
    for path in sorted(directory.rglob("*"), reverse=True):
        saved_path = snapshot_directory / path.relative_to(directory)
        if path.is_dir():
            if not saved_path.is_dir():
                path.rmdir()
        elif not (saved_path.is_file() and _has_same_content(path, saved_path)):
            path.unlink()


def _has_same_content(path: Path, saved_path: Path) -> bool:
    is_small = path.stat().st_size <= _MAX_COMPARED_BYTES
    return path.samefile(saved_path) or (is_small and path.read_bytes() == saved_path.read_bytes())


def copy_node_data(node: NodeDirectory, source: Path, destination: Path) -> None:
    """Copy a data directory without its staged uploads. Immutable blobs are hard-linked."""
    destination.mkdir(mode=0o700, parents=True, exist_ok=True)
    for path in sorted(source.rglob("*")):
        relative_path = path.relative_to(source)
        top_directory = node.data_directory / relative_path.parts[0]
        if top_directory == node.staging_directory or path.suffix == TEMPORARY_SUFFIX:
            continue
        if (destination / relative_path).exists():
            continue
        if path.is_dir():
            (destination / relative_path).mkdir(mode=0o700)
        elif top_directory == node.blob_directory:
            os.link(path, destination / relative_path)
        elif path.is_file():
            _copy_sparse_file(path, destination / relative_path)


def _copy_sparse_file(source: Path, destination: Path) -> None:
    """Skip holes, because etcd preallocates 64 MB for each log file."""
    with source.open("rb", buffering=0) as reader, destination.open("wb") as writer:
        size = writer.truncate(os.fstat(reader.fileno()).st_size)
        stop = 0
        while stop < size:
            try:
                start = reader.seek(stop, os.SEEK_DATA)
            except OSError:  # ENXIO: the rest of the file is a hole.
                return
            stop = reader.seek(start, os.SEEK_HOLE)
            writer.seek(start)
            writer.write(os.pread(reader.fileno(), stop - start, start))
