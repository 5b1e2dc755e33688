"""The layout of a federation directory, and all-or-nothing creation of directories."""

import contextlib
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from secagg.configuration import ClientDirectory, NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.files import sync_directory

_STAGING_NAME = ".incomplete"


@dataclass(frozen=True)
class FederationDirectory:
    path: Path

    @property
    def authority_path(self) -> Path:
        return self.path / "authority"

    @property
    def invitation_path(self) -> Path:
        return self.path / "invitation.json"

    @property
    def operator_directory(self) -> ClientDirectory:
        return ClientDirectory(self.path / "operator")

    @property
    def node_directories(self) -> list[NodeDirectory]:
        """The nodes whose directories are on this machine."""
        config_paths = sorted(self.path.glob("coordinators/*/node.json"))
        return [NodeDirectory(config_path.parent) for config_path in config_paths]

    def get_node_directory(self, name: str) -> NodeDirectory:
        return NodeDirectory(self.path / "coordinators" / name)

    def get_site_directory(self, site_id: str) -> ClientDirectory:
        return ClientDirectory(self.path / "sites" / site_id)


def find_client_directory(path: Path) -> ClientDirectory:
    """Accept a federation directory, an operator directory or a site directory."""
    for directory in (ClientDirectory(path), FederationDirectory(path).operator_directory):
        if directory.config_path.exists():
            return directory
    raise ConfigurationError(
        f"{path} {_describe_directory(path)}; pass the federation directory that `secagg init` "
        "created, its operator directory or a site directory"
    )


def require_site_directory(path: Path) -> ClientDirectory:
    directory = ClientDirectory(path.absolute())
    if not directory.config_path.exists():
        raise ConfigurationError(
            f"{path} {_describe_directory(path)}; pass a site directory: one that "
            "`secagg site request` created, or FEDERATION/sites/SITE_ID"
        )
    return directory


def require_node_directory(path: Path) -> NodeDirectory:
    directory = NodeDirectory(path.absolute())
    if not directory.config_path.exists():
        raise ConfigurationError(
            f"{path} {_describe_directory(path)}; pass a node directory: "
            "FEDERATION/coordinators/NAME, or the path that it was moved to"
        )
    return directory


def _describe_directory(path: Path) -> str:
    if NodeDirectory(path).config_path.exists():
        return "is a node directory"
    if ClientDirectory(path).config_path.exists():
        return "is a site or operator directory"
    if FederationDirectory(path).operator_directory.config_path.exists():
        return "is a federation directory"
    return "has neither client.json nor node.json" if path.exists() else "does not exist"


@contextlib.contextmanager
def create_directory_atomically(path: Path) -> Iterator[Path]:
    """Yield a staging directory whose content moves to `path`. An exception leaves nothing.

    The staging directory is inside `path`, which may be a mount point or the working directory.
    """
    if path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise ConfigurationError(
            f"{path} already exists and is not an empty directory; choose another path"
        )
    missing_paths = [parent for parent in (path, *path.parents) if not parent.exists()]
    staging_path = path / _STAGING_NAME
    staging_path.mkdir(parents=True)  # Fails if a concurrent call is writing to `path`.
    owned_paths = [staging_path]
    try:
        yield staging_path
        for child in list(staging_path.iterdir()):
            owned_paths.append(child.rename(path / child.name))
        staging_path.rmdir()
        sync_directory(path)
        sync_directory(path.parent)
    except BaseException:
        for owned_path in owned_paths:
            if owned_path.is_dir():
                shutil.rmtree(owned_path)
            owned_path.unlink(missing_ok=True)
        for missing_path in missing_paths:
            with contextlib.suppress(OSError):
                missing_path.rmdir()
        raise
