"""The leader's state machine for one task. It has no clock, socket or disk.

1. Every connected site accepts or declines the invitation.
2. The leader *selects* complete groups of accepting sites, and only those run their functions.
   If a site fails within the first timeout, the next group replaces its group. During a second
   timeout, that happens only if too few sites would remain.
3. The most common layout becomes that of the sum, and the sites that have it are the sample of an
   *attempt*, which `attempt.py` runs. If that aborts, the next one omits the sites at fault.

From its first request for an upload on, an attempt has checkpoints, from which a new leader resumes
it. Before that, a new leader starts at step 1, and sites answer from the values that they have
kept. A second sum is as safe as the first: it is another union of complete groups, or the authority
has accepted disclosure.
"""

import functools
import math
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from secagg.errors import ProtocolError
from secagg.protocol.membership import Policy, Roster
from secagg.protocol.parameters import MAX_SAMPLE_SIZE
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.privacy.spending import MAX_CHARGED_ABORT_COUNT, SpendingRecord
from secagg.protocol.tasks.attempt import TaskAttempt
from secagg.protocol.tasks.checkpoint import Abort, TaskCheckpoint, TaskProgress
from secagg.protocol.tasks.context import TaskContext, TaskDescriptor, derive_task_policy
from secagg.protocol.tasks.failures import describe_failure, find_sample_error
from secagg.protocol.tasks.groups import (
    MAX_GROUP_SIZE,
    Group,
    list_enrolled_sites,
    list_usable_groups,
)
from secagg.protocol.tasks.messages import (
    ComputeRequest,
    LayoutAnswer,
    LeaderMessage,
    TaskAcceptance,
    TaskAnswer,
    TaskDismissal,
    TaskWithdrawal,
)
from secagg.protocol.tasks.records import (
    TaskEvidence,
    TaskExclusion,
    TaskStatus,
    decode_layout,
)
from secagg.protocol.tasks.request import OpenTask
from secagg.protocol.wire import compute_digest, encode, pack_indexes

MAX_ABORT_COUNT = 8
_DECLINE_SECONDS = 1.0
"""Another process of a site that has declined, for other jobs, may accept within this time."""
_RECONNECTION_SECONDS = 60.0
"""After an outage, sites connect with a backoff. An earlier leader's task awaits them this long."""
_ISOLATION_PART_COUNT = 5
_FIRST_ISOLATING_FAILURE = 2
"""A first corrupt sum may be an accident that does not repeat."""
_MAX_LISTED_SITE_COUNT = 5


@dataclass(frozen=True)
class TaskOutcome:
    evidence: TaskEvidence | None
    failure: str | None
    site_count: int
    exclusions: dict[TaskExclusion, bytes]
    is_refused: bool = False
    """See `TaskRecord`."""


