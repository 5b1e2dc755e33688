"""Local training: Adam for the MLP, and sparse stochastic gradient descent for the embeddings."""

import math
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from secagg.forecaster.data import SiteData
from secagg.forecaster.model import Model, compute_gradients

_ADAM_LEARNING_RATE = 0.006
_ADAM_DECAY_RATES = (0.9, 0.99)
_ADAM_EPSILON = 1e-8
# Per record for an item, and per batch for the store.
_ITEM_LEARNING_RATE = 0.015
_STORE_LEARNING_RATE = 0.02
# Limits the effect of one outlier, which the exponential output would amplify.
_MAX_ITEM_STEP_NORM = 0.05
# The batch grows with the site, so that small sites also take many steps in one pass.
_TARGET_STEP_COUNT = 128
_MIN_BATCH_SIZE, _MAX_BATCH_SIZE = 32, 512


def train_model(
    model: Model, data: SiteData, seed: int, shared_item_ids: ArrayLike = ()
) -> tuple[Model, float]:
    """Make one pass over the training records. Return a new model and the mean training loss.

    `seed` determines the record order; use a different one for each round. `model` is unchanged.
    Only the embedding rows of `shared_item_ids` differ in the result, because a sum does not hide
    a row that one site alone changes. `select_shared_items` returns those that it hides.
    """
    trained = {name: tensor.copy() for name, tensor in model.items()}
    batches = _draw_batches(data, seed)
    stocked_item_ids = np.unique(data.training.item_ids)
    optimizer = _Adam()
    loss_sum = 0.0
    for step_index, rows in enumerate(batches):
        batch = data.training.select_rows(rows)
        gradients = compute_gradients(trained, batch)
        loss_sum += gradients.loss * len(batch)
        decay = 1 - step_index / len(batches)
        optimizer.apply_gradients(trained, gradients.dense, _ADAM_LEARNING_RATE * decay)
        _apply_item_gradients(trained, batch.item_ids, gradients.item_rows, len(stocked_item_ids))
    private_item_ids = np.setdiff1d(stocked_item_ids, np.asarray(shared_item_ids, np.intp))
    trained["item_embedding"][private_item_ids] = model["item_embedding"][private_item_ids]
    return trained, loss_sum / data.record_count


def personalize_model(model: Model, data: SiteData) -> Model:
    """Fit the store's item rows, then `output.weight`. The result must stay at the site."""
    personalized = model | {
        name: model[name].copy() for name in ("item_embedding", "output.weight")
    }
    batches = _draw_batches(data, seed=0)
    stocked_item_count = len(np.unique(data.training.item_ids))
    for batch in map(data.training.select_rows, batches):
        item_rows = compute_gradients(personalized, batch).item_rows
        _apply_item_gradients(personalized, batch.item_ids, item_rows, stocked_item_count)
    for step_index, rows in enumerate(batches):
        gradients = compute_gradients(personalized, data.training.select_rows(rows))
        learning_rate = _STORE_LEARNING_RATE * (1 - step_index / len(batches))
        personalized["output.weight"] -= learning_rate * gradients.dense["output.weight"]
    return personalized


def _apply_item_gradients(
    model: Model, item_ids: NDArray[np.intp], item_rows: NDArray[Any], stocked_item_count: int
) -> None:
    # An item that occurs many times in each batch takes the mean of its steps, not the sum.
    item_steps = _ITEM_LEARNING_RATE * min(len(item_ids), stocked_item_count) * item_rows
    norms = np.sqrt(np.einsum("re,re->r", item_steps, item_steps))[:, None]
    item_steps *= _MAX_ITEM_STEP_NORM / np.maximum(norms, _MAX_ITEM_STEP_NORM)
    _subtract_rows(model["item_embedding"], item_ids, item_steps)


def _draw_batches(data: SiteData, seed: int) -> list[NDArray[Any]]:
    order = np.random.default_rng([seed, data.site_index]).permutation(data.record_count)
    batch_size = np.clip(len(order) // _TARGET_STEP_COUNT, _MIN_BATCH_SIZE, _MAX_BATCH_SIZE)
    return np.array_split(order, math.ceil(len(order) / batch_size))


class _Adam:
    def __init__(self) -> None:
        self._step_count = 0
        self._moments: dict[str, tuple[Any, Any]] = {}

    def apply_gradients(self, model: Model, gradients: Model, learning_rate: float) -> None:
        self._step_count += 1
        mean_decay, square_decay = _ADAM_DECAY_RATES
        step_size = learning_rate * math.sqrt(1 - square_decay**self._step_count)
        step_size /= 1 - mean_decay**self._step_count
        for name, gradient in gradients.items():
            mean, square = self._moments.get(name, (0.0, 0.0))
            mean = mean_decay * mean + (1 - mean_decay) * gradient
            square = square_decay * square + (1 - square_decay) * gradient * gradient
            self._moments[name] = (mean, square)
            model[name] -= step_size * mean / (np.sqrt(square) + _ADAM_EPSILON)


def _subtract_rows(table: NDArray[Any], row_ids: NDArray[np.intp], steps: NDArray[Any]) -> None:
    """Subtract in place from a C-contiguous table, accumulating repeated `row_ids`."""
    # ufunc.at has a fast path only for one-dimensional operands.
    indexes = row_ids[:, None] * table.shape[1] + np.arange(table.shape[1])
    np.subtract.at(table.reshape(-1), indexes.ravel(), steps.ravel())
