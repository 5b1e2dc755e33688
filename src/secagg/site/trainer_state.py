"""State that a trainer keeps at its site, as the trainer's process sees it.

A state file in `TrainContext.data_directory` is the SHA-256 digest of the serialized state,
followed by that state. Neither PyTorch nor Protocol Buffers detects a changed value when it loads.
A call reads and writes through its `StateView`, and `trainers.state_store` commits what it wrote.
"""

import contextlib
import hashlib
import io
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from secagg.errors import ConfigurationError, SecaggError
from secagg.site.processes.ranks import is_further_rank
from secagg.site.trainers.success_marker import approve_late_write
from secagg.site.training import StateView, TrainContext
from secagg.storage.files import write_durably

PYTORCH_STATE_NAME = "pytorch-state.bin"
FLOWER_STATE_NAME = "flower-state.bin"
CUSTOM_STATE_NAME = "secagg-state.bin"
STATE_FILE_NAMES = (PYTORCH_STATE_NAME, FLOWER_STATE_NAME, CUSTOM_STATE_NAME)
"""The files that the agent commits after a successful call. It leaves all others to the trainer."""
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


StateSource = TrainContext | Path | None
"""A call, or a directory of state files. Without a directory, the state is held in memory."""


def get_state_directory(source: StateSource) -> Path | None:
    return source.data_directory if isinstance(source, TrainContext) else source


def get_state_view(source: StateSource) -> StateView | None:
    """A trainer may pass on a context with another `data_directory`, which the site ignores."""
    view = source.state_view if isinstance(source, TrainContext) else None
    return view if view and view.data_directory == get_state_directory(source) else None


class StateFile:
    """One file of a site's saved state. Only rank 0 writes it."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._content: bytes | None = None
        self.last_digest: bytes | None = None
        """Of the state that this object last read or wrote. None if there was none."""

    def _open_file(self, source: StateSource) -> BinaryIO | None:
        if (directory := get_state_directory(source)) is None:
            return None if self._content is None else io.BytesIO(self._content)
        if (view := get_state_view(source)) is not None:
            with contextlib.suppress(FileNotFoundError):
                return (view.directory / self._name).open("rb", buffering=0)
            if view.is_snapshot:
                _require_open_call(view)
                return None
        with contextlib.suppress(FileNotFoundError):
            return (directory / self._name).open("rb", buffering=0)
        return None

    def read_digest(self, source: StateSource) -> bytes | None:
        if (file := self._open_file(source)) is None:
            return None
        with file:
            return file.read(DIGEST_BYTES)

    def read_state(self, source: StateSource) -> bytes | None:
        if (file := self._open_file(source)) is None:
            self.last_digest = None
            return None
        with file:
            digest, data = file.read(DIGEST_BYTES), file.read()
        if hashlib.sha256(data).digest() != digest:
            raise self._create_error(
                get_state_directory(source),
                "its checksum is wrong; restore an intact generation with `secagg site state "
                "restore`, or the file from a backup, or move it away to use the initial state",
            )
        self.last_digest = digest
        return data

    def write_state(self, source: StateSource, data: bytes) -> None:
        self.serialize_state(source, lambda file: file.write(data))

    def serialize_state(self, source: StateSource, serialize: Callable[[BinaryIO], object]) -> None:
        """Like `write_state`, with one copy of the state in memory."""
        directory, view = get_state_directory(source), get_state_view(source)
        is_read_only = _is_state_read_only or is_further_rank() or (view and view.is_snapshot)
        if directory is not None and is_read_only:
            return
        buffer = io.BytesIO()
        buffer.write(bytes(DIGEST_BYTES))
        serialize(buffer)
        content = buffer.getbuffer()
        content[:DIGEST_BYTES] = digest = hashlib.sha256(content[DIGEST_BYTES:]).digest()
        if view is not None:
            _require_open_call(view)
            approve_late_write(view.directory / self._name, digest)
            write_durably(view.directory / self._name, content)
        elif directory is not None:
            write_durably(directory / self._name, content)
        else:
            self._content = bytes(content)
        self.last_digest = digest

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


def _require_open_call(view: StateView) -> None:
    if not view.directory.is_dir():
        raise ConfigurationError(
            f"cannot use the saved state, because {view.directory} does not exist: either this "
            "context is of a call that has ended, or the site cannot write to that disk"
        )


def save_state(context: TrainContext, data: bytes) -> None:
    """Replace the trainer's own state. Other readers see `data` once this call has succeeded."""
    StateFile(CUSTOM_STATE_NAME).write_state(_require_directory(context), data)


def load_state(context: TrainContext) -> bytes | None:
    """Return what this call or the last successful one passed to `save_state`, or None."""
    return StateFile(CUSTOM_STATE_NAME).read_state(_require_directory(context))


def _require_directory(context: TrainContext) -> TrainContext:
    if context.data_directory is None:
        raise ConfigurationError("context.data_directory is None, expected a directory")
    return context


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
