"""The authority's commands for jobs other than the default one: creation and policy changes.

Each job has its own policy with its own serial numbers. As for the default job, a policy is stored
in the authority's record before it is sent, so no serial number is signed twice.
"""

import contextlib
import dataclasses
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from secagg.administration.authority.membership import Decision, change_policy
from secagg.administration.authority.policy import (
    derive_policy,
    describe_shortfall,
    infer_policy_values,
    list_policy_notes,
)
from secagg.administration.authority.record import (
    Authority,
    AuthorityState,
    JobRecord,
    lock_authority,
    write_authority_state,
)
from secagg.administration.control.admissible_changes import require_installable_policy
from secagg.administration.control.disclosure import require_job_acceptance
from secagg.administration.directories import FederationDirectory
from secagg.administration.privacy.federation import (
    check_policy_change,
    require_recorded_jobs,
    review_policy_change,
)
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.watermark import Watermark
from secagg.administration.settings import apply_settings, parse_settings, select_policy_values
from secagg.errors import ConfigurationError, SecaggError, UnavailableError
from secagg.model_files import load_model
from secagg.model_parts import split_model
from secagg.protocol.differencing import require_disclosure_acceptance
from secagg.protocol.incarnation import verify_incarnation
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name
from secagg.protocol.manifest import create_genesis_manifest
from secagg.protocol.membership import Policy, sign_document, verify_policy
from secagg.protocol.operations import ChangeMembership, ClusterStatus, CreateJob
from secagg.protocol.rounds.report_layout import describe_oversized_reports
from secagg.protocol.settings import Settings
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, create_blob_ref
from secagg.transport.errors import ErrorCode, RequestError


@dataclasses.dataclass(frozen=True)
class CreatedJob:
    policy: Policy
    notes: list[str]


def _list_organizations(state: AuthorityState) -> list[str]:
    return [entry.organization for entry in state.roster.sites if not entry.is_revoked]


def _require_current_roster(state: AuthorityState, status: ClusterStatus) -> None:
    """A policy's limits on collusion follow from the roster."""
    if status.roster_digest not in state.roster_digests.values():
        raise ConfigurationError(
            "the cluster has a roster that this authority directory lacks, as after its restore. "
            "Nothing was changed; run `secagg authority sync` first"
        )


async def create_job(
    client: ClusterClient,
    directory: FederationDirectory,
    job: str,
    model_path: Path,
    settings: Mapping[str, object],
    *,
    frozen_patterns: Sequence[str] | None = None,
    accepts_disclosure: bool = False,
) -> CreatedJob:
    """Sign a policy for `job`, and install it with `model_path` as version 0."""
    validate_job_name(job)
    values = parse_settings(settings)
    if "worker_count" in values:
        raise ConfigurationError("worker_count belongs to one node, and not to a job")
    parts = split_model(load_model(model_path), frozen_patterns)
    model, frozen = create_blob_ref(0, parts.trained), parts.create_frozen_ref()
    with lock_authority(directory) as authority:
        status, state = await client.get_status(), authority.read_state()
        _require_current_roster(state, status)
        if job in status.job_names:
            raise ConfigurationError(f"job={job!r} already exists; choose another name")
        if Watermark(client.directory, job).read_version():
            raise ConfigurationError(
                f"a recovery has discarded an earlier job={job!r}, whose versions the sites still "
                "record; choose another name"
            )
        manifest = create_genesis_manifest(model, time.time(), frozen, job)
        policy_values = select_policy_values(values)
        policy = _derive_first_policy(state, job, compute_digest(manifest), policy_values)
        if refusal := describe_oversized_reports(policy, Model(parts.trained)):
            raise ConfigurationError(refusal)
        await require_recorded_jobs(client, status, state)
        await _require_acceptance(
            client, state, policy, status.job_names, is_accepted=accepts_disclosure
        )
        record = JobRecord(
            sign_document(authority.signing_key, policy),
            {**policy_values, "sample_size": policy.sample_size},
        )
        changed_state = replace(state, jobs={**state.jobs, job: record})
        privacy_notes = check_policy_change(state, changed_state, job)
        if frozen and parts.frozen:
            await client.upload_base(frozen, parts.frozen, job)
        await client.upload_base(model, parts.trained, job)
        authority.write_state(changed_state)
        command = CreateJob(
            job=job,
            manifest=manifest,
            signed_policy=record.signed_policy,
            settings=apply_settings(Settings(), values),
        )
        await _send_creation(client, command)
    notes = [*list_policy_notes(policy, _list_organizations(state)), *privacy_notes]
    return CreatedJob(policy, [parts.describe_split(), *notes] if frozen else notes)


