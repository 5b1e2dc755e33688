"""Earlier generations of the trainer's state files, as the agent and `secagg site state` see them.

A generation is the state from which a call started. It is a directory `data/generations/NUMBER`
with a hard link to each state file, so recording one copies nothing. A failed call is undone by
linking its generation back, and adds none: however long a site fails, it loses no generation.

An empty file names that generation until the call has returned or is undone. If the agent itself
ends before then, its successor finds the file and undoes the call.

The site never returns to an older generation by itself. It cannot tell a state that has diverged
from an outage of the trainer's data, and a wrong guess would be counted as its training.
"""

import contextlib
import logging
import os
import shutil
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec

from secagg.errors import ConfigurationError
from secagg.site.trainer_state import DIGEST_BYTES, STATE_FILE_NAMES
from secagg.site.training import TRAINER_DIRECTORY_NAME
from secagg.storage.files import TEMPORARY_SUFFIX, sync_directory, write_durably

logger = logging.getLogger(__name__)

MAX_GENERATION_COUNT = 64
MAX_TOTAL_BYTES = 2**30
MIN_GENERATION_COUNT = 4
"""These are retained even above `MAX_TOTAL_BYTES`, unless the disk is nearly full."""
_FREE_SPACE_FACTOR = 2
"""The disk must have room for this many further copies of the state."""
_FORMAT_VERSION = 1
_RECORD_NAME = "generation.json"
_STAGING_NAME = "staging"
_FAILURE_MARKER_NAME = "previous-call-failed"
_OPEN_CALL_PREFIX = "open-call-"
"""The number of the call's generation follows, or 0 if the call started without a state."""
_INTERRUPTED_NAME = "interrupted"


class _Record(msgspec.Struct):
    format_version: int
    base_version: int | None


@dataclass(frozen=True)
class Generation:
    number: int
    path: Path

    def read_base_version(self) -> int | None:
        """Return the base version of the first call that started from this state, if known."""
        try:
            record = msgspec.json.decode((self.path / _RECORD_NAME).read_bytes(), type=_Record)
        except (OSError, ValueError, msgspec.DecodeError):
            return None
        return record.base_version if record.format_version == _FORMAT_VERSION else None


def list_state_files(directory: Path) -> list[Path]:
    return [directory / name for name in STATE_FILE_NAMES if (directory / name).is_file()]


def _measure_size(directory: Path) -> int:
    return sum(path.stat().st_size for path in list_state_files(directory))


def _identify_state(directory: Path) -> dict[str, tuple[bytes, int]]:
    """Return the stored digest and the size of each state file."""
    identities = {}
    for path in list_state_files(directory):
        with path.open("rb") as file:
            identities[path.name] = file.read(DIGEST_BYTES), path.stat().st_size
    return identities


def _link_file(source_path: Path, target_path: Path) -> None:
    try:
        os.link(source_path, target_path)
    except OSError:  # `data/trainer` is another mount, or the file system has no hard links.
        shutil.copy2(source_path, target_path)
        with target_path.open("rb") as file:
            os.fsync(file.fileno())


def select_expendable_index(numbers: Sequence[int]) -> int:
    """Return the index of the generation whose deletion leaves the smallest gap for its age.

    Recent generations therefore stay complete, and older ones get ever sparser. Of three or more,
    neither the oldest nor the newest is selected.
    """
    return min(
        range(1, len(numbers) - 1),
        key=lambda index: (
            (numbers[index + 1] - numbers[index - 1]) / (numbers[-1] - numbers[index])
        ),
        default=0,
    )


