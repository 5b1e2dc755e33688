"""A store's task, trainer and evaluator for a linear sales forecast, in NumPy.

`python store.py` writes the initial model. With the task's result as an argument, it writes one
that standardizes its features.
"""

import functools
import json
import sys
from pathlib import Path

import numpy as np

from secagg import Ratio, TrainResult, save_model

HELD_OUT_DAYS = 28


@functools.cache
def load_days(site_id):
    """Replace this with the store's own data. The features are price, promotion and visitors."""
    generator = np.random.default_rng(list(site_id.encode()))
    day_count = generator.integers(200, 700)
    prices = generator.uniform(2, 4, day_count)
    promotions = generator.random(day_count) < 0.2
    visitors = generator.normal(generator.uniform(2000, 6000), 400, day_count)
    sales = generator.poisson(150 - 40 * prices + 60 * promotions + 0.03 * visitors)
    return np.column_stack([prices, promotions, visitors]), sales


def load_training_days(site_id):
    features, sales = load_days(site_id)
    return features[:-HELD_OUT_DAYS], sales[:-HELD_OUT_DAYS]


def standardize(model, features):
    return (features - model["features.mean"]) / model["features.scale"]


def predict_sales(model, features):
    return standardize(model, features) @ model["weight"] + model["bias"]


def sum_features(context):
    features, _ = load_training_days(context.site_id)
    return {"days": len(features), "values": features.sum(0), "squares": (features**2).sum(0)}


def train(model, context):
    features, sales = load_training_days(context.site_id)
    learning_rate = context.config.get("learning_rate", 0.01)
    for _ in range(5):
        residuals = predict_sales(model, features) - sales
        model["weight"] -= learning_rate * residuals @ standardize(model, features) / len(sales)
        model["bias"] -= learning_rate * residuals.mean()
    return TrainResult(model, sample_count=len(sales), metrics={"loss": np.mean(residuals**2)})


def evaluate(model, context):
    features, sales = (values[-HELD_OUT_DAYS:] for values in load_days(context.site_id))
    errors = np.abs(predict_sales(model, features) - sales)
    return {"wape": Ratio(errors.sum(), sales.sum()), "days": len(sales)}


if __name__ == "__main__":
    mean, scale = np.zeros(3), np.ones(3)
    if len(sys.argv) > 1:
        totals = json.loads(Path(sys.argv[1]).read_text())["sums"]
        mean = np.array(totals["values"]) / totals["days"]
        scale = np.sqrt(np.array(totals["squares"]) / totals["days"] - mean**2)
    arrays = {"features.mean": mean, "features.scale": scale}
    save_model(arrays | {"weight": np.zeros(3), "bias": np.zeros(1)}, "model.safetensors")
