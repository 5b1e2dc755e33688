"""One node's uploads in one run, and every decision about them. No I/O; the caller passes the time.

    IDLE <-> RESERVED -> RECEIVING -> COMPLETE <-> ADDED -> committed, and forgotten

An upload returns to IDLE when its site stops sending or its file proves corrupt, and to COMPLETE
when the running sum is rebuilt. It is forgotten at any stage once its slot closes.

Invariant: while `is_sum_valid`, the running sum holds exactly the members of this node's committed
checkpoint and the ADDED uploads. Only the committed state ends a checkpoint, never a response.

An upload starts if all files, at their sites' rates, fit into the disk budget until its checkpoint.
The runs of all jobs share that budget, and each also has a small part that no other run can take.
A site that waits too long for space tries the next node, and this node deletes the idle prefixes
that keep the upload from fitting. New uploads also wait while too many complete ones are
uncommitted.

A checkpoint is due some time after the oldest addition. It is due at once if that backlog is nearly
full, if an upload waits for disk space or a buffer, or if every awaited upload is on a node.
In the last case it replaces one that is still on its way to a distant replica, whose transfer would
otherwise precede its own. A checkpoint that a leader may have received is never replaced.

A mirror gets the prefix that a site could not send again before the slowest upload is expected to
end, and all of a narrow upload. Nothing is mirrored if a whole repeat is quick, and only slow
uploads are while others wait for bandwidth. On a full link, only a minority of narrow uploads is.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import cached_property

from secagg.coordinator.ingest.messages import MirrorRange
from secagg.protocol.rounds.pacing import (
    MIN_QUEUED_BYTES,
    RATE_VARIATION,
    get_slack_seconds,
    get_transfer_seconds,
    is_slow,
)
from secagg.protocol.rounds.rates import RateEstimator
from secagg.protocol.rounds.view import RunView

_DISK_FRACTION = 0.7
"""Of the space that is free or staged. The rest is for blobs and the store."""
_NARROW_DISK_FRACTION = 0.85
"""The same for a narrow upload, for which its round waits. Faster uploads of an earlier job would
otherwise delay it, although their files are deleted long before it has filled its own."""
_NARROW_MIRROR_DISK_FRACTION = (_DISK_FRACTION + _NARROW_DISK_FRACTION) / 2
"""The same for its mirror, without which a lost node doubles the longest upload of the round."""
_MAX_NARROW_SHARE = 1 / 4
"""Of the sample, for that fraction to apply. Congested nodes make many sites look slow, and all
those mirrors would add to the congestion."""
_GUARANTEED_DISK_FRACTION = 0.1
"""Of that space, divided among the open runs. Another job's slow uploads can hold the whole budget
for longer than a short round lasts."""
_MIN_UNCOMMITTED_COUNT = 32
_MIN_UNCOMMITTED_BYTES = 2**30
"""New uploads wait above the larger of these two limits, which bound the dirty page cache."""
_CHECKPOINT_FRACTION = 0.75
"""Of that limit. A checkpoint is due earlier, so that uploads continue while it commits."""
_CHECKPOINT_BYTES_PER_SECOND = 2e6
"""Checkpoints are spaced to replicate at most this, up to `get_stall_seconds` apart."""
_MIN_CHECKPOINT_SECONDS = 0.1
_LONG_UPLOAD_MEMORY_FRACTION = 0.5
"""Long uploads start first. They leave the rest to short ones, which reuse a buffer more often."""
_MIN_FREED_BUFFER_COUNT = 8
"""A checkpoint that frees as many buffers writes a quarter of what their uploads would."""


class Stage(Enum):
    IDLE = auto()
    """A mirror, or a prefix whose site has left. It claims no more disk space than it has."""
    RESERVED = auto()
    RECEIVING = auto()
    COMPLETE = auto()
    ADDED = auto()


_INCOMING_STAGES = (Stage.RESERVED, Stage.RECEIVING)
_WHOLE_STAGES = (Stage.COMPLETE, Stage.ADDED)


@dataclass(eq=False)
class Upload:
    slot: int
    size: int
    stage: Stage = Stage.IDLE
    updated_at: float = 0.0
    """The time of the last byte or change of stage."""
    staged_size: int = 0
    mirrored_size: int | None = None
    """None until the mirror node has told it."""
    omitted_offset: int | None = None
    """Where the zeros of an added upload's omitted slices begin. No mirror needs them."""
    is_in_memory: bool = False
    is_verified: bool = False
    corruption_count: int = 0
    link: RateEstimator = field(default_factory=RateEstimator)

    @property
    def disk_size(self) -> int:
        return 0 if self.is_in_memory else self.staged_size

    def predict_size(self, seconds: float) -> float:
        """Return the bytes on the disk."""
        if self.stage not in _INCOMING_STAGES or self.is_in_memory:
            return self.disk_size
        return min(self.size, self.staged_size + seconds * (self.link.rate or math.inf))


