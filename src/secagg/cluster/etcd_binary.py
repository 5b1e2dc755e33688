"""Locating the etcd executable and checking its version."""

import functools
import math
import os
import re
import shutil
import subprocess
from pathlib import Path

from secagg.errors import ConfigurationError

MinorVersion = tuple[int, int]
Version = tuple[int, int, int]

_MIN_PATCH_BY_MINOR_VERSION = {(3, 4): 22, (3, 5): 6, (3, 6): 0}
"""Earlier patch releases can diverge from their peers. 3.7 lacks `--experimental-*`."""
_VERSION_TIMEOUT_SECONDS = 60
_SUPPORTED_VERSIONS = "etcd 3.4.22 or later in 3.4, 3.5.6 or later in 3.5, or 3.6"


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
            "it with `apt-get install etcd-server` (then `systemctl disable --now etcd`) or from "
            "https://github.com/etcd-io/etcd/releases, or set SECAGG_ETCD to the executable"
        )
    _read_version(path)
    return path


def read_etcd_version() -> Version:
    return _read_version(require_etcd())


def find_version_conflict(version: Version, cluster_version: MinorVersion | None) -> str | None:
    """Return why etcd `version` cannot join a running cluster at `cluster_version`, or None."""
    if cluster_version is None or cluster_version not in _MIN_PATCH_BY_MINOR_VERSION:
        return None
    major, minor = cluster_version
    if version[:2] in ((major, minor), (major, minor + 1)):
        return None
    return (
        f"has etcd {'.'.join(map(str, version))}, but the cluster runs etcd {major}.{minor}; "
        f"install etcd {major}.{minor} there, or stop all replicas and start them with one release"
    )


def parse_version(text: str) -> Version:
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", text)
    return (int(match[1]), int(match[2]), int(match[3])) if match else (0, 0, 0)


def _read_version(path: Path) -> tuple[int, int, int]:
    status = path.stat()
    return _check_version(path, (status.st_ino, status.st_ctime_ns))


@functools.cache
def _check_version(path: Path, file_identity: tuple[int, int]) -> tuple[int, int, int]:
    """`file_identity` is part of the cache key, so that an upgraded executable is checked again."""
    try:
        output = subprocess.run(
            [path, "--version"],
            capture_output=True,
            timeout=_VERSION_TIMEOUT_SECONDS,
            env={"PATH": os.environ.get("PATH", os.defpath)},
        ).stdout.decode(errors="replace")
    except OSError as error:
        raise ConfigurationError(f"cannot execute {path}: {error.strerror}") from None
    except subprocess.TimeoutExpired as error:
        raise ConfigurationError(f"`{path} --version` took over {error.timeout:.0f} s") from None
    major, minor, patch = parse_version(output.partition("etcd Version: ")[2])
    if patch < _MIN_PATCH_BY_MINOR_VERSION.get((major, minor), math.inf):
        first_line = output.partition("\n")[0]
        raise ConfigurationError(
            f"`{path} --version` printed {first_line!r}, expected {_SUPPORTED_VERSIONS}; "
            "set SECAGG_ETCD to a supported executable"
        )
    return major, minor, patch
