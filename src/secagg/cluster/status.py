"""The status file in which a supervisor says what it is doing or waiting for."""

import enum
import logging
import os
from pathlib import Path

import msgspec
import psutil

from secagg.configuration import NodeDirectory
from secagg.storage.files import create_directory

logger = logging.getLogger(__name__)

NO_VOTE_REASON = "its etcd member runs, but the ledger does not count its vote yet"


class SupervisorState(enum.StrEnum):
    WAITING = "waiting"
    STARTING = "starting"
    REJOINING = "rejoining"
    SERVING = "serving"
    STOPPED = "stopped"


class SupervisorStatus(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = 1
    state: SupervisorState
    reason: str
    pid: int

    @property
    def description(self) -> str:
        return f"{self.state}: {self.reason}" if self.reason else self.state


def _get_status_path(directory: NodeDirectory) -> Path:
    return directory.data_directory / "supervisor.json"


def get_service_user_id(directory: NodeDirectory) -> int:
    """Return the user that last ran the supervisor, or else the owner of `directory`."""
    path = _get_status_path(directory)
    return (path if path.exists() else directory.path).stat().st_uid


def read_supervisor_status(directory: NodeDirectory) -> SupervisorStatus | None:
    """Return None if no supervisor has run here, and state STOPPED if its process has ended."""
    try:
        status = msgspec.json.decode(
            _get_status_path(directory).read_bytes(), type=SupervisorStatus
        )
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    if psutil.pid_exists(status.pid):
        return status
    return SupervisorStatus(state=SupervisorState.STOPPED, reason="", pid=status.pid)


class StatusWriter:
    def __init__(self, directory: NodeDirectory) -> None:
        self._path = _get_status_path(directory)
        self._status: SupervisorStatus | None = None

    def get_state(self) -> SupervisorState:
        return self._status.state if self._status else SupervisorState.STARTING

    def get_description(self) -> str:
        return self._status.description if self._status else SupervisorState.STARTING

    def set_status(self, state: SupervisorState, reason: str = "") -> None:
        """Log and publish a changed status. The file is advisory, so it is not synced."""
        status = SupervisorStatus(state=state, reason=reason, pid=os.getpid())
        if status == self._status:
            return
        self._status = status
        logger.info("supervisor is %s%s", state, reason and f": {reason}")
        temporary_path = self._path.with_suffix(".new")
        try:
            create_directory(self._path.parent)
            temporary_path.write_bytes(msgspec.json.encode(status))
            temporary_path.replace(self._path)
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error.strerror)
