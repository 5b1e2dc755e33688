"""The saved states of calls that neither an attempt nor an earlier upload could judge.

Such a state is committed, because it may hold what makes the next call punctual. It stays
provisional until the site uploads. Until then, the site returns to the state before it if the
call's own update dwarfs the federation's whole model. A later outlier is no evidence against it,
because that call's data may be the cause.
"""

import contextlib
import sys
from collections.abc import Callable
from pathlib import Path

import msgspec

from secagg.site.trainers.size_history import MAX_GROWTH_FACTOR
from secagg.site.trainers.state_generations import MAX_GENERATION_COUNT
from secagg.storage.files import write_durably

_FILE_NAME = "provisional-states.json"


class _Entry(msgspec.Struct):
    previous_state_id: str
    update_norm: float
    base_version: int


class _Record(msgspec.Struct):
    entries: dict[str, _Entry] = {}
    """By the ID of the state that the call saved, the oldest first."""
    reverted_norm: float = 0.0
    """A norm that returns after a revert is the site's own scale, and is left to an attempt."""


class ProvisionalStates:
    def __init__(self, directory: Path) -> None:
        self._path = directory / _FILE_NAME
        self._record = _Record()
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            self._record = msgspec.json.decode(self._path.read_bytes(), type=_Record)

    def __bool__(self) -> bool:
        return bool(self._record.entries)

    def add_state(
        self, state_id: str, previous_state_id: str, update_norm: float, base_version: int
    ) -> None:
        if state_id != previous_state_id:
            finite_norm = min(sys.float_info.max, update_norm)  # For JSON.
            entry = _Entry(previous_state_id, finite_norm, base_version)
            entries = self._record.entries | {state_id: entry}
            self._record.entries = dict(list(entries.items())[-MAX_GENERATION_COUNT:])
            self._write_record()

    def confirm_states(self) -> None:
        if self._record != _Record():
            self._record = _Record()
            self._write_record()

    def revert_diverged_state(
        self,
        state_id: str,
        base_version: int,
        measure_base_norm: Callable[[], float],
        restore_state: Callable[[str], bool],
    ) -> bool:
        """Return whether `state_id`, the current state, was replaced by an earlier one."""
        if state_id not in self._record.entries:
            return False
        if later := [
            item for item in self._record.entries.values() if item.base_version > base_version
        ]:
            for item in later:  # A recovery has discarded their bases.
                item.base_version = base_version
            self._write_record()
        entries = dict(self._record.entries)
        diverged_entries: list[_Entry] = []
        # A model of zeros has no scale yet.
        limit = MAX_GROWTH_FACTOR * max(measure_base_norm(), self._record.reverted_norm)
        while (entry := entries.pop(state_id, None)) is not None:
            # Until a version follows the call, the model says nothing about the others' updates.
            if entry.base_version == base_version or not 0 < limit < entry.update_norm:
                break
            diverged_entries.append(entry)
            state_id = entry.previous_state_id
        if not diverged_entries:
            return False
        is_restored = restore_state(state_id)
        self._record.entries = entries | ({state_id: entry} if entry else {})
        self._record.reverted_norm = max(item.update_norm for item in diverged_entries)
        self._write_record()
        return is_restored

    def _write_record(self) -> None:
        with contextlib.suppress(OSError):  # The record in memory serves until a restart.
            write_durably(self._path, msgspec.json.encode(self._record))
