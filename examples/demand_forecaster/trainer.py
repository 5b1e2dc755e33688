"""Trains the demand forecaster on a site's sales. `python trainer.py` writes the initial model."""

import argparse
import functools
import time
from pathlib import Path

import numpy as np
import torch
from network import (
    DEFAULT_BLOCK_COUNT,
    DEFAULT_WIDTH,
    HISTORY_DAYS,
    HORIZON_DAYS,
    DemandForecaster,
    compute_loss,
)
from sales import SalesError, add_sales_options, read_sales

from secagg.adapters.pytorch import create_trainer, save_model

MIN_HISTORY_DAYS = 14

parser = argparse.ArgumentParser(description=__doc__)
add_sales_options(parser)
parser.add_argument("--device", default="cuda" if torch.cuda.is_available() else "cpu")
parser.add_argument("--width", type=int, default=DEFAULT_WIDTH, help="Of the initial model.")
parser.add_argument("--blocks", type=int, default=DEFAULT_BLOCK_COUNT, help="Likewise.")
options = parser.parse_args()


class TrainingWindows:
    """Each known day of a series that has enough history is the first target of one window."""

    def __init__(self, path):
        sales = read_sales(path, options)
        is_known = ~np.isnan(sales.quantities)
        is_usable = is_known & (is_known.cumsum(axis=1, dtype=np.int16) > MIN_HISTORY_DAYS)
        self._indexes = np.flatnonzero(is_usable)
        if not len(self):
            raise SalesError(f"{path}: no item has a history of over {MIN_HISTORY_DAYS} days")
        padding = [(0, 0), (HISTORY_DAYS, HORIZON_DAYS - 1)]
        padded = np.pad(sales.quantities, padding, constant_values=np.nan)
        self._windows = np.lib.stride_tricks.sliding_window_view(
            padded, HISTORY_DAYS + HORIZON_DAYS, axis=1
        )
        self._first_day = sales.first_day

    def __len__(self):
        return len(self._indexes)

    def sample_batch(self, generator, batch_size):
        """Return the histories, the first forecast days and the targets."""
        indexes = self._indexes[generator.integers(len(self), size=batch_size)]
        series_indexes, day_indexes = np.divmod(indexes, self._windows.shape[1])
        windows = self._windows[series_indexes, day_indexes]
        arrays = windows[:, :HISTORY_DAYS], self._first_day + day_indexes, windows[:, HISTORY_DAYS:]
        return [torch.from_numpy(array).to(options.device) for array in arrays]


@functools.lru_cache(maxsize=1)
def load_windows(path, modification_times):
    """The second argument makes a new export replace the cached one."""
    return TrainingWindows(path)


def fit(module, context):
    path = Path(options.sales.replace("{site_id}", context.site_id))
    paths = [path, *sorted(path.rglob("*"))]
    windows = load_windows(path, tuple(item.stat().st_mtime_ns for item in paths))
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


if __name__ == "__main__":
    network = DemandForecaster(options.width, options.blocks)
    save_model(network, "model.safetensors")
    print(f"Wrote model.safetensors: {sum(map(torch.numel, network.parameters())):,} parameters.")
