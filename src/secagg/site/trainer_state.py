"""State that a trainer keeps at its site, as the trainer's process sees it.

A state file in `TrainContext.data_directory` is the SHA-256 digest of the serialized state,
followed by that state. Neither PyTorch nor Protocol Buffers detects a changed value when it loads.
The file is only ever replaced by a rename, so the agent can retain its generations as hard links.
"""

import hashlib
import io
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from secagg.errors import ConfigurationError, SecaggError
from secagg.site.processes.ranks import is_further_rank
from secagg.site.training import TrainContext
from secagg.storage.files import write_durably

PYTORCH_STATE_NAME = "pytorch-state.bin"
FLOWER_STATE_NAME = "flower-state.bin"
CUSTOM_STATE_NAME = "secagg-state.bin"
STATE_FILE_NAMES = (PYTORCH_STATE_NAME, FLOWER_STATE_NAME, CUSTOM_STATE_NAME)
"""The files that the agent restores after a failed call. It leaves all others to the trainer."""
DIGEST_BYTES = hashlib.sha256().digest_size
_is_state_read_only = False


class RestartRequiredError(SecaggError):
    """A failed call left something in this process that would change later training."""

    def __init__(self, cause: str) -> None:
        super().__init__(
            f"{cause}, so this process cannot train correctly; restart the script, or use "
            "`secagg site run`, which replaces the trainer's process after a failed call"
        )


def make_state_read_only() -> None:
    """Discard this process's writes. A task or an evaluator runs beside the state's trainer."""
    global _is_state_read_only
    _is_state_read_only = True


class StateFile:
    """Without a `directory`, the state is held in memory. Only rank 0 writes the file."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._data: bytes | None = None

    def read_state(self, directory: Path | None) -> bytes | None:
        if directory is None:
            return self._data
        try:
            with (directory / self._name).open("rb", buffering=0) as file:
                digest, data = file.read(DIGEST_BYTES), file.readall()
        except FileNotFoundError:
            return None
        if hashlib.sha256(data).digest() != digest:
            raise self._create_error(
                directory,
                "its checksum is wrong; restore an intact generation with `secagg site state "
                "restore`, or the file from a backup, or move it away to use the initial state",
            )
        return data

    def write_state(self, directory: Path | None, data: bytes) -> None:
        self.serialize_state(directory, lambda file: file.write(data))

    def serialize_state(
        self, directory: Path | None, serialize: Callable[[BinaryIO], object]
    ) -> None:
        """Like `write_state`, with one copy of the state in memory."""
        if directory is not None and (_is_state_read_only or is_further_rank()):
            return
        buffer = io.BytesIO()
        buffer.write(bytes(DIGEST_BYTES))
        serialize(buffer)
        content = buffer.getbuffer()
        if directory is None:
            self._data = bytes(content[DIGEST_BYTES:])
        else:
            content[:DIGEST_BYTES] = hashlib.sha256(content[DIGEST_BYTES:]).digest()
            write_durably(directory / self._name, content)

    def create_mismatch_error(self, directory: Path | None, cause: str) -> ConfigurationError:
        return self._create_error(
            directory,
            f"{cause}; build the module with the saved entries. The file is intact and holds "
            "what this site trained; without it, a restart uses the initial state",
        )

    def _create_error(self, directory: Path | None, description: str) -> ConfigurationError:
        return ConfigurationError(
            f"cannot load the site's state from {Path(directory or '', self._name)}: {description}"
        )


def save_state(context: TrainContext, data: bytes) -> None:
    """Durably replace the trainer's own state. If this call fails, the site undoes that."""
    StateFile(CUSTOM_STATE_NAME).write_state(_require_directory(context), data)


def load_state(context: TrainContext) -> bytes | None:
    """Return what the last successful call passed to `save_state`, or None if none did."""
    return StateFile(CUSTOM_STATE_NAME).read_state(_require_directory(context))


def _require_directory(context: TrainContext) -> Path:
    if context.data_directory is None:
        raise ConfigurationError("context.data_directory is None, expected a directory")
    return context.data_directory


@dataclass
class CallOutcome:
    has_failed: bool = False
    """Set when the site's next call begins, because an outlier is found after the call returns."""


_latest_outcomes: dict[Path | None, CallOutcome] = {}
"""By `TrainContext.data_directory`, since one process may run several sites."""


def record_call_start(context: TrainContext) -> None:
    if (outcome := _latest_outcomes.get(context.data_directory)) is not None:
        outcome.has_failed = context.previous_call_failed
    _latest_outcomes[context.data_directory] = CallOutcome()


def get_call_outcome(context: TrainContext) -> CallOutcome:
    """Return that of the running call. A trainer need not reach its adapter in every call."""
    return _latest_outcomes.get(context.data_directory) or CallOutcome()
