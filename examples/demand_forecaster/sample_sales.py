"""Writes synthetic sales for a trial: `python sample_sales.py site-1.csv site-2.parquet ...`."""

import sys
import zlib

import numpy as np
import pandas as pd

WEEKDAY_FACTORS = np.array([0.7, 0.7, 0.8, 0.9, 1.3, 1.9, 0.7])


def create_sales(seed, item_count=100, day_count=500):
    """Return a row for each day on which an item sold, with weekly and yearly seasons."""
    generator, shape = np.random.default_rng(seed), (item_count, 1)
    dates = pd.date_range("2024-01-01", periods=day_count)
    season = np.sin(2 * np.pi * (np.arange(day_count) / 365 + generator.random(shape)))
    weekday_factors = WEEKDAY_FACTORS[dates.day_of_week] ** generator.uniform(0, 2, shape)
    rates = generator.lognormal(1.5, 1, shape) * weekday_factors * (1 + 0.3 * season)
    quantities = generator.poisson(rates)
    item_indexes, day_indexes = np.nonzero(quantities)
    return pd.DataFrame(
        {
            "date": dates[day_indexes],
            "item": [f"SKU-{index:04d}" for index in item_indexes],
            "quantity": quantities[item_indexes, day_indexes],
        }
    )


if __name__ == "__main__":
    for name in sys.argv[1:]:
        table = create_sales(zlib.crc32(name.encode()))
        (table.to_parquet if name.endswith(".parquet") else table.to_csv)(name, index=False)
