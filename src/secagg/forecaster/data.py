"""Training and held-out records. A record is one item at one site on one day.

Invariant: a record's features use only what is known when the store opens on that day. The
held-out days follow all training days.
"""

import math
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from secagg.errors import ConfigurationError
from secagg.forecaster.config import FEATURE_NAMES, WEEK_DAYS, ForecasterConfig
from secagg.forecaster.synthetic import SalesHistory, simulate_sales

LOOKBACK_DAYS = 28
TRAINING_DAYS = 112
HELD_OUT_DAYS = 28
_RECORD_COUNT_STREAM = 3
# Keeps the logarithm finite for an item without recent sales.
_MIN_MEAN_SALES = 0.1


@dataclass(frozen=True)
class Records:
    """Parallel arrays with one row per record, in chronological order."""

    item_ids: NDArray[np.intp]
    features: NDArray[np.float32]
    mean_sales: NDArray[np.float32]
    """Mean of the previous LOOKBACK_DAYS days. The model predicts a multiple of it."""
    previous_week_sales: NDArray[np.float32]
    opening_inventory: NDArray[np.float32]
    sales: NDArray[np.float32]

    def __len__(self) -> int:
        return len(self.sales)

    def select_rows(self, rows: slice | NDArray[np.intp]) -> Self:
        return type(self)(**{name: column[rows] for name, column in vars(self).items()})


@dataclass(frozen=True)
class SiteData:
    site_index: int
    training: Records
    held_out: Records

    @property
    def record_count(self) -> int:
        """The site's weight in federated averaging."""
        return len(self.training)


def generate_record_counts(config: ForecasterConfig, minimum: int, maximum: int) -> list[int]:
    """Return a record count per site: a geometric series over the range, in seeded order."""
    if not 1 <= minimum <= maximum:
        raise ConfigurationError(
            f"record counts minimum={minimum} and maximum={maximum} are invalid: "
            "expected 1 <= minimum <= maximum"
        )
    generator = np.random.default_rng([config.seed, _RECORD_COUNT_STREAM])
    counts = generator.permutation(np.geomspace(minimum, maximum, config.site_count))
    return [round(count) for count in counts.tolist()]


def generate_site_data(config: ForecasterConfig, site_index: int, record_count: int) -> SiteData:
    """Return exactly `record_count` training records, and the held-out period after them.

    A larger site stocks more items. Once it stocks the whole catalog, its history is longer.
    """
    if not 0 <= site_index < config.site_count:
        raise ConfigurationError(
            f"site_index={site_index} is invalid: expected 0 to {config.site_count - 1}"
        )
    if record_count < 1:
        raise ConfigurationError(f"record_count={record_count} is invalid: expected at least 1")
    item_count = min(math.ceil(record_count / TRAINING_DAYS), config.item_count)
    day_count = LOOKBACK_DAYS + math.ceil(record_count / item_count) + HELD_OUT_DAYS
    records = build_records(simulate_sales(config, site_index, item_count, day_count))
    split_row = len(records) - HELD_OUT_DAYS * item_count
    return SiteData(
        site_index,
        training=records.select_rows(slice(split_row - record_count, split_row)),
        held_out=records.select_rows(slice(split_row, None)),
    )


def build_records(history: SalesHistory) -> Records:
    """Return a record for each item and each day after the first LOOKBACK_DAYS."""
    mean_sales = np.maximum(_compute_trailing_mean(history.sales), _MIN_MEAN_SALES)
    is_out_of_stock = history.sales >= history.opening_inventory

    def compute_log_ratio(units: NDArray[Any]) -> NDArray[Any]:
        return np.asarray(np.log((units + 1) / (mean_sales + 1)))

    inventory_cover = compute_log_ratio(_shift_days(history.opening_inventory))
    # Constant factors bring each feature to a range of about -1 to 1.
    columns = {
        **{f"weekday_{day}": _shift_days(history.weekday) == day for day in range(WEEK_DAYS)},
        "is_holiday": _shift_days(history.is_holiday),
        "is_payday": _shift_days(history.is_payday),
        "log_price": 4 * _shift_days(history.log_price),
        "is_promoted": _shift_days(history.is_promoted),
        "mean_log_price": 4 * _compute_trailing_mean(history.log_price),
        "promotion_rate": _compute_trailing_mean(history.is_promoted),
        "was_promoted_lag_1": _shift_days(history.is_promoted, 1),
        "inventory_cover": inventory_cover - 1,
        "inventory_shortfall": np.minimum(inventory_cover, 0),
        "was_out_of_stock_lag_1": _shift_days(is_out_of_stock, 1),
        "stock_out_rate": 4 * _compute_trailing_mean(is_out_of_stock),
        **{
            f"sales_lag_{lag}": compute_log_ratio(_shift_days(history.sales, lag))
            for lag in (1, 7, 14)
        },
        "weekly_mean_sales": compute_log_ratio(_compute_trailing_mean(history.sales, WEEK_DAYS)),
        "log_mean_sales": np.log(mean_sales) / 2 - 1,
    }
    features = np.empty((*mean_sales.shape, len(FEATURE_NAMES)), np.float32)
    for index, name in enumerate(FEATURE_NAMES):
        features[:, :, index] = columns[name]
    return Records(
        item_ids=np.tile(history.item_ids, len(mean_sales)),
        features=features.reshape(-1, len(FEATURE_NAMES)),
        mean_sales=mean_sales.astype(np.float32).ravel(),
        previous_week_sales=_shift_days(history.sales, WEEK_DAYS).astype(np.float32).ravel(),
        opening_inventory=_shift_days(history.opening_inventory).astype(np.float32).ravel(),
        sales=_shift_days(history.sales).astype(np.float32).ravel(),
    )


def _shift_days(values: NDArray[Any], lag_days: int = 0) -> NDArray[Any]:
    """Return the value `lag_days` before each day that has a record."""
    return values[LOOKBACK_DAYS - lag_days : len(values) - lag_days]


def _compute_trailing_mean(values: NDArray[Any], day_count: int = LOOKBACK_DAYS) -> NDArray[Any]:
    """Return the mean of the `day_count` days before each day that has a record."""
    preceding_sums = np.zeros(values.shape)
    np.cumsum(values[:-1], axis=0, out=preceding_sums[1:])
    window_sums = _shift_days(preceding_sums) - _shift_days(preceding_sums, day_count)
    return np.asarray(window_sums / day_count)
