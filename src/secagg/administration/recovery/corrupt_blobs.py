"""Replaces the blob directories that the file system reports as corrupt, for a recovery."""

import contextlib
import os
import shutil
from collections.abc import Iterable

from secagg.cluster.corrupt_directories import rename_if_corrupt
from secagg.configuration import NodeDirectory
from secagg.protocol.manifest import Manifest
from secagg.storage.files import create_directory, sync_directory


def replace_corrupt_blob_directories(
    node: NodeDirectory, job: str, manifests: Iterable[Manifest]
) -> None:
    """A directory that cannot be listed may still resolve names, so link what `manifests` name."""
    path = node.get_job_directory(job) / "blobs"
    names = {"0", *(str(manifest.model.attempt) for manifest in manifests)}
    if corrupt_path := rename_if_corrupt(path):
        create_directory(path)
        for name in names:
            with contextlib.suppress(OSError):
                shutil.copytree(corrupt_path / name, path / name, copy_function=os.link)
                sync_directory(path / name)
        sync_directory(path)
    for name in names:
        rename_if_corrupt(path / name)
