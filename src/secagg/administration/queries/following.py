"""Keeps a file equal to the version that a tag names, or to the newest version."""

import asyncio
import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn, TypeVar

from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.current_reads import NO_QUORUM_WARNING
from secagg.administration.queries.watermark import WatermarkError
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.manifest import Manifest

ValueT = TypeVar("ValueT")
_FileIdentity = tuple[int, int, int]


def _get_file_identity(path: Path) -> _FileIdentity | None:
    """The result changes if another program deletes, replaces or modifies the file."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


def _call_reporter(report: Callable[[ValueT], None], value: ValueT) -> None:
    with contextlib.suppress(OSError):  # The log may be on the full disk.
        report(value)


async def follow_model(
    create_client: Callable[[], ClusterClient],
    output_path: Path,
    tag: str | None,
    interval_seconds: float,
    report_download: Callable[[Manifest], None],
    report_failure: Callable[[str], None],
    report_warning: Callable[[str], None],
) -> NoReturn:
    """An outage or a write error is reported once and keeps the file. So does a deleted tag, once
    a file exists. Each loss of the quorum is reported once too.

    Each check creates a client, which reads the directory's current certificate and addresses.
    """
    written: tuple[Manifest, _FileIdentity | None] | None = None
    last_failure, was_unconfirmed = None, False
    while True:
        try:
            async with create_client() as client:
                manifest = await client.get_manifest(tag)
                if client.has_unconfirmed_read and not was_unconfirmed:
                    _call_reporter(report_warning, NO_QUORUM_WARNING)
                was_unconfirmed = client.has_unconfirmed_read
                if (manifest, _get_file_identity(output_path)) != written:
                    await client.write_model_file(manifest, output_path)
                    written = manifest, _get_file_identity(output_path)
                    _call_reporter(report_download, manifest)
            last_failure = None
        except (UnavailableError, ConfigurationError, WatermarkError, OSError) as error:
            if written is None and isinstance(error, ConfigurationError):
                raise
            if type(error) is not last_failure:
                _call_reporter(report_failure, str(error))
            last_failure = type(error)
        await asyncio.sleep(interval_seconds)
