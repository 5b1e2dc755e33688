"""What a successor needs to resume a task: two blobs on a majority, which `OpenTask` names.

They hold public keys, encrypted shares and one masked sum, and never a revealed share.
"""

from typing import NamedTuple

from secagg.protocol.manifest import Statement
from secagg.protocol.membership import Roster
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.wire import Count, Document


class Abort(Document, frozen=True):
    cause: str
    is_sum_corrupt: bool = False
    """Whether a site's upload or shares were wrong, and nothing names that site."""
    faulty_index: Count | None = None
    """The roster index of the site whose shares were wrong, if that is known."""


class AttemptSetup(Document, frozen=True, kw_only=True):
    """Constant from the first request for an upload on. Sites are identified by position."""

    descriptor: bytes
    roster: Roster
    encoded_layout: bytes
    key_table: bytes
    key_holders: bytes
    mask_key_bundles: dict[Count, bytes]
    """Of the participants."""


class AttemptProgress(Document, frozen=True, kw_only=True):
    part_sums: list[bytes]
    self_mask_bundles: dict[Count, bytes]
    """Of the sites in `part_sums`, which are complete groups."""
    abandoned_positions: list[Count]
    statement: Statement | None
    """Once the survivor set is frozen."""


class TaskProgress(Document, frozen=True, kw_only=True):
    """Sites are identified by roster index."""

    task_id: bytes
    epoch: Count
    """With `task_id`, it gives each checkpoint its own blob, which only that one's end deletes."""
    aborts: list[Abort]
    failures: dict[Count, TaskExclusion]
    exclusions: dict[Count, TaskExclusion]
    attempt: AttemptProgress | None


class TaskCheckpoint(NamedTuple):
    progress: TaskProgress
    setup: AttemptSetup | None
    """Present if and only if `progress.attempt` is."""
