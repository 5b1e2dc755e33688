"""What `secagg site state list` shows of one generation of a site's state files."""

import contextlib
import importlib
from dataclasses import dataclass
from pathlib import Path

from secagg.adapters.divergence import ValueCounts
from secagg.errors import ConfigurationError
from secagg.site.trainer_state import FLOWER_STATE_NAME, PYTORCH_STATE_NAME, StateFile
from secagg.site.trainers.state_generations import list_state_files

_MODULE_NAMES = {
    PYTORCH_STATE_NAME: "secagg.adapters.pytorch_state",
    FLOWER_STATE_NAME: "secagg.adapters.flower_state",
}


@dataclass(frozen=True)
class StateSummary:
    saved_at: float | None
    """None, like the next field, if the disk cannot read the state."""
    size_bytes: int | None
    is_intact: bool
    non_finite_counts: dict[str, int] | None
    """By array, if it has any. None, like the next field, if no adapter can read the state."""
    max_magnitude: float | None
    """The largest absolute value that is finite."""


UNREADABLE_SUMMARY = StateSummary(
    saved_at=None, size_bytes=None, is_intact=False, non_finite_counts=None, max_magnitude=None
)


def summarize_state(directory: Path) -> StateSummary | None:
    """Return None if `directory` has no state file."""
    if not (paths := list_state_files(directory)):
        return None
    counts: dict[str, ValueCounts] = {}
    is_intact = True
    for path in paths:
        try:
            data = StateFile(path.name).read_state(directory)
        except ConfigurationError:
            is_intact = False
            continue
        # The extra may be missing, or the state may hold a class of the trainer's own.
        with contextlib.suppress(Exception):
            counts |= importlib.import_module(_MODULE_NAMES[path.name]).count_saved_values(data)
    non_finite_counts = {
        name: count
        for name, item in counts.items()
        if (count := item.nan_count + item.infinity_count)
    }
    return StateSummary(
        saved_at=max(path.stat().st_mtime for path in paths),
        size_bytes=sum(path.stat().st_size for path in paths),
        is_intact=is_intact,
        non_finite_counts=non_finite_counts if counts else None,
        max_magnitude=max((item.max_magnitude for item in counts.values()), default=None),
    )
