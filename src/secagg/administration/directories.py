"""The layout of a federation directory, and all-or-nothing creation of directories."""

import contextlib
import shutil
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from secagg.configuration import ClientDirectory, NodeDirectory
from secagg.errors import ConfigurationError
from secagg.storage.files import create_directory, lock_directory, sync_directory

_STAGING_NAME = ".incomplete"
_COMMITTED_NAME = ".complete"


@dataclass(frozen=True)
class FederationDirectory:
    """The paths within the directory that `secagg init` creates.

    Any of its parts may be absent, because each is usually moved to its own machine.
    """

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

    def get_operator_directory(self, name: str) -> ClientDirectory:
        is_first = name == self.operator_directory.path.name
        return (
            self.operator_directory if is_first else ClientDirectory(self.path / "operators" / name)
        )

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
    After a kill, the next call deletes it, or finishes the move if the content was complete.
    """
    if path.exists() and not path.is_dir():
        raise _create_existence_error(path)
    missing_paths = [parent for parent in (path, *path.parents) if not parent.exists()]
    create_directory(path, 0o777)
    staging_path, committed_path = path / _STAGING_NAME, path / _COMMITTED_NAME
    with lock_directory(path, f"{path} already exists and is in use; choose another path"):
        if committed_path.exists():
            _move_into_parent(committed_path)
            raise ConfigurationError(
                f"{path} already exists: an interrupted command had written it, and it is now "
                "complete"
            )
        if any(child != staging_path for child in path.iterdir()):
            raise _create_existence_error(path)
        shutil.rmtree(staging_path, ignore_errors=True)
        try:
            staging_path.mkdir()
            yield staging_path
        except BaseException:
            shutil.rmtree(staging_path, ignore_errors=True)
            for missing_path in missing_paths:
                with contextlib.suppress(OSError):
                    missing_path.rmdir()
            raise
        _move_into_parent(staging_path.rename(committed_path))


def _create_existence_error(path: Path) -> ConfigurationError:
    return ConfigurationError(
        f"{path} already exists and is not an empty directory; choose another path"
    )


def _move_into_parent(directory: Path) -> None:
    """A JSON file identifies a directory to other commands, so it arrives last."""
    for child in sorted(directory.iterdir(), key=lambda child: child.suffix == ".json"):
        child.rename(directory.parent / child.name)
    directory.rmdir()
    sync_directory(directory.parent)
    sync_directory(directory.parent.parent)
