"""The user's trainer: how it is called, and how its result becomes an update."""

import asyncio
import concurrent.futures
import contextlib
import math
import threading
from collections.abc import Awaitable, Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from secagg.errors import SecaggError
from secagg.protocol.kernel import subtract_values
from secagg.protocol.messages import WithdrawalReason
from secagg.protocol.task_values import has_labels, has_masked_values
from secagg.protocol.vector.measurement import measure_tensor
from secagg.protocol.vector.model import DTYPE_NAMES, Model, Segment, Tensor
from secagg.protocol.vector.update import MAX_SAMPLE_COUNT, Update

TRAINER_DIRECTORY_NAME = "trainer"
"""In the site's data directory."""


@dataclass(frozen=True)
class StateView:
    """Where one call finds the state files of `data_directory`."""

    data_directory: Path
    directory: Path
    """It takes the call's writes, and its files precede those of `data_directory`."""
    is_snapshot: bool = False
    """Whether `directory` holds the whole state, and writes are discarded."""


@dataclass(frozen=True)
class TrainContext:
    site_id: str
    version: int
    """The base version: the number of the model that the trainer receives."""
    deadline: float
    """Unix time by which the trainer must return for the update to be counted."""
    data_directory: Path | None = None
    """A private directory of this site that outlives a restart. `site check` passes a copy."""
    config: Mapping[str, bool | int | float | str] = field(default_factory=dict)
    """The federation's values for all trainers, such as a learning rate."""
    previous_call_failed: bool = False
    """Whether the site's previous call failed, or its update was withdrawn as an outlier."""
    frozen_names: frozenset[str] = frozenset()
    """The model's tensors that are not trained. Their arrays are read-only."""
    state_view: StateView | None = field(default=None, repr=False, compare=False)
    """Internal. Without it, the state files in `data_directory` are read and written directly."""
    is_base_signed: bool = field(default=False, repr=False, compare=False)
    """Internal. Whether the base may stem from a revert or a replacement, and not from a round."""


@dataclass(frozen=True, repr=False)
class TrainResult:
    model: Mapping[str, NDArray[Any]]
    """The trained model, which may omit frozen tensors. It is copied when the trainer returns."""
    sample_count: int
    metrics: Mapping[str, float] = field(default_factory=dict)
    """Those named in the setting `metrics` are averaged under the masks."""


Trainer = Callable[[dict[str, NDArray[Any]], TrainContext], TrainResult]
UpdateProducer = Callable[[Model, TrainContext], Awaitable[Update]]


class CallVerdicts(Protocol):
    """What becomes of a call's update, and therefore of the state that the call saved."""

    async def accept_call(self) -> None:
        """The update is about to be uploaded. Return once the state is committed."""

    def reject_call(self, *, is_retained: bool) -> None:
        """The update cannot enter this sum. If it `is_retained`, a retry may accept it."""

    def release_call(self) -> None:
        """No further attempt uses the update."""