def _derive_first_policy(
    state: AuthorityState, job: str, genesis_digest: bytes, values: Mapping[str, object]
) -> Policy:
    """A record of `job` stems from a creation that failed, or that a recovery has discarded."""
    organizations = _list_organizations(state)
    serial = state.select_job(job).policy.serial + 1 if job in state.jobs else 0
    policy = derive_policy(
        state.policy.federation_id,
        max(serial, state.min_serial),
        genesis_digest,
        organizations,
        values,
    )
    if shortfall := describe_shortfall(policy, organizations):
        raise ConfigurationError(shortfall)
    return replace(policy, job=job)


async def _require_acceptance(
    client: ClusterClient,
    state: AuthorityState,
    policy: Policy,
    job_names: Sequence[str],
    *,
    is_accepted: bool,
) -> None:
    """No comparison can rule out that two models get nearly equal updates, so none is made.

    Either job's sum may be the later one, so the samples of every job must be random enough.
    """
    operation = "a further job, if its model resembles another job's,"
    require_disclosure_acceptance(
        operation, policy.sample_size, state.roster, is_accepted=is_accepted
    )
    for job in job_names:
        await require_job_acceptance(
            client.select_job(job),
            operation,
            state.select_job(job).policy.sample_size,
            state.roster,
            is_accepted=is_accepted,
        )


async def _send_creation(client: ClusterClient, command: CreateJob) -> None:
    while True:
        try:
            return await client.send_command(command)
        except RequestError as error:
            if error.code is ErrorCode.BUSY:  # A copy that stalls ends with another error.
                continue
            if command.job not in (await client.get_status()).job_names:
                raise
            status = await client.select_job(command.job).get_status()
            if status.signed_policy != command.signed_policy:
                raise
            return None  # Only the answer to a first copy was lost.


def _adopt_policy(state: AuthorityState, status: ClusterStatus) -> AuthorityState:
    """Catch up after the authority directory was restored from a backup."""
    installed = verify_policy(state.operator_config.authority_key, status.signed_policy, status.job)
    record = JobRecord(status.signed_policy, {})
    if status.job in state.jobs:
        recorded = state.select_job(status.job)
        if recorded.signed_policy == status.signed_policy:
            return state
        if recorded.policy.genesis_digest == installed.genesis_digest:
            if recorded.policy.serial > installed.serial:
                return state
            record = state.jobs[status.job]
    values = infer_policy_values(installed, _list_organizations(state), record.policy_values)
    record = replace(record, signed_policy=status.signed_policy, policy_values=values)
    return replace(state, jobs={**state.jobs, status.job: record})


def _find_undone_policy(selected: AuthorityState, status: ClusterStatus) -> Policy | None:
    """Return the cluster's policy if the recorded one is later, but does not descend from it."""
    if selected.signed_policy == status.signed_policy:
        return None
    key = selected.operator_config.authority_key
    installed = verify_policy(key, status.signed_policy, status.job)
    is_forked = selected.has_other_ancestor(installed, status.signed_policy)
    return installed if is_forked or selected.has_skipped_policy(installed) else None


def _continue_from_policy(
    authority: Authority, selected: AuthorityState, policy: Policy
) -> AuthorityState:
    """Sign the values of `policy` with a serial number that the record has not used."""
    serial = max(selected.policy.serial + 1, selected.min_serial)
    return replace(
        selected,
        signed_policy=sign_document(authority.signing_key, replace(policy, serial=serial)),
        policy_values=infer_policy_values(
            policy, _list_organizations(selected), selected.policy_values
        ),
    )


async def _install_policy(
    client: ClusterClient, path: Path, state: AuthorityState, status: ClusterStatus
) -> None:
    write_authority_state(path, state)
    if (signed_policy := state.jobs[status.job].signed_policy) != status.signed_policy:
        try:
            await client.send_command(ChangeMembership(None, signed_policy))
        except SecaggError as error:
            raise UnavailableError(
                f"the policy of job={status.job!r} is signed and recorded, but the cluster did not "
                f"confirm it: {error}. Repeat this command, or run `secagg authority sync`"
            ) from None


