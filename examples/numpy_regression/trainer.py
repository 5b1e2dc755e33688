"""Linear regression in NumPy. `python trainer.py` writes the initial model."""

import functools

import numpy as np

from secagg import Ratio, TrainResult, save_model

TRUE_WEIGHT = np.array([2.0, -1.0, 0.5])


@functools.cache
def load_records(site_id):
    """Replace this with the site's own data."""
    generator = np.random.default_rng(list(site_id.encode()))
    features = generator.normal(size=(generator.integers(200, 2000), 3))
    return features, features @ TRUE_WEIGHT + generator.normal(0, 0.1, len(features))


def train(model, context):
    features, targets = load_records(context.site_id)
    for _ in range(10):
        residuals = features @ model["weight"] - targets
        model["weight"] -= 0.1 * features.T @ residuals / len(targets)
    return TrainResult(model, sample_count=len(targets), metrics={"loss": np.mean(residuals**2)})


def evaluate(model, context):
    features, targets = load_records(f"{context.site_id}/held-out")
    errors = np.abs(features @ model["weight"] - targets)
    return {"wape": Ratio(errors.sum(), np.abs(targets).sum()), "records": len(targets)}


if __name__ == "__main__":
    save_model({"weight": np.zeros(3, np.float32)}, "model.safetensors")
