"""Keeps a backup restorable before a run drops a discarded job from its index.

A backup has one index and one chain, and it may hold the job's last copy. Its files are only ever
replaced, never changed, so hard links preserve all of it without further space.
"""

import os
import shutil
from pathlib import Path

from secagg.administration.backups.directory import Backup, BackupIndex
from secagg.errors import ConfigurationError
from secagg.storage.files import sync_directory

_NAME_PREFIX = "before-discard-"


def save_backup(backup: Backup, index: BackupIndex, job: str) -> Path:
    """Return a directory in `backup` that is a whole backup with `index`. The caller locks it."""
    digest = index.head_entry.digest if index.head_entry else index.head_digest
    path = backup.path / f"{_NAME_PREFIX}{job}-{digest.hex()[:12]}"
    if path.exists():  # An earlier run has saved it, and then failed.
        return path
    partial_path = path.with_name(f"{path.name}.partial")
    shutil.rmtree(partial_path, ignore_errors=True)
    omitted = [item.name for item in backup.path.glob(f"{_NAME_PREFIX}*")]
    omitted += ["backup.lock", "lost+found", partial_path.name]
    try:
        shutil.copytree(
            backup.path,
            partial_path,
            copy_function=os.link,
            ignore=shutil.ignore_patterns(*omitted),
        )
    except OSError:
        shutil.rmtree(partial_path, ignore_errors=True)
        raise ConfigurationError(
            f"{backup.path} holds versions 0 to {index.head_versions[job]} of job={job!r}, which "
            "the cluster has discarded, and cannot keep them with hard links. Keep this "
            "backup, because it can restore that job, and back up to a new directory"
        ) from None
    for directory, _, _ in os.walk(partial_path):
        sync_directory(Path(directory))
    partial_path.rename(path)
    sync_directory(backup.path)
    return path
