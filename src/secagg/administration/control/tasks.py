"""The authority signs a task, submits it and waits for its result."""

import asyncio
import dataclasses
import os
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from secagg.administration.authority.groups import (
    add_evaluation_groups,
    form_groups,
    require_usable_group,
)
from secagg.administration.authority.record import (
    AuthorityLockedError,
    AuthorityState,
    lock_authority,
    lock_authority_path,
    read_authority_state,
)
from secagg.administration.control.synchronization import commit_decision
from secagg.administration.directories import FederationDirectory
from secagg.administration.privacy.federation import list_recorded_policies, require_recorded_jobs
from secagg.administration.privacy.tasks import (
    PrivacyOptions,
    apply_private_threat_model,
    derive_task_privacy,
)
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.tasks import (
    SHORT_ID_LENGTH,
    TaskResult,
    format_task_id,
    load_task_result,
)
from secagg.administration.settings import requires_groups
from secagg.concurrency import get_monotonic_time
from secagg.errors import ConfigurationError, ProtocolError, UnavailableError
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Roster, TrainerConfig
from secagg.protocol.parameters import MAX_SAMPLE_SIZE, MIN_SAMPLE_SIZE
from secagg.protocol.signatures import sign_payload
from secagg.protocol.tasks.groups import extend_groups
from secagg.protocol.tasks.permission import find_privacy_violation
from secagg.protocol.tasks.privacy import derive_private_layout
from secagg.protocol.tasks.records import TaskRecord, TaskStatus
from secagg.protocol.tasks.request import (
    MAX_MODEL_COUNT,
    MAX_REQUEST_BYTES,
    MAX_TIMEOUT_SECONDS,
    TASK_ID_BYTES,
    AuthorizedTask,
    TaskModel,
    TaskRequest,
    create_task_id,
    validate_task_name,
)
from secagg.protocol.wire import BlobRef, BytesLike, decode, encode

DEFAULT_TASK_TIMEOUT_SECONDS = 300.0
_POLL_SECONDS = 0.05
_LOCK_RETRY_SECONDS = 0.25


@dataclasses.dataclass(frozen=True, kw_only=True)
class TaskOptions(PrivacyOptions):
    accepts_disclosure: bool = False
    """Count every site that answers, instead of only complete fixed groups."""
    sample_size: int | None = None
    """Use about this many sites. None uses all."""
    min_site_count: int = MIN_SAMPLE_SIZE
    max_colluding_sites: int | None = None
    """None takes that of the job's policy, or with noise the largest of any private job."""
    timeout_seconds: float = DEFAULT_TASK_TIMEOUT_SECONDS
    """The time for each site's function, including the download of any models."""
    requires_job: bool = False
    """Whether the caller named the job, so that no site sums the saved state of another."""

    def __post_init__(self) -> None:
        for name, minimum in (
            ("sample_size", MIN_SAMPLE_SIZE),
            ("min_site_count", MIN_SAMPLE_SIZE),
            ("max_colluding_sites", 0),
        ):
            value = getattr(self, name)
            if value is not None and not minimum <= value <= MAX_SAMPLE_SIZE:
                raise ConfigurationError(
                    f"{name}={value} is invalid: expected {minimum} to {MAX_SAMPLE_SIZE}"
                )
        if not 0 < self.timeout_seconds <= MAX_TIMEOUT_SECONDS:
            raise ConfigurationError(
                f"timeout_seconds={self.timeout_seconds} is invalid: expected more than 0, and at "
                f"most {MAX_TIMEOUT_SECONDS:.0f}"
            )


async def ensure_groups(directory: FederationDirectory, timeout_seconds: float) -> Sequence[str]:
    """Sign and install the groups of the sites that are in none. Return notes for the operator."""
    return (await commit_decision(directory, form_groups, timeout_seconds)).notes


async def prepare_scheduled_evaluations(
    directory: FederationDirectory, job: str, changes: Mapping[str, Any], timeout_seconds: float
) -> Sequence[str]:
    """Install the groups that the policy of `job` needs after `changes`, before it is signed."""
    if changes.keys().isdisjoint({"evaluate_every", "evaluation_accepts_disclosure"}):
        return []
    with lock_authority_path(directory) as path:
        state = read_authority_state(path)
    is_known = job == DEFAULT_JOB or job in state.jobs
    values = {**(state.select_job(job).policy_values if is_known else {}), **changes}
    if not requires_groups(values) or add_evaluation_groups(state.roster) == state.roster:
        return []
    return await ensure_groups(directory, timeout_seconds)


def _create_request(
    name: str,
    models: Sequence[TaskModel],
    config: TrainerConfig,
    options: TaskOptions,
    job: str,
    state: AuthorityState,
    roster: Roster,
    head_version: int = 0,
) -> TaskRequest:
    """The authority's own policies decide, because a node could serve one with less privacy."""
    policies = list_recorded_policies(state)
    policy = policies[job]
    colluder_count = options.max_colluding_sites
    request = TaskRequest(
        federation_id=policy.federation_id,
        task_id=create_task_id(time.time(), os.urandom(TASK_ID_BYTES)),
        job=policy.job,
        name=validate_task_name(name),
        models=tuple(models),
        config=config,
        timeout_seconds=float(options.timeout_seconds),
        sample_size=options.sample_size,
        accepts_disclosure=options.accepts_disclosure,
        min_site_count=options.min_site_count,
        min_organizations=policy.min_organizations,
        max_colluding_sites=policy.max_colluding_sites
        if colluder_count is None
        else colluder_count,
        threat_model=policy.threat_model,
        min_roster_serial=roster.serial,
        privacy=derive_task_privacy(options, policy, list(policies.values()), len(models)),
        waives_privacy=options.is_exact,
        version=head_version,
        requires_job=options.requires_job,
        covers_organizations=policy.covers_organizations and colluder_count is None,
    )
    request = apply_private_threat_model(
        request, list(policies.values()), has_explicit_colluder_count=colluder_count is not None
    )
    if violation := find_privacy_violation(request, policies.values()):
        raise ConfigurationError(violation)
    if len(models) > MAX_MODEL_COUNT:
        raise ConfigurationError(f"model_count={len(models)}, expected at most {MAX_MODEL_COUNT}")
    if (size := len(encode(request))) > MAX_REQUEST_BYTES:
        raise ConfigurationError(
            f"the request has {size} bytes, expected at most {MAX_REQUEST_BYTES}; "
            "shorten its configuration or its clip norms"
        )
    if request.privacy is not None:
        derive_private_layout(request)
    return decode(encode(request), TaskRequest)


