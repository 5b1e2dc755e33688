"""The roster and the privacy policy. The authority signs both; a coordinator cannot alter them."""

from functools import cached_property

import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.jobs import DEFAULT_JOB, JobName
from secagg.protocol.parameters import Parameters, ThreatModel, compute_parameters
from secagg.protocol.signatures import Purpose, sign_payload, verify_signature
from secagg.protocol.wire import FORMAT_VERSION, Count, Digest, Document, decode, encode

ConfigValue = bool | int | float | str
TrainerConfig = dict[str, ConfigValue]
DEFAULT_MIN_CHANGED_SITES = 3
_MAX_ENVELOPE_BYTES = 91
"""The format version, the signature, both field names and the longest length prefix."""


class RosterEntry(Document, frozen=True, array_like=True):
    site_id: str
    organization: str
    identity_key: bytes
    is_revoked: bool = False


class Roster(Document, frozen=True, omit_defaults=True):
    """Append-only: a site keeps its index in `sites` in every later roster."""

    federation_id: str
    serial: Count
    sites: tuple[RosterEntry, ...]
    replaced_keys: tuple[bytes, ...] = ()
    """The earlier identity keys of the sites. They count as revoked."""
    groups: tuple[tuple[Count, ...], ...] = ()
    """The fixed groups of tasks, each as ascending indexes; see `tasks/groups.py`."""
    regrouping_serial: Count = 0
    """The serial of the latest roster that changed an existing group."""

    @cached_property
    def revoked_keys(self) -> frozenset[bytes]:
        keys = (entry.identity_key for entry in self.sites if entry.is_revoked)
        return frozenset((*self.replaced_keys, *keys))

    @cached_property
    def index_by_site_id(self) -> dict[str, int]:
        return {entry.site_id: index for index, entry in enumerate(self.sites)}

    @cached_property
    def site_id_array(self) -> NDArray[np.object_]:
        return np.array([entry.site_id for entry in self.sites], dtype=np.object_)

    def is_enrolled(self, index: int) -> bool:
        """After a restore, a node that kept running can report an index beyond this roster."""
        return index < len(self.sites) and not self.sites[index].is_revoked


class Policy(Document, frozen=True):
    federation_id: str
    serial: Count
    genesis_digest: Digest
    """Digest of the manifest of version 0."""
    sample_size: int
    min_survivors: int
    max_colluding_sites: int
    max_sites_per_organization: int
    """Equals `max_colluding_sites` unless the roster cannot fill a sample under that cap."""
    min_organizations: int
    threat_model: ThreatModel
    max_sample_count: int | None = None
    max_update_norm: float | None = None
    """A site whose result exceeds one of these two withdraws."""
    trainer_config: TrainerConfig = {}  # noqa: RUF012 - msgspec copies the default
    """What every trainer receives as `context.config`."""
    admitted_sample_count: int | None = None
    admitted_update_norm: float | None = None
    """Up to these two, the limits that an attempt measures make no site an outlier."""
    tolerance: float | None = None
    """The accuracy floor, relative to the survivors' mean largest change. None is the default."""
    min_changed_sites: int = DEFAULT_MIN_CHANGED_SITES
    """An attempt aborts if some survivors changed the model, but fewer than this."""
    job: JobName = DEFAULT_JOB
    """The only job that may train under this policy. Each job has its own serial numbers."""
    server_learning_rate: float = 1.0
    server_momentum: float = 0.0
    """With these defaults a version is the plain average; see `vector/server_step.py`."""
    evaluate_every: int | None = None
    """Authorizes one evaluation of each version that is a multiple of this."""
    evaluation_accepts_disclosure: bool = False
    """Whether those evaluations count every site, instead of only complete fixed groups."""
    trainer_version: str | None = None
    """If set, only the sites that state exactly this text train."""
    dp_clip_norm: float | None = None
    dp_noise_multiplier: float | None = None
    dp_max_epsilon: float | None = None
    """These three are set together, and turn on differential privacy; see `protocol/privacy`."""
    dp_delta: float | None = None
    dp_weight_cap: int | None = None
    """The sample count from which a site has its full weight. None gives it to every site."""
    dp_max_rho: float = 0.0
    """The budget that sites enforce. The authority derives it from the epsilon and the delta."""
    dp_evaluation_clip_norms: str | None = None
    """The metrics of the job's private evaluations; see `privacy/clip_norms.py`."""
    evaluation_is_exact: bool = False
    """Whether the evaluations of `evaluate_every` have no noise even where sites have a budget."""

    @property
    def is_private(self) -> bool:
        return self.dp_clip_norm is not None

    @property
    def covers_organizations(self) -> bool:
        """Whether all sampled sites of any one organization may collude."""
        return self.max_sites_per_organization <= self.max_colluding_sites

    @property
    def has_server_step(self) -> bool:
        return (self.server_learning_rate, self.server_momentum) != (1.0, 0.0)

    @property
    def parameters(self) -> Parameters:
        return compute_parameters(
            self.sample_size, self.min_survivors, self.max_colluding_sites, self.threat_model
        )


class _Signed(Document, frozen=True):
    payload: bytes
    signature: bytes


def sign_bytes(
    authority_key: Ed25519PrivateKey,
    purpose: Purpose,
    payload: bytes,
    format_version: int = FORMAT_VERSION,
) -> bytes:
    return encode(_Signed(payload, sign_payload(authority_key, purpose, payload)), format_version)


def _get_policy_purpose(job: str) -> Purpose:
    """A release without jobs ignores `Policy.job`, so another job's signature must fail there."""
    return "policy" if job == DEFAULT_JOB else "job-policy"


def sign_document(authority_key: Ed25519PrivateKey, document: Roster | Policy) -> bytes:
    purpose = "roster" if isinstance(document, Roster) else _get_policy_purpose(document.job)
    return sign_bytes(authority_key, purpose, encode(document))


def verify_bytes(authority_key: bytes, purpose: Purpose, data: bytes) -> bytes:
    """Inverse of `sign_bytes`."""
    signed = decode(data, _Signed)
    if len(data) > len(signed.payload) + _MAX_ENVELOPE_BYTES:  # The signature omits padding.
        raise ProtocolError(f"the signed {purpose} has fields beside its payload and signature")
    verify_signature(
        authority_key, purpose, signed.payload, signed.signature, signer="the authority"
    )
    return signed.payload


def read_unverified_payload(data: bytes) -> bytes:
    return decode(data, _Signed).payload


def verify_roster(authority_key: bytes, signed_roster: bytes) -> Roster:
    return decode(verify_bytes(authority_key, "roster", signed_roster), Roster)


def verify_policy(authority_key: bytes, signed_policy: bytes, job: str = DEFAULT_JOB) -> Policy:
    """Raise `ProtocolError` unless the authority has signed the policy for `job`."""
    policy = decode(verify_bytes(authority_key, _get_policy_purpose(job), signed_policy), Policy)
    if policy.job != job:
        raise ProtocolError(f"the policy is signed for job={policy.job!r}, expected {job!r}")
    return policy
