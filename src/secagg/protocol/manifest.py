"""The version chain: one small manifest for each version, linked by digests."""

from msgspec.structs import asdict, replace

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import TrainerConfig
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.error_bounds import decode_tensor_bounds
from secagg.protocol.wire import BlobRef, Count, Digest, Document, encode


class ServerStep(Document, frozen=True, kw_only=True):
    """How a version differs from the survivors' average; see `vector/server_step.py`."""

    learning_rate: float
    momentum: float
    """The policy's, or 0 if the step had no previous version to take it from."""
    tensors: bytes
    """A bitmap of the tensors that it applies to, in the order of their data in the file."""


class Manifest(Document, frozen=True, kw_only=True):
    """A manifest's digest is the digest of its encoded bytes, which are stored unchanged."""

    version: Count
    previous_digest: Digest | None = None
    model: BlobRef
    """A safetensors file with the trained tensors."""
    frozen: BlobRef | None = None
    """A safetensors file with the model's other tensors. Only a `signed_base` can change it."""
    delta: BlobRef | None = None
    """Rebuilds `model` from the previous version's model. None after a `signed_base`."""
    evidence: BlobRef | None = None
    survivor_count: Count = 0
    error_bound: float = 0.0
    """Worst-case absolute error of any value; an integer is then rounded, which adds up to 0.5."""
    error_exponents: tuple[bytes, ...] = ()
    """See `list_tensor_error_bounds`."""
    metrics: dict[str, float] = {}  # noqa: RUF012 - msgspec copies the default
    published_at: float = 0.0
    trainer_config: TrainerConfig = {}  # noqa: RUF012 - msgspec copies the default
    """A copy of the one in the evidence's policy, so that a listing needs no evidence."""
    signed_base: SignedBase | None = None
    """What the survivors trained from, if not the previous version. A copy of the descriptor's."""
    server_step: ServerStep | None = None
    """None if `model` is the average. Otherwise the error bounds are of the derived average."""

    @property
    def blobs(self) -> list[BlobRef]:
        base = self.signed_base.model if self.signed_base else None
        blobs = (self.model, self.delta, self.evidence, base, self.introduced_frozen)
        return [blob for blob in blobs if blob is not None]

    @property
    def introduced_frozen(self) -> BlobRef | None:
        """The frozen part, unless it is the previous version's, so that it is checked only once."""
        return self.frozen if self.version == 0 or self.signed_base else None

    def get_frozen_path(self, frozen: BlobRef) -> str:
        is_pending = self.signed_base and self.signed_base.model == self.model
        return get_frozen_path(self.version + 1 if is_pending else self.version, frozen)

    @property
    def model_path(self) -> str:
        if self.signed_base and self.signed_base.model == self.model:  # See `apply_base`.
            return f"/v1/versions/{self.version + 1}/base"
        return f"/v1/versions/{self.version}/model"

    def apply_base(self, base: SignedBase | None) -> "Manifest":
        """Describe the model that the round on this head trains from. Never store the result."""
        if base is None:
            return self
        return replace(self, model=base.model, frozen=base.frozen, delta=None, signed_base=base)

    def has_model_of(self, base: SignedBase) -> bool:
        return (self.model.digest, self.frozen) == (base.model_digest, base.frozen)

    def list_tensor_error_bounds(self) -> list[float] | None:
        """Return each tensor's worst-case absolute error before the rounding to its dtype.

        None means that `error_bound` applies to all: it is 0, or the manifest is of format 1.
        """
        return decode_tensor_bounds(self.error_exponents) if self.error_exponents else None


class Statement(Document, frozen=True):
    """What a committee member confirms. `participants` and `survivors` are position bitmaps."""

    descriptor_digest: Digest
    participants: bytes
    encoding_digest: Digest
    survivors: bytes

    @property
    def payload(self) -> bytes:
        return self.descriptor_digest + self.participants + self.encoding_digest + self.survivors


class Certificate(Document, frozen=True):
    """`signers` is a bitmap of member indexes; `signatures` are concatenated in that order."""

    signers: bytes
    signatures: bytes


class Evidence(Document, frozen=True):
    """Proof that the committee certified the survivor set of a version."""

    descriptor: bytes
    signed_policy: bytes
    statement: Statement
    certificate: Certificate


def get_frozen_path(version: int, frozen: BlobRef) -> str:
    """The digest keeps a resumed download from continuing with another base's bytes."""
    return f"/v1/versions/{version}/frozen/{frozen.digest.hex()}"


class _JobGenesis(Manifest, frozen=True, kw_only=True):
    """Its name gives each job other manifest digests, even if two jobs start from one model.

    Descriptors, signed bases and waivers name such a digest, so none is valid for another job.
    """

    job: str


def create_genesis_manifest(
    model: BlobRef, published_at: float, frozen: BlobRef | None = None, job: str = DEFAULT_JOB
) -> bytes:
    manifest = Manifest(version=0, model=model, frozen=frozen, published_at=published_at)
    return encode(manifest if job == DEFAULT_JOB else _JobGenesis(**asdict(manifest), job=job))
