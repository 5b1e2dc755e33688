"""The forecaster's forward pass, loss and gradients.

    hidden   = leaky_relu(features @ hidden.weight + hidden.bias)
    context  = tanh(hidden @ context.weight + context.bias)
    response = output.weight + item_embedding[item]
    forecast = mean_sales * exp(context . response)

The MLP describes the day; the embedding describes how this item responds to it.
No parameter belongs to one site, because a sum would not hide its update.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from secagg.forecaster.config import ForecasterConfig
from secagg.forecaster.data import Records

Model = dict[str, NDArray[Any]]

_MODEL_STREAM = 4
# With a slope of 0, only the sites that activate a unit would change its weights. Adam normalizes
# the other sites' small gradients to steps of the usual size.
_NEGATIVE_SLOPE = 0.01


class Gradients(NamedTuple):
    loss: float
    dense: Model
    """By tensor name, without `item_embedding`."""
    item_rows: NDArray[Any]
    """One row per record. An item embedding's gradient is the sum of its records' rows."""


class _Activations(NamedTuple):
    hidden: NDArray[Any]
    context: NDArray[Any]
    response: NDArray[Any]
    forecast: NDArray[Any]


def create_model(config: ForecasterConfig) -> Model:
    """Return the seeded float32 initial model, which forecasts approximately `mean_sales`."""
    generator = np.random.default_rng([config.seed, _MODEL_STREAM])
    model = {}
    for name, shape in config.tensor_shapes.items():
        is_layer_matrix = name in ("hidden.weight", "context.weight")
        model[name] = generator.standard_normal(shape, np.float32)
        model[name] *= shape[0] ** -0.5 if is_layer_matrix else 0.002
    return model


def predict_sales(model: Model, records: Records) -> NDArray[Any]:
    """Return the expected units sold for each record."""
    return _compute_activations(model, records).forecast


def compute_gradients(model: Model, records: Records) -> Gradients:
    """Return the mean weighted Poisson deviance of `records`, and its gradients."""
    hidden, context, response, forecast = _compute_activations(model, records)
    sales = records.sales
    # The weight makes the gradient of a record nearly independent of the item's sales volume.
    weights = 2 / ((records.mean_sales + 1) * len(records))
    # Sales are whole units, so the maximum only replaces 0 * log(0) by 0.
    loss = np.sum(weights * (sales * np.log(np.maximum(sales, 1) / forecast) + forecast - sales))

    output_gradient = (weights * (forecast - sales))[:, None]
    response_gradient = output_gradient * context
    context_gradient = output_gradient * response * (1 - context * context)
    hidden_gradient = context_gradient @ model["context.weight"].T
    hidden_gradient *= np.maximum(hidden > 0, hidden.dtype.type(_NEGATIVE_SLOPE))
    dense = {
        "hidden.weight": records.features.T @ hidden_gradient,
        "hidden.bias": hidden_gradient.sum(axis=0),
        "context.weight": hidden.T @ context_gradient,
        "context.bias": context_gradient.sum(axis=0),
        "output.weight": response_gradient.sum(axis=0),
    }
    return Gradients(float(loss), dense, response_gradient)


def _compute_activations(model: Model, records: Records) -> _Activations:
    hidden = records.features @ model["hidden.weight"] + model["hidden.bias"]
    np.maximum(hidden, _NEGATIVE_SLOPE * hidden, out=hidden)
    context = np.tanh(hidden @ model["context.weight"] + model["context.bias"])
    response = model["item_embedding"][records.item_ids]
    response += model["output.weight"]
    forecast = records.mean_sales * np.exp(np.einsum("re,re->r", context, response))
    return _Activations(hidden, context, response, forecast)
