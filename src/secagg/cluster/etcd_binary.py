"""Locating the etcd executable."""

import os
import shutil
from pathlib import Path

from secagg.errors import ConfigurationError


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
            "more than one replica requires etcd 3.4 or newer, which is not on PATH; install it "
            "with `apt-get install etcd-server` (then `systemctl disable --now etcd`) or "
            "`conda install -c conda-forge etcd`, or set SECAGG_ETCD to the executable"
        )
    return path
