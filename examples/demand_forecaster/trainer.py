"""Trains the demand forecaster on a site's sales. `python trainer.py` writes the initial model."""

import argparse
import time

import numpy as np
import torch
from network import (
    DEFAULT_BLOCK_COUNT,
    DEFAULT_WIDTH,
    DemandForecaster,
    compute_loss,
)
from sales import add_sales_options
from windows import load_windows

from secagg.adapters.pytorch import create_evaluator, create_trainer, save_model

parser = argparse.ArgumentParser(description=__doc__)
add_sales_options(parser)
parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
parser.add_argument("--width", type=int, default=DEFAULT_WIDTH, help="Of the initial model.")
parser.add_argument("--blocks", type=int, default=DEFAULT_BLOCK_COUNT, help="Likewise.")
options = parser.parse_args()


def fit(module, context):
    windows = load_windows(context.site_id, options)
    # The same base and sales give the same batches, so a call that is repeated has the same result.
    generator = np.random.default_rng([context.version, *context.site_id.encode()])
    learning_rate = context.config.get("learning_rate", 0.1 / module.encoder.out_features)
    optimizer = torch.optim.Adam(module.parameters(), learning_rate)
    losses = []
    for _ in range(context.config.get("step_count", 50)):
        started_at = time.time()
        history, first_days, targets = windows.sample_batch(
            generator, context.config.get("batch_size", 128)
        )
        optimizer.zero_grad()
        loss = compute_loss(*module(history, first_days), targets)
        loss.backward()
        torch.nn.utils.clip_grad_norm_(module.parameters(), 1.0)
        optimizer.step()
        losses.append(loss.item())
        if time.time() + 2 * (time.time() - started_at) > context.deadline:
            break
    return len(windows), {"loss": np.mean(losses)}


def train(model, context):
    module = DemandForecaster.create_for_model(model).to(options.device)
    return create_trainer(module, fit)(model, context)


def measure_wape(module, context):
    def forecast_demand(history, first_days):
        log_demand, scale = module(history, first_days)
        return scale * log_demand.exp()

    return load_windows(context.site_id, options).measure_wape(forecast_demand)


def evaluate(model, context):
    module = DemandForecaster.create_for_model(model).to(options.device)
    return create_evaluator(module, measure_wape)(model, context)


if __name__ == "__main__":
    network = DemandForecaster(options.width, options.blocks)
    save_model(network, "model.safetensors")
    print(f"Wrote model.safetensors: {sum(map(torch.numel, network.parameters())):,} parameters.")
