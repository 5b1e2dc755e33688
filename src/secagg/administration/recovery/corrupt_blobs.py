"""Replaces the blob directories that the file system reports as corrupt, for a recovery."""

import contextlib
import logging
import os
import shutil
import signal
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from secagg.administration.recovery.source_history import SourceHistory
from secagg.cluster.corrupt_directories import rename_if_corrupt
from secagg.configuration import NodeDirectory
from secagg.errors import ConfigurationError
from secagg.protocol.manifest import Manifest
from secagg.storage.files import create_directory, sync_directory

logger = logging.getLogger(__name__)


def replace_corrupt_blob_directories(
    node: NodeDirectory,
    job: str,
    manifests: Iterable[Manifest],
    record_rename: Callable[[Path, Path], None] = lambda path, corrupt_path: None,
) -> None:
    """A directory that cannot be listed may still resolve names, so link what `manifests` name."""
    path = node.get_job_directory(job) / "blobs"
    names = {"0", *(str(manifest.model.attempt) for manifest in manifests)}
    if corrupt_path := rename_if_corrupt(path):
        record_rename(path, corrupt_path)
        create_directory(path)
        for name in names:
            with contextlib.suppress(OSError):
                shutil.copytree(corrupt_path / name, path / name, copy_function=os.link)
                sync_directory(path / name)
        sync_directory(path)
    for name in names:
        if corrupt_path := rename_if_corrupt(path / name):
            record_rename(path / name, corrupt_path)


def _get_staging_path(corrupt_path: Path) -> Path:
    return corrupt_path.with_name(f"{corrupt_path.name}.new")


@contextlib.contextmanager
def _exit_on_termination() -> Iterator[None]:
    """Unwind on SIGTERM and on a closed terminal, whose default action skips every `finally`."""
    with contextlib.ExitStack() as stack:
        if threading.current_thread() is threading.main_thread():
            for number in (signal.SIGHUP, signal.SIGTERM):
                if signal.getsignal(number) is signal.SIG_DFL:
                    signal.signal(number, lambda number, _: sys.exit(128 + number))
                    stack.callback(signal.signal, number, signal.SIG_DFL)
        yield


class BlobReplacement:
    """Stages the new directories, so that `e2fsck` can repair the old ones after a refusal."""

    def __init__(self) -> None:
        self._corrupt_paths: dict[Path, Path] = {}
        """By the original path, the one to which a corrupt directory is renamed."""

    def list_losses(self) -> list[str]:
        return [
            f"The file system reports {path} as corrupt. A repair such as `e2fsck` may recover its "
            "files, so try that first. A recovery renames it to corrupt-*, and continues without "
            "those that it cannot read."
            for path in self._corrupt_paths
        ]

    @contextlib.contextmanager
    def open_preview(self, node: NodeDirectory, source: SourceHistory) -> Iterator[None]:
        """The new directories are in place only within this context."""
        with _exit_on_termination():
            yield from self._replace_temporarily(node, source)

    def _replace_temporarily(self, node: NodeDirectory, source: SourceHistory) -> Iterator[None]:
        try:
            for job in source.states:
                manifests = source.list_manifests(job)
                replace_corrupt_blob_directories(
                    node, job, manifests, self._corrupt_paths.__setitem__
                )
            yield
        except ConfigurationError as error:
            if not self._corrupt_paths:
                raise
            raise ConfigurationError("\n  ".join([str(error), *self.list_losses()])) from error
        finally:
            for path, corrupt_path in self._corrupt_paths.items():
                with contextlib.suppress(FileNotFoundError):
                    path.rename(_get_staging_path(corrupt_path))
                corrupt_path.rename(path)
                sync_directory(path.parent)
                logger.warning("moved %s back to %s", corrupt_path, path)

    def commit_changes(self) -> None:
        for path, corrupt_path in self._corrupt_paths.items():
            path.rename(corrupt_path)
            with contextlib.suppress(FileNotFoundError):
                _get_staging_path(corrupt_path).rename(path)
            sync_directory(path.parent)
            logger.warning("moved %s to %s", path, corrupt_path)

    def close(self) -> None:
        """A staged directory holds only links and copies."""
        for corrupt_path in self._corrupt_paths.values():
            shutil.rmtree(_get_staging_path(corrupt_path), ignore_errors=True)
