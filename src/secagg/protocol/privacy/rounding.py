"""How a private average is rounded to define the next version."""

from collections.abc import Sequence

from secagg.protocol.privacy.scale import NOISE_DEVIATIONS, PrivateScale
from secagg.protocol.vector import precision
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.grid import fit_grid_step
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.noise import compute_noise
from secagg.protocol.vector.rounding import Rounding, TensorRounding

_STEPS_PER_DEVIATION = 16
"""A delta then takes about 6 bits a value, and its rounding adds 0.03% to the variance."""


def plan_private_rounding(
    base: Model, upload_format: UploadFormat, scale: PrivateScale, survivor_positions: Sequence[int]
) -> Rounding:
    """The error bounds include the noise, and refer to the average of the clipped updates."""
    count = len(survivor_positions)
    noises = upload_format.list_narrow_noises(survivor_positions)
    deviation = scale.get_mean_deviation(count)
    delta_step = deviation / _STEPS_PER_DEVIATION
    bound = NOISE_DEVIATIONS * deviation + noises[0].bound / count * scale.step + delta_step / 2
    tensors = tuple(
        TensorRounding()
        if tensor.is_integer
        else TensorRounding(
            fit_grid_step(tensor, delta_step),
            bound,
            storage_error=precision.get_ulp(tensor, largest + scale.clip_norm + bound) * 0.51,
        )
        for tensor, (_, largest) in zip(base.tensors, base.magnitude_ranges, strict=True)
    )
    return Rounding(tensors, (), compute_noise({0: count}), noises)