class IngestState:
    """The state machine of one node's uploads in one run, without I/O.

    The `record_*` methods take what has happened. The others decide which upload is admitted, added
    or mirrored next, and when a checkpoint is due.
    """

    def __init__(
        self, run: RunView, list_other_states: Callable[[], Sequence["IngestState"]] = tuple
    ) -> None:
        """`list_other_states` returns this node's states of the other jobs' open runs."""
        self._list_other_states = list_other_states
        self.run, self._settings = run, run.attempt.settings
        self.uploads: dict[int, Upload] = {}
        self._uploads_by_stage: dict[Stage, dict[int, Upload]] = {stage: {} for stage in Stage}
        self._disk_size = 0
        """The bytes that are free, or that hold the staged uploads of any open run."""
        self.is_sum_valid = True
        self._needs_memory = False
        """Whether a short upload has found no buffer since the last checkpoint was committed."""
        self.sequence_number = 0
        self.pending_slots: frozenset[int] = frozenset()
        """The new members of checkpoint `sequence_number`, while that may still commit."""
        self._is_replaceable = False
        """Whether that checkpoint may be abandoned. No leader has received it then."""
        self._committed_at = -math.inf
        sum_size = run.upload_format.sum_size
        self._max_uncommitted_count = max(
            _MIN_UNCOMMITTED_COUNT, _MIN_UNCOMMITTED_BYTES // sum_size
        )
        self._checkpoint_seconds = min(
            max(sum_size / _CHECKPOINT_BYTES_PER_SECOND, _MIN_CHECKPOINT_SECONDS),
            get_stall_seconds(run),
        )

    def is_open(self, slot: int) -> bool:
        return 0 <= slot < len(self.run.open_slots) and bool(self.run.open_slots[slot])

    def get_upload(self, slot: int) -> Upload:
        """The upload of a closed slot is not recorded, so that changes to it have no effect."""
        if (upload := self.uploads.get(slot)) is None:
            is_open = self.is_open(slot)
            upload = Upload(slot, self.run.upload_format.get_upload_size(slot) if is_open else 0)
            if is_open:
                self.uploads[slot] = self._uploads_by_stage[Stage.IDLE][slot] = upload
        return upload

    def iterate_uploads(self, *stages: Stage) -> Iterator[Upload]:
        """Within a stage, in the order in which they entered it."""
        for stage in stages:
            yield from self._uploads_by_stage[stage].values()

    def _set_stage(self, upload: Upload, stage: Stage, now: float) -> None:
        if self._uploads_by_stage[upload.stage].pop(upload.slot, None) is not None:
            self._uploads_by_stage[stage][upload.slot] = upload
            upload.stage, upload.updated_at = stage, now

    # Admission

    def set_free_size(self, free_size: int) -> None:
        self._disk_size = free_size + sum(
            upload.disk_size
            for state in (self, *self._list_other_states())
            for upload in state.uploads.values()
        )

    def exceeds_disk_budget(self, slot: int) -> bool:
        """Whether the upload would not fit even if it were the only one."""
        return self.get_upload(slot).size > _DISK_FRACTION * self._disk_size

    def reserve_upload(self, slot: int, rate: int, now: float) -> bool:
        """Admit the upload if all files fit until its checkpoint; otherwise return False.

        A fast upload may thus use the space that slow ones have reserved but not yet filled.
        """
        upload = self.get_upload(slot)
        upload.link.add_lower_bound(rate, now)
        if upload.stage is Stage.IDLE:
            if not self.has_space(slot, rate):
                return False
            self._set_stage(upload, Stage.RESERVED, now)
        return True

    def has_space(self, slot: int, rate: int) -> bool:
        """Whether `reserve_upload` would admit the idle upload."""
        return self._predict_spare_size(self.get_upload(slot), rate) >= 0

    def select_memory_fraction(self, slot: int, rate: int, now: float) -> float:
        """Return the part of the upload memory within which the upload gets a buffer.

        A restart of the whole node loses its memory, so a slow or unmeasured upload gets a file,
        from which it can resume. A small one would not repay a huge page.
        """
        transfer = (size := self.get_upload(slot).size, rate)
        seconds_left = self.run.attempt.upload_deadline - now
        if size < MIN_QUEUED_BYTES or not rate or is_slow(seconds_left, transfer):
            return 0.0
        is_long = get_transfer_seconds(transfer) > RATE_VARIATION * get_stall_seconds(self.run)
        return _LONG_UPLOAD_MEMORY_FRACTION if is_long else 1.0

    def request_memory(self) -> bool:
        """Advance the next checkpoint, or return False if none would free enough buffers."""
        buffer_count = sum(upload.is_in_memory for upload in self.uploads.values())
        self._needs_memory = buffer_count >= _MIN_FREED_BUFFER_COUNT
        return self._needs_memory

    def evict_prefixes(self, waiting_slot: int, rate: int) -> list[int]:
        """Return the idle slots to delete so that `waiting_slot` fits, or none if it cannot."""
        waiting = self.get_upload(waiting_slot)
        prefixes = [
            item
            for item in self.iterate_uploads(Stage.IDLE)
            if item is not waiting and not item.is_in_memory
        ]
        spare_size = self._predict_spare_size(waiting, rate)
        spare_size += sum(upload.staged_size for upload in prefixes)
        if spare_size < 0:
            return []
        slots = []
        for upload in sorted(prefixes, key=lambda item: -item.staged_size):
            if upload.staged_size <= spare_size:
                spare_size -= upload.staged_size
            else:
                upload.staged_size = 0
                slots.append(upload.slot)
        return slots

    @cached_property
    def _has_few_narrow_uploads(self) -> bool:
        size = self.run.context.size
        return sum(map(self.run.upload_format.is_narrow, range(size))) <= _MAX_NARROW_SHARE * size

    def has_mirror_space(self, byte_count: int, is_narrow: bool = False) -> bool:
        """Mirrors are optional. Unless narrow, they leave half of the budget to later sites."""
        is_preferred = is_narrow and self._has_few_narrow_uploads
        fraction = _NARROW_MIRROR_DISK_FRACTION / _DISK_FRACTION if is_preferred else 1 / 2
        budget = self._predict_budget(math.inf, fraction)
        return self._predict_disk_usage(math.inf) + byte_count <= budget

    def _predict_spare_size(self, upload: Upload, rate: int) -> float:
        """Return the budget that would remain at the checkpoint of the idle `upload`."""
        missing_size = upload.size - upload.staged_size
        seconds = get_transfer_seconds((missing_size, rate)) if rate else math.inf
        seconds += self._checkpoint_seconds
        is_narrow = self.run.upload_format.is_narrow(upload.slot)
        fraction = _NARROW_DISK_FRACTION / _DISK_FRACTION if is_narrow else 1.0
        budget = self._predict_budget(seconds, fraction)
        return budget - self._predict_disk_usage(seconds) - missing_size

    def _predict_budget(self, seconds: float, fraction: float = 1.0) -> float:
        """Return what the other runs leave of `fraction` of the budget after `seconds`."""
        others = self._list_other_states()
        other_size = sum(state._predict_disk_usage(seconds) for state in others)
        return max(
            fraction * _DISK_FRACTION * self._disk_size - other_size,
            min(fraction, 1.0) * _GUARANTEED_DISK_FRACTION * self._disk_size / (1 + len(others)),
        )

    def _predict_disk_usage(self, seconds: float) -> float:
        return sum(upload.predict_size(seconds) for upload in self.uploads.values())

    def _list_uncommitted_times(self) -> list[float]:
        """Return since when each whole upload has waited for a checkpoint, oldest first."""
        return sorted(upload.updated_at for upload in self.iterate_uploads(*_WHOLE_STAGES))

    def has_backlog(self, now: float) -> bool:
        """Whether more uploads await a checkpoint than the next one needs, and commits go on."""
        times = self._list_uncommitted_times()
        if len(times) <= self._max_uncommitted_count:
            return False
        started_at = max(times[self._max_uncommitted_count], self._committed_at)
        return now < started_at + self._settings.liveness_timeout_seconds

    # Reception

    def record_progress(self, slot: int, offset: int, byte_count: int, now: float) -> None:
        upload = self.get_upload(slot)
        if upload.stage in _WHOLE_STAGES:
            return
        if byte_count:
            upload.staged_size, upload.updated_at = max(upload.staged_size, offset), now
        if upload.stage is Stage.RECEIVING:
            upload.link.add_bytes(byte_count, now)
        elif byte_count:
            upload.link.start_transfer(now)
            self._set_stage(upload, Stage.RECEIVING, now)

    def record_file_size(self, slot: int, size: int, now: float) -> None:
        upload = self.get_upload(slot)
        if upload.stage not in _WHOLE_STAGES:
            upload.staged_size = size
            if size >= upload.size:
                self._set_stage(upload, Stage.COMPLETE, now)

    def cancel_reservation(self, slot: int, now: float) -> None:
        if (upload := self.get_upload(slot)).stage in _INCOMING_STAGES:
            self._set_stage(upload, Stage.IDLE, now)

    def expire_reservations(self, now: float) -> None:
        for upload in list(self.iterate_uploads(*_INCOMING_STAGES)):
            if now - upload.updated_at > get_stall_seconds(self.run):
                self._set_stage(upload, Stage.IDLE, now)

    # Summation

    def select_complete_upload(self) -> Upload | None:
        """Return the oldest complete upload that needs to be verified or added."""
        uploads = self.iterate_uploads(Stage.COMPLETE)
        return next((item for item in uploads if self.is_sum_valid or not item.is_verified), None)

    def record_verification(self, upload: Upload, now: float, *, is_added: bool) -> None:
        upload.is_verified = True
        if is_added:
            self._set_stage(upload, Stage.ADDED, now)

    def record_corruption(
        self, upload: Upload, remaining_size: int, now: float, *, is_added: bool
    ) -> None:
        """`remaining_size` is that of a truncated file, whose prefix the site need not repeat."""
        self.is_sum_valid &= not is_added
        upload.staged_size, upload.is_verified = remaining_size, False
        upload.is_in_memory &= remaining_size > 0
        upload.corruption_count += 1
        self._set_stage(upload, Stage.IDLE, now)

    def get_checkpoint_delay(self, now: float, *, should_flush: bool, needs_disk: bool) -> float:
        """Return the seconds until a checkpoint is due."""
        added = list(self.iterate_uploads(Stage.ADDED))
        if not added or self.pending_slots or not self.is_sum_valid:
            return math.inf
        if len(added) >= _CHECKPOINT_FRACTION * self._max_uncommitted_count:
            return 0.0
        if self._uploads_by_stage[Stage.COMPLETE]:
            return math.inf
        if should_flush or needs_disk:
            return 0.0
        buffer_count = sum(upload.is_in_memory for upload in added)
        if self._needs_memory and buffer_count >= _MIN_FREED_BUFFER_COUNT:
            return 0.0
        return max(0.0, added[0].updated_at + self._checkpoint_seconds - now)

    def is_commit_overdue(self, now: float, leaderless_at: float) -> bool:
        """Whether this node has stopped committing. The time without a leader does not count."""
        if not (times := self._list_uncommitted_times()):
            return False
        due_at = max(times[0] + self._checkpoint_seconds, self._committed_at, leaderless_at)
        return now > due_at + get_stall_seconds(self.run)

    def get_commit_delay(self, now: float, leaderless_at: float) -> float:
        """Return how long the checkpoint of the oldest whole upload has been due."""
        times = self._list_uncommitted_times()
        return now - max(times[0] + self._checkpoint_seconds, leaderless_at) if times else 0.0

    def begin_checkpoint(self, *, is_replaceable: bool = False) -> None:
        self.sequence_number += 1
        self.pending_slots = frozenset(self._uploads_by_stage[Stage.ADDED])
        self._is_replaceable = is_replaceable

    def begin_submission(self, sequence_number: int) -> bool:
        """Return whether that checkpoint is still pending. It is then no longer replaceable."""
        if is_pending := sequence_number == self.sequence_number and bool(self.pending_slots):
            self._is_replaceable = False
        return is_pending

    def abandon_incomplete_checkpoint(self, now: float) -> None:
        """Abandon a replaceable checkpoint that lacks added uploads, so that the last one is due.

        Near the deadline it is kept, because its replacement might commit too late.
        """
        if (
            self._is_replaceable
            and self.is_sum_valid
            and not self._uploads_by_stage[Stage.COMPLETE]
            and len(self._uploads_by_stage[Stage.ADDED]) > len(self.pending_slots)
            and now + get_stall_seconds(self.run) < self.run.attempt.upload_deadline
        ):
            self.pending_slots = frozenset()

    def adopt_view(self, run: RunView, committed_sequence_number: int, now: float) -> list[int]:
        """Return the slots whose files are no longer needed.

        `committed_sequence_number` is that of this node's checkpoint in `run`, or 0.
        """
        self.run, committed_slots = run, frozenset[int]()
        if self.pending_slots and committed_sequence_number == self.sequence_number:
            committed_slots, self.pending_slots = self.pending_slots, frozenset()
            self._committed_at = now
            self._needs_memory = False
        for slot in self._uploads_by_stage[Stage.ADDED].keys() - committed_slots:
            if not run.open_slots[slot]:
                self.is_sum_valid = False
        # The leader refuses every checkpoint with a new member whose slot is closed.
        if not all(run.open_slots[slot] for slot in self.pending_slots):
            self.pending_slots = frozenset()
        closed_slots = [slot for slot in self.uploads if not run.open_slots[slot]]
        for slot in closed_slots:
            del self._uploads_by_stage[self.uploads.pop(slot).stage][slot]
        return closed_slots

    def record_sum_reset(self, now: float) -> None:
        """The running sum equals the committed checkpoint again."""
        for upload in list(self.iterate_uploads(Stage.ADDED)):
            self._set_stage(upload, Stage.COMPLETE, now)
        self.is_sum_valid = True

    # Mirroring

    def plan_mirrors(
        self, now: float, expected_end: float, *, is_congested: bool, is_link_full: bool = False
    ) -> list[MirrorRange]:
        """Return the bytes that sites could not send again by `expected_end`, least slack first.

        A narrow upload is mirrored whole: the round waits for its link, whose rate may vary.
        A short upload is mirrored only as far as its repetition would miss the upload deadline.
        An empty range asks the mirror node for the size of its copy. The last byte is never
        mirrored, so that the copy is not added there too.
        """
        settings, deadline = self._settings, self.run.attempt.upload_deadline
        # A loss is noticed up to the liveness timeout late, and the next plan is a heartbeat away.
        repeat_deadline = deadline - settings.liveness_timeout_seconds
        ranges = []
        for upload in self.iterate_uploads(Stage.RECEIVING, *_WHOLE_STAGES):
            is_narrow = self.run.upload_format.is_narrow(upload.slot)
            if is_link_full and not (is_narrow and self._has_few_narrow_uploads):
                continue
            repeat = (upload.size, upload.link.rate)
            repeat_seconds = get_transfer_seconds(repeat)
            is_short = repeat_seconds < settings.liveness_timeout_seconds
            if repeat_seconds < settings.heartbeat_seconds or (
                is_congested and (is_short or not is_slow(deadline - now, repeat))
            ):
                continue
            end = repeat_deadline if is_short else min(expected_end, repeat_deadline)
            is_whole = not is_short and is_narrow
            start = upload.mirrored_size or 0
            slack_seconds = get_slack_seconds(
                0.0 if is_whole else end - now - settings.heartbeat_seconds,
                (upload.size - start, upload.link.rate),
            )
            stop = start + math.ceil(-slack_seconds * upload.link.rate)
            max_size = upload.omitted_offset or upload.size - 1
            if (stop := min(stop, upload.staged_size, max_size)) > start:
                stop = start if upload.mirrored_size is None else stop
                ranges.append((slack_seconds, MirrorRange(upload.slot, start, stop)))
        return [item for _, item in sorted(ranges)]

    def forget_mirrors(self) -> None:
        for upload in self.uploads.values():
            upload.mirrored_size = None


def get_stall_seconds(run: RunView) -> float:
    """Return how long a transfer may make no progress before it is abandoned."""
    return 2 * run.attempt.settings.liveness_timeout_seconds
