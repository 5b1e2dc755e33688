"""Locating the etcd executable and checking its version."""

import functools
import os
import re
import shutil
import subprocess
from pathlib import Path

from secagg.errors import ConfigurationError

_MIN_VERSION = (3, 4, 14)
"""Earlier versions panic in `--force-new-cluster` if the log has ever added a learner."""
_FIRST_UNSUPPORTED_VERSION = (3, 7, 0)
"""It lacks the `--experimental-*` flags."""
_SUPPORTED_VERSIONS = "etcd 3.4.14 to 3.6"


def find_etcd() -> Path | None:
    """Return `SECAGG_ETCD` if it is set, else `etcd` on `PATH`, else None."""
    configured_path = os.environ.get("SECAGG_ETCD")
    path = shutil.which(configured_path or "etcd")
    if configured_path and path is None:
        raise ConfigurationError(f"SECAGG_ETCD={configured_path} is not an executable file")
    return Path(path).absolute() if path else None


def require_etcd() -> Path:
    path = find_etcd()
    if path is None:
        raise ConfigurationError(
            f"more than one replica requires {_SUPPORTED_VERSIONS}, which is not on PATH; install "
            "it with `apt-get install etcd-server` (then `systemctl disable --now etcd`) or "
            "`conda install -c conda-forge etcd`, or set SECAGG_ETCD to the executable"
        )
    status = path.stat()
    _check_version(path, (status.st_ino, status.st_ctime_ns))
    return path


@functools.cache
def _check_version(path: Path, file_identity: tuple[int, int]) -> None:
    """The supervisor would attribute an unsupported etcd's exit to its data, and discard that.

    `file_identity` is part of the cache key, so that an upgraded executable is checked again.
    """
    try:
        output = subprocess.run(
            [path, "--version"],
            capture_output=True,
            env={"PATH": os.environ.get("PATH", os.defpath)},
        ).stdout.decode(errors="replace")
    except OSError as error:
        raise ConfigurationError(f"cannot execute {path}: {error.strerror}") from None
    match = re.search(r"etcd Version: (\d+)\.(\d+)\.(\d+)", output)
    version = tuple(map(int, match.groups())) if match else ()
    if not _MIN_VERSION <= version < _FIRST_UNSUPPORTED_VERSION:
        first_line = output.partition("\n")[0]
        raise ConfigurationError(
            f"`{path} --version` printed {first_line!r}, expected {_SUPPORTED_VERSIONS}; "
            "set SECAGG_ETCD to a supported executable"
        )
