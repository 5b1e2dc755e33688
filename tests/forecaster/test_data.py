from dataclasses import replace

import numpy as np
import pytest

from secagg.errors import ConfigurationError
from secagg.forecaster import ForecasterConfig, generate_record_counts, generate_site_data
from secagg.forecaster.config import FEATURE_NAMES
from secagg.forecaster.data import HELD_OUT_DAYS, LOOKBACK_DAYS, build_records
from secagg.forecaster.synthetic import simulate_sales

CONFIG = ForecasterConfig(site_count=4, item_count=200)


@pytest.mark.parametrize("record_count", [1, 113, 2000, 50_001])
def test_site_has_exactly_the_requested_training_records(record_count):
    data = generate_site_data(CONFIG, 0, record_count)

    assert data.record_count == record_count
    assert len(data.held_out) == HELD_OUT_DAYS * len(set(data.training.item_ids))
    assert np.isfinite(data.training.features).all()


def test_data_depends_only_on_seed_and_site_index():
    def generate_sales(config, site_index):
        return generate_site_data(config, site_index, 2000).training.sales.tolist()

    expected = generate_sales(CONFIG, 1)

    assert generate_sales(CONFIG, 2) != expected
    assert generate_sales(replace(CONFIG, seed=1), 1) != expected
    assert generate_sales(CONFIG, 1) == expected


def test_held_out_period_follows_training_period():
    data = generate_site_data(CONFIG, 0, 1120)
    history = simulate_sales(CONFIG, 0, item_count=10, day_count=168)

    np.testing.assert_array_equal(data.training.sales, history.sales[28:140].ravel())
    np.testing.assert_array_equal(data.held_out.sales, history.sales[140:].ravel())
    np.testing.assert_array_equal(data.held_out.previous_week_sales, history.sales[133:161].ravel())


def test_features_do_not_depend_on_current_or_future_sales():
    history = simulate_sales(CONFIG, 0, item_count=10, day_count=60)
    changed_sales = history.sales.copy()
    changed_sales[40:] += 1000

    original, changed = build_records(history), build_records(replace(history, sales=changed_sales))

    is_changed = (original.features != changed.features).any(axis=1)
    is_changed |= original.mean_sales != changed.mean_sales
    assert np.flatnonzero(is_changed)[0] == (41 - LOOKBACK_DAYS) * 10


def test_sales_respond_to_promotions_and_inventory():
    records = generate_site_data(CONFIG, 0, 20_000).training
    is_promoted = records.features[:, FEATURE_NAMES.index("is_promoted")] == 1

    assert records.sales[is_promoted].mean() > 1.3 * records.sales[~is_promoted].mean()
    assert (records.sales <= records.opening_inventory).all()
    assert 0.01 < np.mean(records.sales == records.opening_inventory) < 0.25


def test_record_counts_span_the_range():
    assert sorted(generate_record_counts(CONFIG, 1000, 8000)) == [1000, 2000, 4000, 8000]


@pytest.mark.parametrize(
    ("function", "arguments", "expected_message"),
    [
        (generate_site_data, (CONFIG, 4, 100), "site_index=4"),
        (generate_site_data, (CONFIG, 0, 0), "record_count=0"),
        (generate_record_counts, (CONFIG, 9, 8), "minimum=9"),
        (ForecasterConfig, (0, 10), "site_count=0"),
        (ForecasterConfig.for_parameter_count, (100, 4), "count=100 is too small"),
    ],
)
def test_invalid_arguments_are_rejected(function, arguments, expected_message):
    with pytest.raises(ConfigurationError, match=expected_message):
        function(*arguments)
