import itertools
from dataclasses import replace

import numpy as np
import pytest

from secagg.errors import ConfigurationError
from secagg.forecaster import (
    ForecasterConfig,
    create_model,
    generate_record_counts,
    generate_site_data,
    select_shared_items,
    train_model,
)


def test_sites_with_the_same_records_change_no_parameter_alone():
    config = ForecasterConfig(site_count=4, item_count=1)
    # One batch, so that the record order, which depends on `site_index`, activates no other units.
    model, data = create_model(config), generate_site_data(config, 0, 32)
    sites = [replace(data, site_index=index) for index in range(config.site_count)]

    results = [train_model(model, site, seed=0, shared_item_ids=[0])[0] for site in sites]

    for name, tensor in model.items():
        change_counts = sum(result[name] != tensor for result in results)
        assert set(np.unique(change_counts)) - {0} == {config.site_count}, name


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


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("has_selection", [False, True])
def test_each_changed_value_has_three_sites_in_every_survivor_set(seed, has_selection):
    config, min_survivors = ForecasterConfig.for_parameter_count(10_000, 9, seed), 6
    record_counts = generate_record_counts(config, 2000, 20_000)
    sites = [generate_site_data(config, *site) for site in enumerate(record_counts)]
    model, arguments = create_model(config), []
    if has_selection:
        assortments = [site.training.item_ids for site in sites]
        arguments = [select_shared_items(assortments, min_survivors)]

    results = [train_model(model, site, 0, *arguments)[0] for site in sites]

    for name, tensor in model.items():
        changes = [result[name] != tensor for result in results]
        assert np.any(changes) == (has_selection or name != "item_embedding"), name
        for survivors in itertools.combinations(changes, min_survivors):
            assert not np.isin(sum(survivors), [1, 2]).any(), name


def test_seller_counts_ignore_repeated_records():
    assortments = [[1, 2, 3, 3, 3, 3], [1, 2], [1, 2], [1], []]

    assert select_shared_items(assortments, 5).tolist() == [1, 2]
    assert select_shared_items(assortments, 4).tolist() == [1]
    assert select_shared_items(assortments, 3).tolist() == []
    with pytest.raises(ConfigurationError, match="min_survivors=6"):
        select_shared_items(assortments, 6)
