"""Training examples from a site's sales: a history, and the days that follow it.

The last HORIZON_DAYS days are held out for the evaluator, if HISTORY_DAYS days precede them.
"""

from pathlib import Path

import numpy as np
import torch
from network import HISTORY_DAYS, HORIZON_DAYS
from sales import SalesError, read_sales

from secagg import Ratio

MIN_HISTORY_DAYS = 14
EVALUATION_BATCH_SIZE = 1024

_cached_windows = {}
"""At most one entry, by the modification times of the files, so that a new export replaces it."""


class TrainingWindows:
    """Each known day of a series that has enough history is the first target of one window."""

    def __init__(self, path, options):
        sales = read_sales(path, options)
        quantities = sales.quantities
        window_days = HISTORY_DAYS + HORIZON_DAYS
        self._held_out = np.empty((0, window_days), quantities.dtype)
        self._first_held_out_day = sales.first_day + quantities.shape[1] - HORIZON_DAYS
        if quantities.shape[1] >= window_days:
            self._held_out = quantities[:, -window_days:]
            quantities = quantities[:, :-HORIZON_DAYS]
        is_known = ~np.isnan(quantities)
        is_usable = is_known & (is_known.cumsum(axis=1, dtype=np.int16) > MIN_HISTORY_DAYS)
        self._indexes = np.flatnonzero(is_usable)
        if not len(self):
            raise SalesError(f"{path}: no item has a history of over {MIN_HISTORY_DAYS} days")
        padding = [(0, 0), (HISTORY_DAYS, HORIZON_DAYS - 1)]
        padded = np.pad(quantities, padding, constant_values=np.nan)
        self._windows = np.lib.stride_tricks.sliding_window_view(
            padded, HISTORY_DAYS + HORIZON_DAYS, axis=1
        )
        self._first_day = sales.first_day
        self._device = options.device

    def __len__(self):
        return len(self._indexes)

    def sample_batch(self, generator, batch_size):
        """Return the histories, the first forecast days and the targets."""
        indexes = self._indexes[generator.integers(len(self), size=batch_size)]
        series_indexes, day_indexes = np.divmod(indexes, self._windows.shape[1])
        windows = self._windows[series_indexes, day_indexes]
        arrays = windows[:, :HISTORY_DAYS], self._first_day + day_indexes, windows[:, HISTORY_DAYS:]
        return [torch.from_numpy(array).to(self._device) for array in arrays]

    def measure_wape(self, forecast_demand):
        """Return the held-out WAPE of `forecast_demand(history, first_days)`, and of a baseline."""
        error_sum = baseline_error_sum = sales_sum = 0.0
        for start in range(0, len(self._held_out), EVALUATION_BATCH_SIZE):
            windows = torch.tensor(self._held_out[start : start + EVALUATION_BATCH_SIZE])
            history, targets = windows.to(self._device).split([HISTORY_DAYS, HORIZON_DAYS], dim=1)
            first_days = torch.full([len(history)], self._first_held_out_day, device=self._device)
            is_known = ~targets.isnan()
            errors = (forecast_demand(history, first_days) - targets).abs()
            last_week = history[:, -7:].nan_to_num().repeat(1, HORIZON_DAYS // 7)
            error_sum += errors[is_known].double().sum().item()
            baseline_error_sum += (last_week - targets).abs()[is_known].double().sum().item()
            sales_sum += targets[is_known].double().sum().item()
        return {
            "wape": Ratio(error_sum, sales_sum),
            "last_week_wape": Ratio(baseline_error_sum, sales_sum),
        }


def load_windows(site_id, options):
    path = Path(options.sales.replace("{site_id}", site_id))
    key = tuple((item, item.stat().st_mtime_ns) for item in [path, *sorted(path.rglob("*"))])
    if key not in _cached_windows:
        _cached_windows.clear()
        _cached_windows[key] = TrainingWindows(path, options)
    return _cached_windows[key]
