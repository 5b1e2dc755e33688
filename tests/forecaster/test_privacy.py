from dataclasses import replace

import numpy as np
import pytest

from secagg.forecaster import ForecasterConfig, create_model, generate_site_data, train_model


def test_sites_with_the_same_records_change_no_parameter_alone():
    config = ForecasterConfig(site_count=4, item_count=1)
    # One batch, so that the record order, which depends on `site_index`, activates no other units.
    model, data = create_model(config), generate_site_data(config, 0, 32)
    sites = [replace(data, site_index=index) for index in range(config.site_count)]

    results = [train_model(model, site, seed=0)[0] for site in sites]

    for name, tensor in model.items():
        change_counts = sum(result[name] != tensor for result in results)
        assert set(np.unique(change_counts)) - {0} == {config.site_count}, name


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SEC-20: one site alone changes some hidden weights"
)
def test_sites_with_the_same_items_change_no_parameter_alone():
    config = ForecasterConfig(site_count=4, item_count=1)
    model = create_model(config)
    sites = [generate_site_data(config, index, 2000) for index in range(config.site_count)]

    results = [train_model(model, site, seed=0)[0] for site in sites]

    exposed_names = [
        name
        for name, tensor in model.items()
        if np.any(sum(result[name] != tensor for result in results) == 1)
    ]
    assert exposed_names == []