async def _sign_request(
    client: ClusterClient,
    directory: FederationDirectory,
    name: str,
    models: Sequence[TaskModel],
    config: TrainerConfig,
    options: TaskOptions,
) -> tuple[TaskRequest, bytes]:
    """Each retry reads the roster again, because the lock's holder may have changed it."""
    status = await client.get_status()
    roster = await client.get_roster(status.roster_digest)
    if not options.accepts_disclosure:
        if extend_groups(roster) != roster.groups:
            await ensure_groups(directory, client.timeout_seconds)
            roster = await client.get_roster((await client.get_status()).roster_digest)
        require_usable_group(roster)
    with lock_authority(directory) as authority:
        if (state := authority.read_state()).roster.serial > roster.serial:
            raise ConfigurationError(
                "the cluster lacks the newest roster; run `secagg authority sync` first"
            )
        await require_recorded_jobs(client, status, state)
        request = _create_request(
            name, models, config, options, client.job, state, roster, status.head_version
        )
        return request, sign_payload(authority.signing_key, "task", encode(request))


async def submit_task(
    client: ClusterClient,
    directory: FederationDirectory,
    name: str,
    *,
    models: Sequence[TaskModel] = (),
    files: Mapping[BlobRef, BytesLike] | None = None,
    config: TrainerConfig | None = None,
    options: TaskOptions | None = None,
) -> TaskRequest:
    """Open a task with the privacy parameters of `client.job`. `files` are its candidates.

    Tasks run concurrently, so this waits up to `client.timeout_seconds` for the authority's lock.
    """
    options = options or TaskOptions()
    validate_task_name(name)
    deadline = get_monotonic_time() + client.timeout_seconds
    while True:
        try:
            request, signature = await _sign_request(
                client, directory, name, models, config or {}, options
            )
            break
        except AuthorityLockedError:
            if get_monotonic_time() >= deadline:
                raise
        await asyncio.sleep(_LOCK_RETRY_SECONDS)
    for blob, data in (files or {}).items():
        await client.upload_file(f"/v1/tasks/files/{blob.digest.hex()}", data)
    await client.post_document("/v1/tasks", AuthorizedTask(encode(request), signature))
    return request


async def wait_for_record(
    client: ClusterClient,
    request: TaskRequest,
    report_status: Callable[[TaskStatus], None] = lambda status: None,
) -> TaskRecord:
    def parse_outcome(data: bytes) -> tuple[TaskRecord | None, TaskStatus | None]:
        record, status = decode(data, tuple[TaskRecord | None, TaskStatus | None])
        if record is not None and record.request != request:
            raise ProtocolError("the record is of another request")
        return record, status

    while True:
        try:
            path = f"/v1/tasks/{request.task_id.hex()}/outcome"
            record, status = await client.select_job(DEFAULT_JOB).get_document(path, parse_outcome)
        except UnavailableError as error:
            raise UnavailableError(
                f"{error}\nThe task {format_task_id(request.task_id)} may still end with a result, "
                "which `secagg task list` then shows."
            ) from None
        if record is not None:
            return record
        if status is not None:
            report_status(status)
        await asyncio.sleep(_POLL_SECONDS)


async def cancel_task(client: ClusterClient, name_or_id: str) -> TaskRecord:
    """End the open task whose ID ends with `name_or_id`, or the only one of that name.

    Return its record, which has a result if the task was already complete.
    """
    open_tasks = (await client.get_status()).open_tasks
    is_id = len(name_or_id) >= SHORT_ID_LENGTH
    task_ids = [
        item.task_id
        for item in open_tasks
        if item.name == name_or_id or (is_id and item.task_id.endswith(name_or_id))
    ]
    if len(task_ids) != 1:
        names = (f"{item.name} ({item.task_id[-SHORT_ID_LENGTH:]})" for item in open_tasks)
        raise ConfigurationError(
            f"{len(task_ids)} open tasks have the name or ID {name_or_id!r}, expected 1. "
            f"Open tasks: {', '.join(names) or 'none'}"
        )
    await client.post_document(f"/v1/tasks/{task_ids[0]}/cancel", None)
    return await client.select_job(DEFAULT_JOB).get_document(
        f"/v1/tasks/{task_ids[0]}/outcome", lambda data: decode(data, tuple[TaskRecord, None])[0]
    )


async def run_task(
    client: ClusterClient,
    directory: FederationDirectory,
    name: str,
    *,
    models: Sequence[TaskModel] = (),
    files: Mapping[BlobRef, BytesLike] | None = None,
    config: TrainerConfig | None = None,
    options: TaskOptions | None = None,
    report_status: Callable[[TaskStatus], None] = lambda status: None,
) -> TaskResult:
    """Return the verified result, or raise `TaskFailedError` with the cause and its remedy."""
    request = await submit_task(
        client, directory, name, models=models, files=files, config=config, options=options
    )
    return await load_task_result(client, await wait_for_record(client, request, report_status))