class TaskLeader:
    """Takes one task from its invitation to its outcome, in one or more attempts.

    Sites are identified by roster index. After each call, the caller commits the results of
    `charge_attempt` and `take_checkpoint`, and then sends that of `build_requests` to each site of
    `take_due_sites`.
    """

    def __init__(
        self,
        open_task: OpenTask,
        roster: Roster,
        roster_digest: bytes,
        *,
        epoch: int,
        answer_timeout_seconds: float,
        now: float,
        spending: SpendingAccount | None = None,
        is_inherited: bool = False,
    ) -> None:
        """`answer_timeout_seconds` is for any step that needs neither a function nor a transfer."""
        self.open_task = open_task
        self.attempt: TaskAttempt | None = None
        self.aborts: list[Abort] = []
        self._request = open_task.task.request
        self._epoch = epoch
        self._answer_timeout_seconds = answer_timeout_seconds
        self._started_at = self._accepted_at = now
        self._failure_deadline = math.inf
        seconds = min(_RECONNECTION_SECONDS, self._request.timeout_seconds)
        seconds = max(seconds, answer_timeout_seconds)
        self._reconnection_deadline = now + seconds if is_inherited else -math.inf
        self._spending = spending or SpendingAccount()
        self._due_sites: set[int] = set()
        self._accepted: set[int] = set()
        self._declined_at: dict[int, float] = {}
        self._failures: dict[int, TaskExclusion] = {}
        """The sites that take no further part."""
        self._compute_deadlines: dict[int, float] = {}
        """Of the sites that were asked for their values, and have not answered."""
        self._layouts: dict[int, bytes] = {}
        """The encoded layout of each site that has its values."""
        self._valid_layouts: dict[bytes, bytes] = {}
        """Equal layouts share one object."""
        self._sum_layout: bytes | None = None
        self._awaited: list[int] = []
        self._exclusions: dict[int, TaskExclusion] = {}
        """Of the latest selection."""
        self._stored_abort_count = 0
        self._roster_digest = b""
        self.set_roster(roster, roster_digest)

    def restore_checkpoint(self, checkpoint: TaskCheckpoint, now: float) -> None:
        """Call this before the first `plan_step`."""
        progress, setup = checkpoint
        self.aborts = list(progress.aborts)
        self._stored_abort_count = len(self.aborts)
        self._failures = dict(progress.failures)
        self._exclusions = dict(progress.exclusions)
        if setup is not None and progress.attempt is not None:
            task = self.open_task.task
            self.attempt = TaskAttempt.resume_attempt(task, setup, progress.attempt, now)
            self._sum_layout = self._valid_layouts[setup.encoded_layout] = setup.encoded_layout
            self._layouts = dict.fromkeys(self.attempt.context.sample, setup.encoded_layout)

    def take_checkpoint(self, *, includes_new_uploads: bool) -> TaskCheckpoint | None:
        """Return what must be committed before the next request is sent, if anything.

        That includes an abort: sites leave an attempt for its successor, so none may resume it.
        """
        attempt = self.attempt
        if not (
            len(self.aborts) > self._stored_abort_count
            or (attempt and attempt.needs_checkpoint)
            or (attempt and attempt.has_unstored_uploads and includes_new_uploads)
        ):
            return None
        self._stored_abort_count = len(self.aborts)
        progress = TaskProgress(
            task_id=self._request.task_id,
            epoch=self._epoch,
            aborts=list(self.aborts),
            failures=dict(self._failures),
            exclusions=dict(self._exclusions),
            attempt=attempt.take_progress() if attempt else None,
        )
        return TaskCheckpoint(progress, attempt.setup if attempt else None)

    def set_roster(self, roster: Roster, roster_digest: bytes) -> None:
        """An open attempt keeps its roster."""
        if roster_digest == self._roster_digest:
            return
        self._roster = roster
        self._roster_digest = roster_digest
        groups = list_usable_groups(roster)
        if self._request.accepts_disclosure:
            groups = [(index,) for index in list_enrolled_sites(roster)]
        # Every leader derives this order, so a successor needs no other site's function.
        self._groups = sorted(
            groups, key=lambda group: compute_digest(self._request.task_id + pack_indexes(group))
        )

    def take_due_sites(self) -> set[int]:
        sites, self._due_sites = self._due_sites, set()
        if (attempt := self.attempt) is not None:
            sites.update(attempt.context.sample[position] for position in attempt.due_positions)
            attempt.due_positions = set()
        return sites

    def build_requests(self, index: int) -> list[LeaderMessage]:
        if reason := self._failures.get(index):
            has_other_layout = reason is TaskExclusion.OTHER_LAYOUT
            return [TaskDismissal(reason, (self._sum_layout or b"") if has_other_layout else b"")]
        if index in self._compute_deadlines:
            return [ComputeRequest()]
        if self.attempt is None or index not in self.attempt.context.position_by_index:
            return []
        return self.attempt.build_requests(self.attempt.context.position_by_index[index])

    def decline_site(self, index: int, reason: TaskExclusion, now: float) -> None:
        """The site has answered its invitation with a withdrawal."""
        if reason is TaskExclusion.NOT_OFFERED:
            self._declined_at.setdefault(index, now)
        else:
            self.exclude_site(index, reason)

    def receive_answer(self, index: int, answer: TaskAnswer, now: float) -> None:
        """Raise ProtocolError for an invalid answer. The caller then excludes the site."""
        match answer:
            case TaskAcceptance():
                if index not in self._accepted:
                    self._accepted_at = now
                    if self.attempt is not None and index in self.attempt.context.position_by_index:
                        self.attempt.progress_at = now  # It was resumed without this site.
                self._accepted.add(index)
                self._due_sites.add(index)
            case TaskWithdrawal():
                self.exclude_site(index, answer.reason)
            case LayoutAnswer():
                if index in self._compute_deadlines:
                    self._record_layout(index, answer.encoded_layout)
            case _ if self.attempt is not None and index in self.attempt.context.position_by_index:
                position = self.attempt.context.position_by_index[index]
                self.attempt.receive_answer(position, answer, now)

    def _record_layout(self, index: int, encoded_layout: bytes) -> None:
        if encoded_layout not in self._valid_layouts:
            if encode(decode_layout(encoded_layout)) != encoded_layout:
                raise ProtocolError("the layout is not in its canonical encoding")
            self._valid_layouts[encoded_layout] = encoded_layout
        self._layouts[index] = self._valid_layouts[encoded_layout]
        del self._compute_deadlines[index]

    def exclude_site(self, index: int, reason: TaskExclusion) -> None:
        self._failures.setdefault(index, reason)
        self._compute_deadlines.pop(index, None)
        self._due_sites.add(index)
        if self.attempt is not None and index in self.attempt.context.position_by_index:
            self.attempt.abandon_site(self.attempt.context.position_by_index[index])

    def plan_step(self, present_sites: Collection[int], now: float) -> TaskOutcome | None:
        """`present_sites` have a control connection, or may be about to open one again."""
        if self.attempt is None:
            return self._plan_sample(present_sites, now)
        self._abandon_late_sites(self.attempt, present_sites, now)
        result = self.attempt.advance(now)
        if isinstance(result, TaskEvidence):
            return self._create_result(self.attempt, result)
        if result is not None:
            self.attempt = None
            self.aborts.append(result)
            if result.faulty_index is not None:
                self.exclude_site(result.faulty_index, TaskExclusion.MASKING_FAILED)
            return self._plan_sample(present_sites, now)
        return None

    def charge_attempt(self) -> SpendingRecord | None:
        """Return the record of an attempt that is about to request private uploads."""
        if (attempt := self.attempt) is None or attempt.spending is None:
            return None
        record = self._spending.charge_attempt(attempt.spending, attempt.context.policy)
        attempt.spending = None
        if record is None:
            self.attempt = None
            self.aborts.append(Abort("a round or another task took a site's last private upload"))
        return record

    def _find_budget_exclusion(self, index: int) -> TaskExclusion | None:
        """A site applies the same rules, but only to the count of its own directory."""
        request = self._request
        if request.privacy is not None:
            is_spent = self._spending.is_budget_spent(self._budget_policy, index)
            return TaskExclusion.PRIVACY_BUDGET if is_spent else None
        requires_noise = self._spending.get_rho(index) and not request.waives_privacy
        return TaskExclusion.REQUIRES_NOISE if requires_noise else None

    @functools.cached_property
    def _budget_policy(self) -> Policy:
        return derive_task_policy(self._request, self._request.min_sample_size)

    def _abandon_late_sites(
        self, attempt: TaskAttempt, present_sites: Collection[int], now: float
    ) -> None:
        for position in list(attempt.list_awaited()):
            if position not in attempt.list_awaited():  # Its group has just been discarded.
                continue
            index = attempt.context.sample[position]
            if index not in self._accepted and now < self._reconnection_deadline:
                continue
            deadline = attempt.progress_at + self._answer_timeout_seconds
            if (started_at := attempt.get_large_upload_start(position)) is not None:
                deadline = max(deadline, started_at + self._request.timeout_seconds)
            if index not in present_sites or index not in self._accepted:
                attempt.abandon_site(position)
                self._exclusions[index] = TaskExclusion.NOT_CONNECTED
            elif now > deadline:
                self.exclude_site(index, TaskExclusion.TIMED_OUT)

    def _find_exclusion(
        self, index: int, present_sites: Collection[int], now: float
    ) -> TaskExclusion | None:
        if now > self._compute_deadlines.get(index, now) + self._answer_timeout_seconds:
            self.exclude_site(index, TaskExclusion.TIMED_OUT)
        if self._sum_layout and self._layouts.get(index, self._sum_layout) is not self._sum_layout:
            self.exclude_site(index, TaskExclusion.OTHER_LAYOUT)
        is_candidate = index in self._accepted and index not in self._failures
        if is_candidate and (reason := self._find_budget_exclusion(index)):
            self.exclude_site(index, reason)
        if index in self._failures:
            return self._failures[index]
        has_declined = now > self._declined_at.get(index, now) + _DECLINE_SECONDS
        if has_declined and index not in self._accepted:
            return TaskExclusion.NOT_OFFERED
        is_silent = now > self._accepted_at + self._answer_timeout_seconds
        if index not in present_sites or (is_silent and index not in self._accepted):
            return TaskExclusion.NOT_CONNECTED
        return None

    def _select_sample(self, present_sites: Collection[int], now: float) -> list[int]:
        """Each replacement gets the whole timeout, so late ones would prolong the task forever."""
        seconds = max(self._request.timeout_seconds, self._answer_timeout_seconds)
        is_early = now < self._started_at + seconds
        selected = self._select_sites(present_sites, now, may_ask_further_sites=is_early)
        end = self._started_at + 2 * (seconds + self._answer_timeout_seconds)
        is_last_chance = not is_early and now < end
        if is_last_chance and self._find_sample_error(selected):
            return self._select_sites(present_sites, now, may_ask_further_sites=True)
        return selected

    def _find_sample_error(self, sites: list[int]) -> str | None:
        organizations = [self._roster.sites[index].organization for index in sites]
        return find_sample_error(self._request, organizations)

    def _is_asked(self, index: int) -> bool:
        return index in self._layouts or index in self._compute_deadlines

    def _select_sites(
        self, present_sites: Collection[int], now: float, *, may_ask_further_sites: bool
    ) -> list[int]:
        """Take the first usable groups, and ask those that have accepted for their values."""
        max_count = max(self._request.sample_size or MAX_SAMPLE_SIZE, self._request.min_sample_size)
        max_count = min(max_count, MAX_SAMPLE_SIZE - MAX_GROUP_SIZE + 1)
        isolated_groups = self._list_isolated_groups()
        self._exclusions = dict.fromkeys(list_enrolled_sites(self._roster), TaskExclusion.NO_GROUP)
        selected: list[int] = []
        for group in self._groups:
            reasons = [self._find_exclusion(index, present_sites, now) for index in group]
            default_reason = None
            if any(reasons):
                default_reason = TaskExclusion.INCOMPLETE_GROUP
            elif group in isolated_groups:
                default_reason = TaskExclusion.FAULT_ISOLATION
            elif len(selected) >= max_count or not (
                may_ask_further_sites or all(map(self._is_asked, group))
            ):
                default_reason = TaskExclusion.NOT_SAMPLED
            for index, reason in zip(group, reasons, strict=True):
                # A selected site that is missing in the end was dropped with its group.
                self._exclusions[index] = reason or default_reason or TaskExclusion.INCOMPLETE_GROUP
            if default_reason is None:
                selected += group
                if self._accepted.issuperset(group):
                    self._request_values(group, now)
        return selected

    def _list_isolated_groups(self) -> set[Group]:
        """After repeated corrupt sums, each attempt omits another part of the groups."""
        failure_count = sum(abort.is_sum_corrupt for abort in self.aborts)
        if failure_count < _FIRST_ISOLATING_FAILURE:
            return set()
        part_count = min(_ISOLATION_PART_COUNT, len(self._groups)) or 1
        return set(self._groups[failure_count % part_count :: part_count])

    def _request_values(self, group: Group, now: float) -> None:
        for index in group:
            if not self._is_asked(index):
                self._compute_deadlines[index] = now + self._request.timeout_seconds
                self._due_sites.add(index)

    def _plan_sample(self, present_sites: Collection[int], now: float) -> TaskOutcome | None:
        selected = self._select_sample(present_sites, now)
        if len(self.aborts) >= MAX_ABORT_COUNT:
            return self._create_failure(f"{len(self.aborts)} attempts aborted", selected)
        charged_count = self._spending.count_task_attempts(self._request.task_id)
        if charged_count >= MAX_CHARGED_ABORT_COUNT:
            text = f"{charged_count} attempts spent privacy budget without a result"
            return self._create_failure(text, selected)
        self._awaited = [index for index in selected if index not in self._layouts]
        if self._awaited or self._awaits_further_failures(selected, present_sites, now):
            return None
        if self._sum_layout is None and self._layouts:
            counts = Counter(self._layouts.values()).most_common(2)
            if len(counts) > 1 and counts[0][1] == counts[1][1]:
                return self._create_failure(
                    "the sites return different names or shapes, and none are the most common",
                    selected,
                )
            self._sum_layout = counts[0][0]
            return self._plan_sample(present_sites, now)
        if cause := self._find_sample_error(selected):
            is_site_absent = TaskExclusion.NOT_CONNECTED in self._exclusions.values()
            if is_site_absent and now < self._reconnection_deadline:
                return None
            return self._create_failure(cause, selected)
        self._open_attempt(sorted(selected), self._sum_layout or b"", now)
        return None

    def _awaits_further_failures(
        self, selected: list[int], present_sites: Collection[int], now: float
    ) -> bool:
        """A task that fails with a function first collects the outcomes of the running calls.

        Its failure would otherwise name only the first site of each group.
        """
        if not self._find_sample_error(selected):
            return False
        if TaskExclusion.FUNCTION_FAILED not in self._failures.values():
            return False
        self._failure_deadline = min(self._failure_deadline, now + self._answer_timeout_seconds)
        if now < self._failure_deadline:
            self._awaited = [index for index in self._compute_deadlines if index in present_sites]
        return bool(self._awaited)

    def _open_attempt(self, sample: list[int], encoded_layout: bytes, now: float) -> None:
        task = self.open_task.task
        descriptor = encode(
            TaskDescriptor(
                request_digest=compute_digest(task.encoded_request),
                roster_digest=self._roster_digest,
                layout_digest=compute_digest(encoded_layout),
                epoch=self._epoch,
                attempt=len(self.aborts) + 1,
                sample=pack_indexes(sample),
            )
        )
        context = TaskContext(descriptor, task, self._roster)
        self.attempt = TaskAttempt(context, descriptor, encoded_layout, now)

    def _list_exclusions(self, survivors: Collection[int]) -> dict[TaskExclusion, list[int]]:
        sites: dict[TaskExclusion, list[int]] = defaultdict(list)
        for index, reason in sorted((self._exclusions | self._failures).items()):
            if index not in survivors:
                sites[reason].append(index)
        return sites

    def _create_result(self, attempt: TaskAttempt, evidence: TaskEvidence) -> TaskOutcome:
        positions = attempt.context.list_positions(evidence.statement.survivors)
        exclusions = self._list_exclusions({attempt.context.sample[item] for item in positions})
        return TaskOutcome(evidence, None, len(positions), _pack_exclusions(exclusions))

    def _create_failure(self, cause: str, selected: list[int]) -> TaskOutcome:
        if self.aborts:
            cause += f"; the last attempt aborted because {self.aborts[-1].cause}"
        exclusions = self._list_exclusions(set(selected))
        is_scheduled = bool(self.open_task.task.signed_policy)
        failure = describe_failure(
            self._request, self._roster, cause, exclusions, is_scheduled=is_scheduled
        )
        return TaskOutcome(None, failure, 0, _pack_exclusions(exclusions))

    def build_status(self) -> TaskStatus:
        attempt, awaited = self.attempt, self._awaited
        if attempt is not None:
            awaited = [attempt.context.sample[item] for item in list(attempt.list_awaited())]
        listed = sorted(awaited)[:_MAX_LISTED_SITE_COUNT]
        return TaskStatus(
            task_id=self._request.task_id.hex(),
            name=self._request.name,
            job=self._request.job,
            opened_at=self.open_task.opened_at,
            step=attempt.step if attempt else "compute",
            awaited_site_count=len(awaited),
            awaited_site_ids=tuple(self._roster.sites[index].site_id for index in listed),
        )


def _pack_exclusions(exclusions: dict[TaskExclusion, list[int]]) -> dict[TaskExclusion, bytes]:
    return {reason: pack_indexes(indexes) for reason, indexes in exclusions.items()}
