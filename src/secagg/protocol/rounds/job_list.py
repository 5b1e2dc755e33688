"""The command that adds a job to the federation."""

from collections.abc import Mapping

from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.protocol.jobs import MAX_JOB_COUNT, MAX_TOTAL_JOB_COUNT
from secagg.protocol.manifest import Manifest, create_genesis_manifest
from secagg.protocol.membership import Policy, verify_policy
from secagg.protocol.operations import CreateJob
from secagg.protocol.rounds.state import ClusterState, get_version_key
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import StateView
from secagg.protocol.settings import validate_settings
from secagg.protocol.wire import compute_digest, decode


def verify_job(view: StateView, command: CreateJob) -> tuple[Policy, Manifest]:
    """Raise unless the authority has signed this job for this federation."""
    policy = verify_policy(view.authority_key, command.signed_policy, command.job)
    validate_settings(command.settings)
    manifest = decode(command.manifest, Manifest)
    expected = create_genesis_manifest(
        manifest.model, manifest.published_at, manifest.frozen, command.job
    )
    if command.manifest != expected or policy.genesis_digest != compute_digest(expected):
        raise ConfigurationError(f"the policy does not name this version 0 of job={command.job!r}")
    if policy.federation_id != view.policy.federation_id:
        raise ConfigurationError(f"the policy of job={command.job!r} is of another federation")
    _ = policy.parameters  # Raises if the policy is infeasible.
    return policy, manifest


def require_job_capacity(states: Mapping[str, ClusterState], job: str) -> None:
    """Raise unless `job`, which may be new or archived, can train beside the others."""
    others = [state for name, state in states.items() if name != job]
    if sum(not state.is_archived for state in others) >= MAX_JOB_COUNT:
        raise ConfigurationError(
            f"the federation already trains the maximum of {MAX_JOB_COUNT} jobs; end one with "
            "`secagg job archive`"
        )
    if len(others) >= MAX_TOTAL_JOB_COUNT:
        raise ConfigurationError(
            f"the federation already has the maximum of {MAX_TOTAL_JOB_COUNT} jobs, with the "
            "archived ones; continue one of those with `secagg model replace`"
        )


def create_job(view: StateView, command: CreateJob) -> Proposal:
    """`view` is of any job. The new job's model must be stored on a majority."""
    federation = view.state
    verify_job(view, command)
    if command.job in federation.job_names:
        raise ConfigurationError(f"job={command.job!r} already exists; choose another name")
    state = ClusterState(
        job=command.job,
        head=command.manifest,
        signed_policy=command.signed_policy,
        roster=federation.roster,
        settings=command.settings,
        # A job of this name may have existed before a recovery, and sites remember its attempts.
        attempt_count=federation.first_prunable_attempt - 1,
        first_prunable_attempt=federation.first_prunable_attempt,
    ).adopt_federation(federation)
    return Proposal(
        replace(state, job_names=(*federation.job_names, command.job)),
        records={get_version_key(0, command.job): command.manifest},
    )
