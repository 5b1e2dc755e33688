"""The changes that tasks make to the replicated state, as pure functions."""

import dataclasses
from collections.abc import Mapping

from msgspec import UNSET
from msgspec.structs import asdict, replace

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import describe_unknown_job
from secagg.protocol.membership import Policy
from secagg.protocol.operations import AuditRecord
from secagg.protocol.privacy.spending import MAX_CHARGED_ABORT_COUNT, SpendingRecord
from secagg.protocol.rounds.state import ClusterState, get_audit_key
from secagg.protocol.rounds.state_size import describe_oversized_change
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.tasks.records import TaskRecord, get_task_key
from secagg.protocol.tasks.request import (
    MAX_OPEN_TASK_COUNT,
    AuthorizedTask,
    OpenTask,
    TaskRequest,
)
from secagg.protocol.wire import encode

_RESERVED_TASK_COUNT = 2
"""Scheduled evaluations leave room for this many tasks of an operator."""


def open_task(state: ClusterState, task: AuthorizedTask, now: float) -> Proposal:
    """`state` is of any job. The caller has verified `task`, and that its ID is new."""
    request = task.request
    for job in (request.job, *(item.job for item in request.models if item.job)):
        if job not in state.job_names:
            raise ConfigurationError(describe_unknown_job(job, state.job_names))
    if state.awaits_incarnation:
        raise ConfigurationError(
            "the authority has not confirmed the latest recovery; run `secagg authority sync`"
        )
    if len(state.open_tasks) >= MAX_OPEN_TASK_COUNT:
        raise ConfigurationError(
            f"the maximum of {MAX_OPEN_TASK_COUNT} tasks is already open; repeat the command when "
            "`secagg status` shows fewer"
        )
    changed = replace(state, open_tasks=(*state.open_tasks, OpenTask(task, now)))
    if refusal := describe_oversized_change(state, changed):
        raise ConfigurationError(refusal)
    return Proposal(changed)


def record_checkpoint(
    state: ClusterState, changed: OpenTask, spending: SpendingRecord | None
) -> Proposal:
    """One entry holds an attempt's charge and its setup, so no failover wastes the charge."""
    open_tasks = (changed if item.task_id == changed.task_id else item for item in state.open_tasks)
    records = {spending.key: encode(spending)} if spending else {}
    return Proposal(replace(state, open_tasks=tuple(open_tasks)), records=records)


def close_task(
    state: ClusterState, record: TaskRecord, parts: Mapping[str, bytes], charged_attempt_count: int
) -> Proposal:
    """`parts` are those of the result that the ledger still lacks, by key."""
    task_id, job = record.request.task_id, record.request.job
    if record.task.signed_policy and charged_attempt_count:
        counts = dict(state.evaluation_abort_counts)
        counts[job] = counts.get(job, 0) + charged_attempt_count if record.failure else 0
        state = replace(state, evaluation_abort_counts=counts)
    if record.task.signed_policy:
        jobs = [name for name in state.failed_evaluation_jobs or () if name != job]
        jobs += [job] if record.failure else []
        state = replace(state, failed_evaluation_jobs=tuple(jobs) or UNSET)
    open_tasks = tuple(item for item in state.open_tasks if item.task_id != task_id)
    records = {**parts, get_task_key(task_id): encode(record)}
    return Proposal(replace(state, open_tasks=open_tasks), records=records)


def add_task_audit_record(
    proposal: Proposal,
    command: str,
    request: TaskRequest,
    operator: str,
    key_fingerprint: str,
    now: float,
    sequence_number: int,
) -> Proposal:
    values = asdict(request) | {
        "task_id": request.task_id.hex(),
        "models": {item.label: item.model.digest.hex() for item in request.models},
    }
    del values["federation_id"], values["min_roster_serial"]
    record = AuditRecord(
        sequence_number=sequence_number,
        time=now,
        operator=operator,
        key_fingerprint=key_fingerprint,
        command=command,
        values={key: value for key, value in values.items() if value not in (None, {})},
    )
    records = {**proposal.records, get_audit_key(sequence_number): encode(record)}
    return dataclasses.replace(proposal, records=records)


def get_due_version(policy: Policy, head_version: int) -> int:
    """Return the newest version whose evaluation the policy schedules, or 0."""
    return head_version - head_version % policy.evaluate_every if policy.evaluate_every else 0


def exceeds_evaluation_aborts(state: ClusterState) -> bool:
    """Whether the job's scheduled evaluations wait for `secagg retry allow`."""
    return state.evaluation_abort_counts.get(state.job, 0) >= MAX_CHARGED_ABORT_COUNT


def can_schedule_evaluation(state: ClusterState) -> bool:
    """Each job has at most one scheduled evaluation open."""
    tasks = [item.task for item in state.open_tasks]
    return (
        not state.awaits_incarnation
        and not exceeds_evaluation_aborts(state)
        and len(tasks) < MAX_OPEN_TASK_COUNT - _RESERVED_TASK_COUNT
        and not any(task.signed_policy and task.request.job == state.job for task in tasks)
    )
