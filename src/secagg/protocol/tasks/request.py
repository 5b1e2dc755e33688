"""A task's request, and the two ways in which the authority authorizes one.

The authority signs a request itself, or it signs a policy with `evaluate_every`, from which the
request for each due version follows.
"""

import math
import re
from functools import cached_property
from typing import Annotated, Self

import msgspec

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.incarnation import MAX_ATTEMPT
from secagg.protocol.jobs import JobName
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import Policy, TrainerConfig, verify_policy
from secagg.protocol.parameters import MAX_SAMPLE_SIZE, MIN_SAMPLE_SIZE, ThreatModel
from secagg.protocol.privacy.clip_norms import ClipNorm, parse_clip_norms
from secagg.protocol.signatures import verify_signature
from secagg.protocol.wire import (
    BlobRef,
    BytesLike,
    Count,
    Document,
    compute_digest,
    create_blob_ref,
    decode,
    encode,
)

MAX_OPEN_TASK_COUNT = 8
MAX_MODEL_COUNT = 16
MAX_REQUEST_BYTES = 16 * 2**10
"""Every ledger entry repeats the open tasks."""
MAX_TIMEOUT_SECONDS = 86_400.0
MIN_SCHEDULED_TIMEOUT_SECONDS = 120.0
"""The leader chooses the timeout of a scheduled evaluation, but sites accept no shorter one."""
EVALUATION_NAME = "evaluate"
FILE_ATTEMPT = MAX_ATTEMPT
"""The `BlobRef.attempt` of a task's uploaded files and checkpoints. No round reaches it."""
TASK_ID_BYTES = 16
_TIME_BYTES = 6
_NAME_PATTERN = "[A-Za-z][A-Za-z0-9_.-]{0,63}"

TaskId = Annotated[bytes, msgspec.Meta(min_length=TASK_ID_BYTES, max_length=TASK_ID_BYTES)]
"""The time of issue in big-endian Unix milliseconds, then unique bytes, so IDs sort by time."""
SiteCount = Annotated[int, msgspec.Meta(ge=0, le=MAX_SAMPLE_SIZE)]


class TaskModel(Document, frozen=True):
    """One model of an evaluation."""

    label: str
    version: Count | None
    """None for a candidate, whose files were uploaded for this task."""
    model: BlobRef
    frozen: BlobRef | None = None
    job: JobName | None = None
    """Whose version or frozen part this is, if not of the request's job. That job's evaluator
    scores it, with that job's saved state."""
    config: TrainerConfig | None = None
    """Replaces the request's for every model of `job`. Only the first of them holds it."""


class TaskPrivacy(Document, frozen=True, kw_only=True):
    """A task's differential privacy; see `privacy.py`. The numbers are like a policy's `dp_*`."""

    clip_norms: tuple[ClipNorm, ...]
    noise_multiplier: float
    max_epsilon: float
    delta: float | None
    max_rho: float

    @classmethod
    def from_policy(cls, policy: Policy, clip_norms: tuple[ClipNorm, ...]) -> Self:
        if policy.dp_noise_multiplier is None or policy.dp_max_epsilon is None:
            raise ProtocolError("the policy does not require differential privacy")
        return cls(
            clip_norms=clip_norms,
            noise_multiplier=policy.dp_noise_multiplier,
            max_epsilon=policy.dp_max_epsilon,
            delta=policy.dp_delta,
            max_rho=policy.dp_max_rho,
        )


class TaskRequest(Document, frozen=True, kw_only=True):
    federation_id: str
    task_id: TaskId
    job: JobName
    """The job of the privacy parameters, of a sum's saved state, and of a model without a job."""
    name: Annotated[str, msgspec.Meta(pattern=rf"\A{_NAME_PATTERN}\Z")]
    models: Annotated[tuple[TaskModel, ...], msgspec.Meta(max_length=MAX_MODEL_COUNT)] = ()
    config: TrainerConfig = {}  # noqa: RUF012 - msgspec copies the default
    """What the sites' functions receive as `context.config`."""
    timeout_seconds: Annotated[float, msgspec.Meta(gt=0, le=MAX_TIMEOUT_SECONDS)]
    """The time for a site's function, and again for each large upload."""
    sample_size: SiteCount | None = None
    """The leader selects groups until it has this many sites. None selects all."""
    accepts_disclosure: bool = False
    """Whether a sum may be opened over any set, instead of only over complete fixed groups."""
    min_site_count: SiteCount = MIN_SAMPLE_SIZE
    min_organizations: SiteCount
    max_colluding_sites: SiteCount
    threat_model: ThreatModel
    min_roster_serial: Count = 0
    privacy: TaskPrivacy | None = None
    waives_privacy: bool = False
    """Whether sites that have spent part of a privacy budget take part without noise."""
    version: Count = 0
    """A sum's `context.version`. It is signed, so that a coordinator cannot vary it by site."""
    covers_organizations: bool = False
    """Whether the thresholds and the noise also allow for the sample's largest organization. Groups
    exclude a cap on its sites, which rounds have instead. Format 4 lacks this."""
    requires_job: bool = False
    """Whether a sum named the job `default`. Otherwise a site without that job uses its first."""

    @property
    def is_evaluation(self) -> bool:
        return bool(self.models)

    @property
    def issued_at(self) -> float:
        return int.from_bytes(self.task_id[:_TIME_BYTES]) / 1000

    @property
    def min_sample_size(self) -> int:
        """At least two honest sites remain in a sum."""
        return max(MIN_SAMPLE_SIZE, self.min_site_count, self.max_colluding_sites + 2)

    def list_model_jobs(self) -> list[str]:
        return list(dict.fromkeys(item.job or self.job for item in self.models))

    def get_config(self, job: str) -> TrainerConfig:
        configs = (item.config for item in self.models if item.job == job)
        return next((config for config in configs if config is not None), self.config)

    def list_uploaded_files(self) -> list[BlobRef]:
        blobs = (blob for item in self.models for blob in (item.model, item.frozen))
        return [blob for blob in blobs if blob and blob.attempt == FILE_ATTEMPT]


