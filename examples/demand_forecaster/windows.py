"""Training examples from a site's sales: a history, and the days that follow it."""

from pathlib import Path

import numpy as np
import torch
from network import HISTORY_DAYS, HORIZON_DAYS
from sales import SalesError, read_sales

MIN_HISTORY_DAYS = 14

_cached_windows = {}
"""At most one entry, by the modification times of the files, so that a new export replaces it."""


class TrainingWindows:
    """Each known day of a series that has enough history is the first target of one window."""

    def __init__(self, path, options):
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


def load_windows(site_id, options):
    path = Path(options.sales.replace("{site_id}", site_id))
    key = tuple((item, item.stat().st_mtime_ns) for item in [path, *sorted(path.rglob("*"))])
    if key not in _cached_windows:
        _cached_windows.clear()
        _cached_windows[key] = TrainingWindows(path, options)
    return _cached_windows[key]
