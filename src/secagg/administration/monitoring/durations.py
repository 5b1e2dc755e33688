"""Where the time of each attempt went, for `secagg status` and the dashboard."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from secagg.protocol.operations import AttemptRecord

_PLAN = "plan"
PHASE_LABELS = ("keys", "shares", "report", _PLAN, "upload", "confirm", "reveal", "publish")
"""The short steps between the reports and the uploads share the label `plan`."""


@dataclass(frozen=True)
class AttemptDuration:
    attempt: int
    version: int | None
    """The published version; None after an abort."""
    abort_reason: str | None
    seconds: float
    """From the opening to the end."""
    phase_seconds: dict[str, float]
    """By label. It is empty for an attempt of a release before 0.4.0."""


def group_phase_seconds(phase_seconds: Mapping[str, float]) -> dict[str, float]:
    """Return the seconds of each label that was reached, in the order of `PHASE_LABELS`."""
    totals: dict[str, float] = {}
    for phase, seconds in phase_seconds.items():
        label = phase if phase in PHASE_LABELS else _PLAN
        totals[label] = totals.get(label, 0.0) + seconds
    return {label: round(totals[label], 3) for label in PHASE_LABELS if label in totals}


def list_durations(records: Sequence[AttemptRecord]) -> list[AttemptDuration]:
    """Return the newest attempt first. `records` are in the order of their attempts."""
    return [
        AttemptDuration(
            record.attempt,
            record.version,
            record.abort_reason,
            round(record.ended_at - record.opened_at, 3),
            group_phase_seconds(record.phase_seconds),
        )
        for record in reversed(records)
    ]
