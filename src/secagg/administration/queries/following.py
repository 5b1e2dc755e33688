"""Keeps a file equal to the version that a tag names, or to the newest version."""

import asyncio
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from secagg.administration.queries.client import ClusterClient
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.manifest import Manifest


async def follow_model(
    create_client: Callable[[], ClusterClient],
    output_path: Path,
    tag: str | None,
    interval_seconds: float,
    report_download: Callable[[Manifest], None],
    report_failure: Callable[[str], None],
) -> NoReturn:
    """An outage is reported once and keeps the file. So does a deleted tag, once a file exists.

    Each check creates a client, which reads the directory's current certificate and addresses.
    """
    written: Manifest | None = None
    last_failure = None
    while True:
        try:
            async with create_client() as client:
                if (manifest := await client.get_manifest(tag)) != written:
                    await client.write_model_file(manifest, output_path)
                    report_download(written := manifest)
            last_failure = None
        except (UnavailableError, ConfigurationError) as error:
            if written is None and isinstance(error, ConfigurationError):
                raise
            if type(error) is not last_failure:
                report_failure(str(error))
            last_failure = type(error)
        await asyncio.sleep(interval_seconds)
