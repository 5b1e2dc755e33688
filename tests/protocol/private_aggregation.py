"""`Aggregation` under a private policy, which has no reports and one fixed plan."""

import functools

import numpy as np
from msgspec.structs import replace

from secagg.protocol.descriptor import RunContext
from secagg.protocol.privacy.quantization import PublicUpdate
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.encoding import UploadFormat, create_private_encoding
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.wire import compute_digest, encode
from secagg.site.training import TrainedUpdate
from tests.protocol.aggregation import Aggregation, create_ending, get_mask_seed
from tests.protocol.membership_fixtures import create_model, get_membership


class PrivateAggregation(Aggregation):
    def __init__(self, base, results, clip_norm, multiplier, weight_cap=None, survivors=None):
        size = len(results)
        self.base = create_model(base)
        self.updates = [TrainedUpdate(self.base, result) for result in results]
        self.survivors = list(survivors or range(size))
        self.membership = get_membership(size, max(3, -(-2 * size // 3)))
        self.policy = replace(
            self.membership.policy,
            dp_clip_norm=clip_norm,
            dp_noise_multiplier=multiplier,
            dp_weight_cap=weight_cap,
        )

    def create_format(self, **encoding_changes):
        membership, base = self.membership, self.base
        context = RunContext(membership.encode_descriptor(), self.policy, membership.roster)
        scale = PrivateScale.from_policy(self.policy, base.parameter_count)
        encoding = replace(create_private_encoding(scale, base, context.size), **encoding_changes)
        return UploadFormat(context, encode(encoding), base)

    def create_upload(self, upload_format, position):
        seeds = MaskSeeds(added=get_mask_seed(position))
        described_update = PublicUpdate(len(self.base.tensors))
        return MaskedUpload(
            upload_format,
            position,
            self.base,
            self.updates[position],
            seeds=seeds,
            create_ending=functools.partial(create_ending, upload_format, described_update, seeds),
            private_seed=compute_digest(encode((self.seed, position))),
        )


def compute_clipped_mean(base, results, clip_norm, weight_cap=None):
    """Of the tensor `w`. The divisor is the number of sites, whatever their weights."""
    total = np.zeros(base.shape)
    for result in results:
        update = np.asarray(result.model["w"], np.float64) - base.astype(np.float64)
        if (largest := np.abs(update).max()) > 0:
            norm = largest * np.linalg.norm(update / largest)
            weight = min(result.sample_count / weight_cap, 1) if weight_cap else 1
            total += update * (weight * clip_norm / max(norm, clip_norm))
    return base.astype(np.float64) + total / len(results)