class AuthorizedTask(Document, frozen=True, omit_defaults=True):
    """An encoded request, with either the authority's signature or the policy that schedules it."""

    encoded_request: Annotated[bytes, msgspec.Meta(max_length=MAX_REQUEST_BYTES)]
    signature: bytes = b""
    signed_policy: bytes = b""

    @cached_property
    def request(self) -> TaskRequest:
        """Unverified; see `verify_task`."""
        return decode(self.encoded_request, TaskRequest)


class OpenTask(Document, frozen=True, omit_defaults=True):
    """All that the replicated state holds of a task."""

    task: AuthorizedTask
    opened_at: float
    progress: BlobRef | None = None
    setup: BlobRef | None = None
    """These two are the latest `TaskCheckpoint`."""

    def list_checkpoint_blobs(self) -> list[BlobRef]:
        return [blob for blob in (self.progress, self.setup) if blob]

    @property
    def task_id(self) -> bytes:
        return self.task.request.task_id


def validate_task_name(name: str) -> str:
    if not re.fullmatch(_NAME_PATTERN, name):
        raise ConfigurationError(
            f"task={name!r} is invalid: expected a letter, and then at most 63 letters, digits, "
            "periods, hyphens or underscores"
        )
    return name


def create_task_id(issued_at: float, unique_bytes: bytes) -> bytes:
    milliseconds = int(issued_at * 1000) if math.isfinite(issued_at) else 0
    prefix: bytes = (milliseconds % 2 ** (8 * _TIME_BYTES)).to_bytes(_TIME_BYTES)
    return (prefix + unique_bytes)[:TASK_ID_BYTES]


def create_file_ref(data: BytesLike) -> BlobRef:
    return create_blob_ref(FILE_ATTEMPT, data)


def create_scheduled_request(
    policy: Policy, encoded_manifest: bytes, timeout_seconds: float
) -> TaskRequest:
    """Return the evaluation of one version. Its ID depends only on the version's manifest."""
    manifest = decode(encoded_manifest, Manifest)
    model = TaskModel(str(manifest.version), manifest.version, manifest.model, manifest.frozen)
    task_id = create_task_id(manifest.published_at, compute_digest(encoded_manifest))
    return _derive_request(policy, task_id, model, timeout_seconds)


def create_scheduled_template(policy: Policy) -> TaskRequest:
    """Return a request that differs from the policy's evaluations only in its ID and its model."""
    model = TaskModel("", None, create_file_ref(b""))
    return _derive_request(policy, bytes(TASK_ID_BYTES), model, MIN_SCHEDULED_TIMEOUT_SECONDS)


def _derive_request(
    policy: Policy, task_id: bytes, model: TaskModel, timeout_seconds: float
) -> TaskRequest:
    privacy = None
    if policy.is_private and not policy.evaluation_is_exact:
        if policy.dp_evaluation_clip_norms is None:
            raise ProtocolError(
                "a private policy without dp_evaluation_clip_norms evaluates nothing"
            )
        privacy = TaskPrivacy.from_policy(policy, parse_clip_norms(policy.dp_evaluation_clip_norms))
    return TaskRequest(
        federation_id=policy.federation_id,
        task_id=task_id,
        job=policy.job,
        name=EVALUATION_NAME,
        models=(model,),
        config=policy.trainer_config,
        timeout_seconds=min(
            max(timeout_seconds, MIN_SCHEDULED_TIMEOUT_SECONDS), MAX_TIMEOUT_SECONDS
        ),
        sample_size=policy.sample_size,
        accepts_disclosure=policy.evaluation_accepts_disclosure,
        min_organizations=policy.min_organizations,
        max_colluding_sites=policy.max_colluding_sites,
        threat_model=policy.threat_model,
        privacy=privacy,
        waives_privacy=policy.evaluation_is_exact,
        covers_organizations=policy.covers_organizations,
    )


def verify_task(authority_key: bytes, task: AuthorizedTask) -> TaskRequest:
    """Raise ProtocolError unless the authority has authorized the request.

    For a scheduled evaluation, a site also checks that the model is that of its version, and that
    the request has `covers_organizations`, which the stored results of format 4 lack.
    """
    if not task.signed_policy:
        verify_signature(
            authority_key, "task", task.encoded_request, task.signature, signer="the authority"
        )
        return task.request
    request = task.request
    policy = verify_policy(authority_key, task.signed_policy, request.job)
    version = request.models[0].version if request.models else None
    if not (policy.evaluate_every and version) or version % policy.evaluate_every:
        raise ProtocolError(
            f"evaluate_every={policy.evaluate_every} authorizes no evaluation of version {version}"
        )
    model = TaskModel(str(version), version, request.models[0].model, request.models[0].frozen)
    expected = _derive_request(policy, request.task_id, model, request.timeout_seconds)
    if not request.covers_organizations:
        expected = msgspec.structs.replace(expected, covers_organizations=False)
    if encode(request) != encode(expected):  # 1 == True == 1.0 in a configuration.
        raise ProtocolError("the request is not the evaluation that the policy schedules")
    return request
