"""The version chain: one small manifest for each version, linked by digests."""

from msgspec.structs import replace

from secagg.protocol.membership import TrainerConfig
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.error_bounds import decode_tensor_bounds
from secagg.protocol.wire import BlobRef, Count, Digest, Document, encode


class Manifest(Document, frozen=True, kw_only=True):
    """A manifest's digest is the digest of its encoded bytes, which are stored unchanged."""

    version: Count
    previous_digest: Digest | None = None
    model: BlobRef
    """A safetensors file."""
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

    @property
    def blobs(self) -> list[BlobRef]:
        base = self.signed_base.model if self.signed_base else None
        return [blob for blob in (self.model, self.delta, self.evidence, base) if blob is not None]

    @property
    def model_path(self) -> str:
        if self.signed_base and self.signed_base.model == self.model:  # See `apply_base`.
            return f"/v1/versions/{self.version + 1}/base"
        return f"/v1/versions/{self.version}/model"

    def apply_base(self, base: SignedBase | None) -> "Manifest":
        """Describe the model that the round on this head trains from. Never store the result."""
        return replace(self, model=base.model, delta=None, signed_base=base) if base else self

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


def create_genesis_manifest(model: BlobRef, published_at: float) -> bytes:
    return encode(Manifest(version=0, model=model, published_at=published_at))
