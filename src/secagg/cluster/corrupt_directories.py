"""Directories that the file system reports as corrupt. A supervisor must start beside them.

Otherwise its peers would wait for an absent member, although they can heal a lost disk.
"""

import errno
import logging
import os
import secrets
from pathlib import Path

from secagg.storage.ledger.directory import LedgerDirectory

logger = logging.getLogger(__name__)

CORRUPTION_ERRORS = frozenset({errno.EBADMSG, errno.EUCLEAN})
"""EIO is not among them, because it may be transient."""


def is_accessible(path: Path) -> bool:
    """Like `Path.exists`, but False in a corrupt directory."""
    try:
        return path.exists()
    except OSError as error:
        if error.errno not in CORRUPTION_ERRORS:
            raise
        return False


def is_ledger_corrupt(ledger: LedgerDirectory) -> bool:
    """Whether corrupt directories hide every copy of its entries."""
    try:
        ledger.list_ids()
    except OSError as error:
        return error.errno in CORRUPTION_ERRORS
    return False


def rename_if_corrupt(path: Path, *, is_recursive: bool = False) -> Path | None:
    """A corrupt directory cannot be deleted. Return its new path, named `corrupt-*`, if any."""
    errors: list[OSError] = []
    for _ in os.walk(path, onerror=errors.append):
        if not is_recursive:
            break
    if error := next((item for item in errors if item.errno in CORRUPTION_ERRORS), None):
        target = path.with_name(f"corrupt-{path.name}-{secrets.token_hex(4)}")
        path.rename(target)
        logger.warning("moved %s to %s: %s", path, target, error.strerror)
        return target
    return None
