"""Which blobs bring a site's model to a version with the fewest bytes.

A site waits for a node to compute a catch-up delta for as long as the saved bytes would take it.
Unless its link is slow, it may also wait for a fraction of the previous interval between versions.
It does not ask if that is too short for the computation, so short rounds on fast links use only
stored blobs. So does a site after a timeout or a refusal.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from secagg.protocol.catch_up import MAX_CATCH_UP_GAP, CatchUp, get_catch_up_path
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.pacing import get_transfer_seconds
from secagg.protocol.rounds.rates import MIN_MEASURED_BYTES
from secagg.protocol.wire import BlobRef

_CATCH_UP_RATE = 20e6
"""Bytes of the model a second at which a node computes a catch-up, behind a few others."""
_CATCH_UP_WAIT_FRACTION = 0.05
"""Of the previous interval between versions."""


@dataclass(frozen=True)
class Step:
    manifest: Manifest
    blob: BlobRef
    path: str

    @property
    def is_delta(self) -> bool:
        return self.blob is self.manifest.delta


def create_catch_up_step(base_version: int, manifest: Manifest, catch_up: CatchUp) -> Step:
    path = f"{get_catch_up_path(base_version, manifest.version)}/{catch_up.delta.digest.hex()}"
    return Step(replace(manifest, delta=catch_up.delta), catch_up.delta, path)


def select_plan(
    manifests: Sequence[Manifest],
    held_digest: bytes | None,
    catch_ups: Sequence[Step],
    failed_blobs: Sequence[BlobRef],
    count_missing_bytes: Callable[[Sequence[Step]], int],
) -> list[Step]:
    """A plan reaches one of `manifests`, then follows their deltas to the last one.

    Each of `catch_ups` applies to the held model.
    """
    plans, deltas = [], list[Step]()
    for manifest in reversed(manifests):
        path = f"/v1/versions/{manifest.version}"
        if manifest.model.digest == held_digest:
            plans.append(deltas)
        if not deltas or manifest.model not in failed_blobs:
            plans.append([Step(manifest, manifest.model, manifest.model_path), *deltas])
        plans += (
            [step, *deltas]
            for step in catch_ups
            if step.manifest.model == manifest.model and step.blob not in failed_blobs
        )
        if manifest.delta is None or manifest.delta in failed_blobs:
            break
        deltas = [Step(manifest, manifest.delta, f"{path}/delta"), *deltas]
    return min(plans, key=count_missing_bytes)


def get_catch_up_timeout(
    manifests: Sequence[Manifest],
    held_version: int,
    missing_bytes: int,
    download_rate: int,
    *,
    is_slow_link: bool,
) -> float | None:
    """Return how long to wait for a catch-up to the last of `manifests`; None if it cannot pay.

    The wait may take the time that the catch-up saves, or a small part of a round. A slow link
    has only the former, because the round waits for it.
    """
    head = manifests[-1]
    if head.delta is None or not 1 < head.version - held_version <= MAX_CATCH_UP_GAP:
        return None
    if any(item.delta is None for item in manifests if item.version > held_version):
        return None
    saved_bytes = missing_bytes - head.delta.size  # No catch-up is smaller than the last delta.
    interval_seconds = 0.0 if is_slow_link else head.published_at - manifests[-2].published_at
    timeout_seconds = max(
        get_transfer_seconds((saved_bytes, download_rate)),
        _CATCH_UP_WAIT_FRACTION * interval_seconds,
    )
    is_in_time = timeout_seconds >= head.model.size / _CATCH_UP_RATE
    return timeout_seconds if is_in_time and saved_bytes >= MIN_MEASURED_BYTES else None
