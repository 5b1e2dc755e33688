"""The signed server learning rate and momentum, and the way back to the survivors' average.

Where the plain average would change a value of the base, the version holds

    base + learning_rate * (average - base) + momentum * (base - previous)

and that value always differs from the base's. Every other value keeps its bytes, so sparse updates
stay sparse, and a reader can tell the two cases apart. `previous` is the version before the base.
The published history is therefore the optimizer's whole state.

Both settings are off by default, because each version is then the plain average, and because too
much of either makes training worse. Together they halve the forecaster's rounds; turn them on if
the held-out error falls slowly and steadily. `journal/server-momentum.md` compares the designs.
"""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.manifest import ServerStep
from secagg.protocol.membership import Policy
from secagg.protocol.vector import precision
from secagg.protocol.vector.grid import Grid, fit_grid_step
from secagg.protocol.vector.model import Model, Segment, Tensor
from secagg.protocol.vector.rounding import Rounding, TensorRounding
from secagg.protocol.vector.signs import Signs
from secagg.protocol.vector.trailer import MAGNITUDE_UNCERTAINTY, Totals
from secagg.protocol.wire import list_positions, pack_positions, unpack_flags

_BOTH_SIGNS = Signs.NEGATIVE | Signs.POSITIVE


def _has_both_signs(values: NDArray[Any]) -> bool:
    return bool((values < 0).any() and (values > 0).any())


class ServerOptimizer:
    """Applies one version's step. Without `previous`, that step has no momentum."""

    def __init__(
        self,
        policy: Policy,
        base: Model,
        previous: Model | None,
        totals: Totals,
        rounding: Rounding,
    ) -> None:
        self._base, self._previous = base, previous
        # A step beyond the average could make a variance negative. The base's signs count too,
        # because one site with a bug can give the survivors' tensors both signs.
        self.tensor_indexes = frozenset(
            index
            for index, tensor in enumerate(base.tensors)
            if not tensor.is_integer
            and rounding.tensors[index].delta_step
            and _BOTH_SIGNS in totals.signs[index]
            and _has_both_signs(base.get_values(index))
            and not self._may_saturate(index, policy, totals, rounding.tensors[index])
        )
        self.step = ServerStep(
            learning_rate=policy.server_learning_rate,
            momentum=policy.server_momentum if previous else 0.0,
            tensors=pack_positions(self.tensor_indexes, len(base.tensors)),
        )
        tensors = tuple(
            self._scale_rounding(index, item, totals) if index in self.tensor_indexes else item
            for index, item in enumerate(rounding.tensors)
        )
        self.rounding = replace(rounding, tensors=tensors)

    def _may_saturate(
        self, index: int, policy: Policy, totals: Totals, rounding: TensorRounding
    ) -> bool:
        """Whether the step could take a value to the limit of its dtype, losing the average."""
        tensor, base, previous = self._base.tensors[index], self._base, self._previous
        limits, momentum = tensor.float_limits, policy.server_momentum
        max_value = float(limits.max) * (1 - 2 * float(limits.eps))
        max_mean = totals.magnitudes[index] * MAGNITUDE_UNCERTAINTY + rounding.error_bound
        max_change = policy.server_learning_rate * max_mean
        largest = base.magnitude_ranges[index][1]
        max_term = momentum * (largest + previous.magnitude_ranges[index][1]) if previous else 0.0
        if largest + max_term + max_change < max_value:
            return False
        values = base.get_values(index).astype(np.float64)
        # A value whose last place exceeds the change keeps its bytes, as in an attention mask.
        can_change = np.abs(values) * (float(limits.eps) / 8) <= max_change
        with np.errstate(over="ignore"):
            if previous:
                values += momentum * (values - previous.get_values(index).astype(np.float64))
            return bool((np.abs(values[can_change]) + max_change >= max_value).any())

    def _scale_rounding(self, index: int, item: TensorRounding, totals: Totals) -> TensorRounding:
        """The grid grows with the learning rate, so the derived average keeps its error bound."""
        tensor, rate = self._base.tensors[index], self.step.learning_rate
        largest = self._base.magnitude_ranges[index][1]
        if self._previous:
            largest += self.step.momentum * (largest + self._previous.magnitude_ranges[index][1])
        largest += rate * (totals.magnitudes[index] * MAGNITUDE_UNCERTAINTY + item.error_bound)
        return replace(
            item,
            delta_step=fit_grid_step(tensor, rate * item.delta_step),
            dead_zone=rate * item.dead_zone,
            storage_error=precision.get_ulp(tensor, largest) * 1.01 / min(rate, 1.0),
        )

    def apply_step(self, segment: Segment, means: NDArray[np.float64]) -> NDArray[Any]:
        """Return the version's values. `means` are the average changes, and are overwritten."""
        tensor = self._base.tensors[segment.tensor_index]
        rounding = self.rounding.tensors[segment.tensor_index]
        grid, base = Grid(tensor, rounding.delta_step), self._base.get_segment(segment)
        means *= self.step.learning_rate
        values = grid.add_changes(base, means, rounding.dead_zone)
        if self._previous is None:
            return values
        is_changed = values != base
        means += _compute_momentum_term(self.step, base, self._previous.get_segment(segment))
        means *= is_changed
        values = grid.add_changes(base, means)
        # Where the two terms cancel, the smallest change shows that the value has a momentum term.
        cancelled = np.flatnonzero(is_changed & (values == base))
        values[cancelled] = _get_adjacent_values(tensor, base[cancelled], means[cancelled])
        return values


def _get_adjacent_values(
    tensor: Tensor, values: NDArray[Any], directions: NDArray[np.float64]
) -> NDArray[Any]:
    targets = np.copysign(float(tensor.float_limits.max), directions).astype(tensor.dtype)
    adjacent: NDArray[Any] = np.nextafter(values, targets)
    return adjacent


def _compute_momentum_term(
    step: ServerStep, base: NDArray[Any], previous: NDArray[Any]
) -> NDArray[np.float64]:
    term = base.astype(np.float64)
    term -= previous.astype(np.float64, copy=False)
    term *= step.momentum
    return term


def derive_average(
    step: ServerStep, model: Model, base: Model, previous: Model | None
) -> dict[str, NDArray[Any]]:
    """Return the survivors' weighted average, with the tensors of `step` as float64.

    `previous` may be None only if `step` has no momentum.
    """
    arrays = model.copy_arrays()
    for index in list_positions(unpack_flags(step.tensors, len(model.tensors))):
        tensor, base_values = model.tensors[index], base.get_values(index)
        changes = model.get_values(index).astype(np.float64)
        is_at_limit = np.abs(changes) == float(tensor.float_limits.max)
        changes -= base_values.astype(np.float64, copy=False)
        if changes[is_at_limit].any():
            raise SecaggError(
                f"cannot derive the average: the server step took tensor {tensor.name!r} to the "
                "limit of its dtype; lower server_learning_rate or server_momentum"
            )
        if previous is not None:
            term = _compute_momentum_term(step, base_values, previous.get_values(index))
            changes -= term * (changes != 0)
        changes /= step.learning_rate
        changes += base_values.astype(np.float64, copy=False)
        arrays[tensor.name] = changes.reshape(tensor.shape)
    return arrays
