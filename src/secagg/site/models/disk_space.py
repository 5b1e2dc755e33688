"""Keeps one job's download from taking the disk space that the site's other jobs need."""

import errno
import shutil
from pathlib import Path

from secagg.protocol.wire import BytesLike
from secagg.site.trainers.state_generations import release_disk_space

_MIN_RESERVE_BYTES = 2**18
"""For guards and audit logs, without which no job can join a run."""
_MAX_RESERVE_BYTES = 2**28


def append_to_download(path: Path, total_size: int, data: BytesLike) -> None:
    """Raise OSError, and delete the file, unless all `total_size` bytes fit beside a reserve.

    `path` is in a subdirectory of its job's directory. Earlier saved states give way to it.
    """
    path.parent.mkdir(exist_ok=True)  # The owner may have deleted it to free space.
    try:
        with path.open("ab") as file:
            reserve_size = min(max(total_size // 4, _MIN_RESERVE_BYTES), _MAX_RESERVE_BYTES)
            release_disk_space(path.parents[1], total_size + reserve_size - file.tell())
            free_size = file.tell() + shutil.disk_usage(path).free
            if free_size < total_size + reserve_size:
                raise OSError(
                    errno.ENOSPC,
                    f"{path.parent} has {free_size:,} bytes for a download, expected "
                    f"{total_size:,} and a reserve of {reserve_size:,}",
                )
            file.write(data)
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            path.unlink(missing_ok=True)
        raise