async def commit_job_decision(
    directory: FederationDirectory,
    job: str,
    decide: Callable[[Authority, AuthorityState], Decision],
    timeout_seconds: float,
) -> Decision:
    """Like `commit_decision`, for a `decide` that changes only the policy."""
    with lock_authority(directory) as authority:
        async with ClusterClient(
            directory.path, timeout_seconds=timeout_seconds, job=job
        ) as client:
            status = await client.get_status()
            state = _adopt_policy(authority.read_state(), status)
            _require_current_roster(state, status)
            selected = state.select_job(job)
            if installed := _find_undone_policy(selected, status):
                selected = _continue_from_policy(authority, selected, installed)
            decision = decide(authority, selected)
            await require_installable_policy(client, selected, decision.state)
            privacy_notes = await review_policy_change(
                client, status, state.merge_job(selected), state.merge_job(decision.state)
            )
            decision = dataclasses.replace(decision, notes=[*decision.notes, *privacy_notes])
            if installed:
                note = (
                    "The authority's record had another policy, from before a restore. This "
                    "change applies to the cluster's; check `secagg settings show`."
                )
                decision = dataclasses.replace(decision, notes=[note, *decision.notes])
            await _install_policy(client, authority.path, state.merge_job(decision.state), status)
    return decision


async def list_ended_jobs(client: ClusterClient, recorded_jobs: Iterable[str]) -> list[str]:
    """Return those that are archived, or that the cluster lacks."""
    job_names = (await client.get_status()).job_names
    ended_jobs = []
    for job in recorded_jobs:
        with contextlib.suppress(SecaggError):  # One job's fault must not delay a revocation.
            if job not in job_names or (await client.select_job(job).get_status()).is_archived:
                ended_jobs.append(job)
    return ended_jobs


async def merge_reported_incarnations(
    client: ClusterClient, status: ClusterStatus
) -> ClusterStatus:
    """A site reports a lost incarnation only to the jobs in which it has used that one."""
    documents = [status.reported_incarnation]
    for job in status.job_names[1:] if status.recovery_nonce else ():
        with contextlib.suppress(SecaggError):  # `synchronize_jobs` reports it.
            documents.append((await client.select_job(job).get_status()).reported_incarnation)
    authority_key = client.directory.config.authority_key
    highest = max(documents, key=lambda item: verify_incarnation(authority_key, item).number)
    return replace(status, reported_incarnation=highest)


async def synchronize_jobs(
    client: ClusterClient,
    path: Path,
    job_names: Sequence[str],
    state: AuthorityState,
    load_authority: Callable[[], Authority],
    notes: list[str],
) -> tuple[AuthorityState, list[str]]:
    """Install the policy that follows from the recorded roster for each further job.

    Also return the failures, because one must not keep the policies from the remaining jobs.
    """
    failures = []
    for job in (name for name in job_names if name != DEFAULT_JOB):
        job_client = client.select_job(job)
        try:
            status = await job_client.get_status()
            state = _adopt_policy(state, status)
            if _find_undone_policy(selected := state.select_job(job), status):
                notes.append(
                    f"Job {job} waits, because the recorded policy would undo a change that the "
                    f"cluster has and an earlier restore lacked. Check `secagg settings show --job "
                    f"{job}`, and confirm it by setting any policy key with `settings set`."
                )
                continue
            if _is_policy_outdated(selected):
                decision = _update_policy(load_authority(), selected)
                state = state.merge_job(decision.state)
                notes += (f"Job {job}: {note}" for note in decision.notes)
            elif shortfall := describe_shortfall(selected.policy, _list_organizations(state)):
                notes.append(f"Job {job}: Training waits, because {shortfall}.")
            await _install_policy(job_client, path, state, status)
        except SecaggError as error:
            failures.append(f"job {job} keeps its policy until `secagg authority sync`: {error}")
    return state, failures


def _is_policy_outdated(state: AuthorityState) -> bool:
    """The check needs no key, so that `authority sync` asks for no passphrase without cause."""
    policy = state.policy
    derived = derive_policy(
        policy.federation_id,
        max(policy.serial, state.min_serial),
        policy.genesis_digest,
        _list_organizations(state),
        state.policy_values,
    )
    return policy != replace(derived, trainer_config=policy.trainer_config, job=policy.job)


def _update_policy(authority: Authority, state: AuthorityState) -> Decision:
    if state.policy.serial < state.min_serial:
        state = state.skip_policy_serials(authority.signing_key, state.min_serial)
    return change_policy(authority, state, {}, allow_stall=True)