class StateGenerations:
    """Records the trainer's state files before each call, so that a failed call can be undone.

    The agent calls `begin_call`, and then `end_call` or `undo_call`. Except for listing, the caller
    holds the site's lock, and no call may be running.
    """

    def __init__(self, data_directory: Path) -> None:
        self.trainer_directory = data_directory / TRAINER_DIRECTORY_NAME
        self._directory = data_directory / "generations"
        self._call_generation: Generation | None = None
        """The state from which the latest call started; None if there was no state file."""
        self._has_call_failed: bool | None = None
        """None before this agent's first call. A marker file has the value of the previous agent,
        because a script may call `Site.run` again with the same trainer."""

    def list_generations(self) -> list[Generation]:
        """Return the oldest first."""
        paths = [path for path in self._directory.glob("*") if path.name.isdecimal()]
        generations = [Generation(int(path.name), path) for path in paths]
        return sorted(generations, key=lambda generation: generation.number)

    def is_current(self, generation: Generation) -> bool:
        return _identify_state(generation.path) == _identify_state(self.trainer_directory)

    def begin_call(self, base_version: int) -> bool:
        """Record the state from which a call starts. Return whether the previous call failed."""
        if self._has_call_failed is None:
            self._undo_interrupted_call()
        marker_path = self._directory / _FAILURE_MARKER_NAME
        has_failed = self._has_call_failed
        if has_failed is None:
            has_failed = marker_path.exists()
        self._call_generation = self._record_generation(base_version)
        self._has_call_failed = False
        self._mark_open_call()
        with contextlib.suppress(OSError):
            marker_path.unlink()
        return has_failed

    def end_call(self) -> None:
        """Keep the current state, even if the agent ends now."""
        if paths := self._list_open_call_markers():
            for path in paths:
                path.unlink()
            sync_directory(self._directory)

    def undo_call(self) -> None:
        """Return the state files to what they were in `begin_call`."""
        self._has_call_failed = True
        self._mark_open_call()  # The state may consist of several files.
        try:
            self._install_generation(self._call_generation)
        finally:
            with contextlib.suppress(OSError):
                (self._directory / _FAILURE_MARKER_NAME).touch()
            self.end_call()

    def _list_open_call_markers(self) -> list[Path]:
        return list(self._directory.glob(f"{_OPEN_CALL_PREFIX}*"))

    def _mark_open_call(self) -> None:
        """A disk that cannot store an empty file cannot store a new state either."""
        number = self._call_generation.number if self._call_generation else 0
        with contextlib.suppress(OSError):
            self._directory.mkdir(mode=0o700, exist_ok=True)
            (self._directory / f"{_OPEN_CALL_PREFIX}{number}").touch()
            sync_directory(self._directory)

    def _undo_interrupted_call(self) -> None:
        """Undo a call that an earlier agent left open.

        The owner may have replaced the files since then, so a copy of them remains.
        """
        for marker_path in self._list_open_call_markers():
            number = int(marker_path.name.removeprefix(_OPEN_CALL_PREFIX))
            generation = Generation(number, self._directory / str(number))
            if number and not generation.path.is_dir():
                continue
            paths = list_state_files(self.trainer_directory)
            if paths and not self.is_current(generation):
                copy_directory = self._directory / _INTERRUPTED_NAME
                shutil.rmtree(copy_directory, ignore_errors=True)
                copy_directory.mkdir()
                for path in paths:
                    _link_file(path, copy_directory / path.name)
                logger.warning(
                    "the site ended during a call, so the trainer's state returns to "
                    "generation %d; the replaced files are in %s",
                    number,
                    copy_directory,
                )
            self._call_generation = generation if number else None
            self._install_generation(self._call_generation)
            self._has_call_failed = True

    def restore_generation(self, generation: Generation | None) -> Generation | None:
        """Return the generation that holds the replaced state. None stands for no state at all."""
        replaced_generation = self._record_generation(None, deletes_others=False)
        self.end_call()
        self._install_generation(generation)
        return replaced_generation

    def _install_generation(self, generation: Generation | None) -> None:
        if generation is not None and not generation.path.is_dir():
            raise ConfigurationError(f"{generation.path} was deleted")
        expected_files = _identify_state(generation.path) if generation else {}
        actual_files = _identify_state(self.trainer_directory)
        for name in actual_files.keys() - expected_files.keys():
            (self.trainer_directory / name).unlink()
        for name, identity in expected_files.items():
            assert generation is not None
            # A damaged file may have an intact digest, so only a call's own state is skipped.
            if generation is not self._call_generation or actual_files.get(name) != identity:
                self.trainer_directory.mkdir(mode=0o700, exist_ok=True)
                temporary_path = self.trainer_directory / f".{name}{TEMPORARY_SUFFIX}"
                temporary_path.unlink(missing_ok=True)
                _link_file(generation.path / name, temporary_path)
                temporary_path.replace(self.trainer_directory / name)
                temporary_path.unlink(missing_ok=True)  # A rename onto the same inode keeps it.
        if expected_files or actual_files:
            sync_directory(self.trainer_directory)

    def _record_generation(
        self, base_version: int | None, *, deletes_others: bool = True
    ) -> Generation | None:
        if not (paths := list_state_files(self.trainer_directory)):
            return None
        generations = self.list_generations()
        if not generations or not self.is_current(generations[-1]):
            staging_path = self._directory / _STAGING_NAME
            shutil.rmtree(staging_path, ignore_errors=True)
            self._directory.mkdir(mode=0o700, exist_ok=True)
            if deletes_others:  # It makes room first, because the following steps may need it.
                self._delete_excess_generations(generations, _measure_size(self.trainer_directory))
            staging_path.mkdir()
            for path in paths:
                _link_file(path, staging_path / path.name)
            record = _Record(_FORMAT_VERSION, base_version)
            write_durably(staging_path / _RECORD_NAME, msgspec.json.encode(record))
            number = generations[-1].number + 1 if generations else 1
            generations.append(Generation(number, self._directory / str(number)))
            staging_path.rename(generations[-1].path)
            sync_directory(self._directory)
        return generations[-1]

    def _delete_excess_generations(self, generations: list[Generation], new_size: int) -> None:
        """Delete from the disk and from `generations`. Its newest one always stays."""
        sizes = [_measure_size(generation.path) for generation in generations]
        while len(generations) > 1 and (
            len(generations) >= MAX_GENERATION_COUNT
            or (len(sizes) >= MIN_GENERATION_COUNT and sum(sizes) + new_size > MAX_TOTAL_BYTES)
            or shutil.disk_usage(self._directory).free < _FREE_SPACE_FACTOR * new_size
        ):
            index = select_expendable_index([generation.number for generation in generations])
            # The rename keeps a crash from leaving a generation that lacks one of its files.
            path = generations.pop(index).path.rename(self._directory / _STAGING_NAME)
            shutil.rmtree(path)
            del sizes[index]