class TrainerError(SecaggError):
    """A call gave no result. The site withdraws from the run with `reason`."""

    def __init__(self, reason: WithdrawalReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class InvalidResultError(SecaggError):
    """The trainer's result cannot enter the sum. The message never holds a trained value."""


def validate_result(tensors: Sequence[Tensor], result: object) -> TrainResult:
    """Return `result` with contiguous arrays of the tensors' dtypes, in the tensors' order.

    The values are not read, unless they must be converted.
    """
    if not isinstance(result, TrainResult) or not isinstance(result.model, Mapping):
        raise InvalidResultError(
            f"trainer returned {type(result).__name__}, expected "
            "secagg.TrainResult(model, sample_count), where model maps tensor names to arrays"
        )
    names = {tensor.name for tensor in tensors}
    if result.model.keys() != names:
        raise InvalidResultError(
            f"trained model lacks tensors {sorted(names - result.model.keys())[:5]} and has "
            f"unknown tensors {sorted(map(str, result.model.keys() - names))[:5]}"
        )
    return TrainResult(
        {tensor.name: convert_tensor(tensor, result.model[tensor.name]) for tensor in tensors},
        _validate_sample_count(result.sample_count),
        _select_numeric_metrics(result.metrics),
    )


class TrainedUpdate:
    """Reads the arrays of `result` on demand, so they must not change afterwards."""

    def __init__(self, base: Model, result: TrainResult) -> None:
        result = validate_result(base.tensors, result)
        self.sample_count, self.metrics = result.sample_count, result.metrics
        self.verdicts: CallVerdicts | None = None
        self._base = base
        self.trained_values = [values.reshape(-1) for values in result.model.values()]
        measurements = [
            measure_tensor(values, base.get_values(index))
            for index, values in enumerate(self.trained_values)
        ]
        for tensor, measurement in zip(base.tensors, measurements, strict=True):
            if not math.isfinite(measurement.magnitude):
                raise InvalidResultError(f"tensor {tensor.name!r} holds NaN or infinity")
        self.magnitudes = [item.magnitude for item in measurements]
        self.norms = [item.norm for item in measurements]
        self.signs = [item.signs for item in measurements]

    def read_segment(self, segment: Segment, output: NDArray[np.float64]) -> None:
        trained = self.trained_values[segment.tensor_index][segment.start : segment.stop]
        base = self._base.get_values(segment.tensor_index)[segment.start : segment.stop]
        subtract_values(output, trained, base)


def get_verdicts(update: Update | None) -> CallVerdicts | None:
    return update.verdicts if isinstance(update, TrainedUpdate) else None


def _validate_sample_count(value: Any) -> int:
    """Accept any scalar with an integral value, such as the sum of a float32 tensor."""
    with contextlib.suppress(TypeError, ValueError, OverflowError, RuntimeError):
        if (count := int(value)) == value and 1 <= count <= MAX_SAMPLE_COUNT:
            return count
    raise InvalidResultError(f"sample_count must be an integer from 1 to {MAX_SAMPLE_COUNT}")


def _select_numeric_metrics(metrics: object) -> dict[str, float]:
    """Metrics are optional, so one that cannot be averaged never costs the update."""
    numeric_metrics = {}
    for name, value in metrics.items() if isinstance(metrics, Mapping) else ():
        with contextlib.suppress(Exception):  # `__float__` is the trainer's code.
            numeric_metrics[str.encode(name).decode()] = float(value)
    return numeric_metrics


def refuse_labels(name: str, trained: object) -> None:
    """Refuse what a conversion to a plain array would silently drop: a mask, or labels."""
    if has_masked_values(trained):
        raise InvalidResultError(
            f"tensor {name!r} has masked values; replace them, as with `array.filled(VALUE)`"
        )
    if has_labels(trained):
        raise InvalidResultError(
            f"tensor {name!r} has labels, but is averaged by position; return its values in "
            "the model's order, as with `series.reindex(LABELS).to_numpy()`"
        )


def convert_tensor(tensor: Tensor, trained: Any) -> NDArray[Any]:
    refuse_labels(tensor.name, trained)
    try:
        # PyTorch exports no bfloat16 to NumPy, and float32 holds each such value exactly.
        is_bfloat16 = str(getattr(trained, "dtype", None)) == "torch.bfloat16"
        values = np.asarray(trained.float() if is_bfloat16 else trained)
    except (TypeError, ValueError, RuntimeError):
        raise InvalidResultError(
            f"tensor {tensor.name!r} has type {type(trained).__name__}, "
            "which does not convert to a NumPy array; for PyTorch, return tensor.detach().cpu() "
            "or use secagg.adapters.pytorch.create_trainer"
        ) from None
    if values.shape != tensor.shape:
        raise InvalidResultError(
            f"tensor {tensor.name!r} has shape {values.shape}, expected {tensor.shape}"
        )
    if values.dtype.name not in DTYPE_NAMES.values():
        raise InvalidResultError(
            f"tensor {tensor.name!r} has dtype {values.dtype}, expected {tensor.dtype}"
        )
    if values.dtype != tensor.dtype:
        # NumPy promotes silently, so another dtype is accepted where the model's can hold it.
        with np.errstate(all="ignore"):
            converted = values.astype(tensor.dtype)
        if tensor.is_integer and not np.array_equal(converted, values):
            raise InvalidResultError(
                f"tensor {tensor.name!r} has values that are not {tensor.dtype}"
            )
        values = converted
    return np.asarray(values, order="C")


class TrainerRunner:
    """Runs a trainer in the agent's own process, for the demo and other groups of many agents.

    Only for the project's own trainers: users' code runs in `secagg.site.processes`.
    """

    def __init__(self, trainer: Trainer) -> None:
        self._trainer = trainer
        self._lock = threading.Lock()

    async def produce_update(self, model: Model, context: TrainContext) -> Update:
        future: concurrent.futures.Future[Update] = concurrent.futures.Future()

        def train() -> None:
            with self._lock:
                if not future.set_running_or_notify_cancel():
                    return
                try:
                    future.set_result(
                        TrainedUpdate(model, self._trainer(model.copy_arrays(), context))
                    )
                except InvalidResultError as error:
                    future.set_exception(error)
                except BaseException as error:
                    # The wrapper also keeps SystemExit and StopIteration out of the event loop.
                    wrapper = RuntimeError(f"trainer raised {type(error).__name__}")
                    wrapper.__cause__ = error
                    future.set_exception(wrapper)

        threading.Thread(target=train, name="secagg-trainer", daemon=True).start()
        return await asyncio.wrap_future(future)
