from dataclasses import replace

import numpy as np
import pytest

from secagg.errors import ConfigurationError
from secagg.forecaster import (
    ForecasterConfig,
    create_model,
    evaluate_model,
    evaluate_seasonal_naive,
    evaluate_training_alone,
    generate_record_counts,
    generate_site_data,
    run_plaintext_round,
    select_shared_items,
    train_model,
)
from secagg.forecaster.model import compute_gradients

CONFIG = ForecasterConfig(site_count=3, item_count=30, embedding_size=4, hidden_size=6)


@pytest.mark.parametrize(("count", "site_count"), [(20_000, 24), (20_000_000, 2400)])
def test_model_has_the_requested_size(count, site_count):
    config = ForecasterConfig.for_parameter_count(count, site_count)
    model = create_model(config)

    assert 0 <= count - sum(tensor.size for tensor in model.values()) < config.embedding_size
    assert all(tensor.dtype == np.float32 for tensor in model.values())


@pytest.mark.parametrize("name", CONFIG.tensor_shapes)
def test_gradient_matches_central_differences(name):
    generator = np.random.default_rng(0)
    model = {key: generator.normal(0, 0.3, shape) for key, shape in CONFIG.tensor_shapes.items()}
    records = generate_site_data(CONFIG, 1, 400).training
    gradients = compute_gradients(model, records)
    actual = {key: np.zeros_like(tensor) for key, tensor in model.items()} | gradients.dense
    np.add.at(actual["item_embedding"], records.item_ids, gradients.item_rows)

    expected = np.zeros_like(model[name])
    for index in np.ndindex(expected.shape):
        for offset in (1e-6, -1e-6):
            tensor = model[name].copy()
            tensor[index] += offset
            loss = compute_gradients(model | {name: tensor}, records).loss
            expected[index] += loss / (2 * offset)

    assert np.abs(expected).max() > 1e-3
    np.testing.assert_allclose(actual[name], expected, atol=1e-7)


def test_training_is_seeded_and_changes_only_the_rows_of_the_site():
    model, data = create_model(CONFIG), generate_site_data(CONFIG, 1, 1000)

    trained, loss = train_model(model, data, seed=5, shared_item_ids=range(CONFIG.item_count))

    def get_changed_rows(name):
        return set(np.flatnonzero((trained[name] != model[name]).any(axis=1)))

    assert get_changed_rows("item_embedding") == set(data.training.item_ids)
    assert train_model(model, data, seed=5)[1] == loss != train_model(model, data, seed=6)[1]
    assert all(tensor.dtype == np.float32 for tensor in trained.values())
    np.testing.assert_equal(model, create_model(CONFIG))


@pytest.mark.parametrize(("item_count", "record_count"), [(1, 20_000), (500, 20_000), (500, 50)])
def test_repeated_training_reduces_loss(item_count, record_count):
    config = ForecasterConfig(site_count=1, item_count=item_count, embedding_size=64)
    model, data = create_model(config), generate_site_data(config, 0, record_count)
    initial_loss = compute_gradients(model, data.training).loss

    for seed in range(10):
        model, loss = train_model(model, data, seed, range(item_count))

    assert loss < 0.7 * initial_loss


def test_wape_pools_sites_and_limits_forecasts_to_inventory():
    data = generate_site_data(CONFIG, 0, 10)

    def create_site(sales, forecast, inventory):
        records = replace(
            data.held_out,
            sales=np.array([sales]),
            previous_week_sales=np.array([forecast]),
            opening_inventory=np.array([inventory]),
        )
        return replace(data, held_out=records)

    assert evaluate_seasonal_naive([create_site(10, 7, 50), create_site(30, 90, 35)]) == 8 / 40
    with pytest.raises(ConfigurationError, match="no held-out sales"):
        evaluate_seasonal_naive([])


def test_plaintext_round_is_the_sample_weighted_average():
    model = create_model(CONFIG)
    sites = [generate_site_data(CONFIG, 0, 100), generate_site_data(CONFIG, 1, 300)]
    small, large = (train_model(model, site, 0)[0] for site in sites)

    for name, tensor in run_plaintext_round(model, sites, 0).items():
        np.testing.assert_allclose(tensor, 0.25 * small[name] + 0.75 * large[name], atol=1e-6)


@pytest.mark.parametrize("has_selection", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_federated_model_beats_seasonal_naive_and_small_sites_alone(request, seed, has_selection):
    config = ForecasterConfig.for_parameter_count(10_000, site_count=12, seed=seed)
    record_counts = generate_record_counts(config, 2000, 60_000)
    sites = [generate_site_data(config, *site) for site in enumerate(record_counts)]
    small_sites = [site for site in sites if site.record_count <= 5000]
    assortments = [site.training.item_ids for site in sites]
    arguments = [select_shared_items(assortments, 8)] if has_selection else []
    model = create_model(config)

    for round_index in range(8):
        model = run_plaintext_round(model, sites, round_index, *arguments)

    assert evaluate_model(model, sites) < 0.7 * evaluate_seasonal_naive(sites)
    # For seed 1, personalization alone satisfies the previous assertion.
    assert evaluate_model(model, sites) < 0.9 * evaluate_model(create_model(config), sites)
    if seed == 0 and not has_selection:
        request.applymarker(pytest.mark.xfail(strict=True, reason="PROM-74: no item row is shared"))
    assert evaluate_model(model, small_sites) < evaluate_training_alone(config, small_sites, 8)
