from collections import Counter

import numpy as np
import pytest

from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import parse_scenario

SAMPLE = list(range(0, 2400, 4))


def create_population(extra="", organization_count=380):
    return Population(
        parse_scenario(
            "versions = 1\nmodel = {parameters = 10}\n"
            f"federation = {{sites = 2400, organizations = {organization_count}}}\n"
            "links = [{fraction = 0.8, down_mbps = 100, up_mbps = 20},"
            " {fraction = 0.2, down_mbps = 2, up_mbps = 2}]\n" + extra
        )
    )


def draw_dropouts(select):
    population = create_population(
        f'dropouts = [{{phase = "before_keys", fraction = 0.1, select = "{select}"}}]'
    )
    return population, list(population.draw_dropouts(1, SAMPLE))


@pytest.mark.parametrize("organization_count", [1, 380, 2000, 2400])
def test_every_organization_has_a_site(organization_count):
    sizes = np.bincount(create_population(organization_count=organization_count).organizations)

    assert (len(sizes), sizes.sum()) == (organization_count, 2400)
    assert sizes.min() >= 1


def test_organization_sizes_and_links_follow_their_distributions():
    population = create_population()
    sizes = np.bincount(population.organizations)

    assert sizes[0] / sizes[9] == pytest.approx(10**0.6, rel=0.05)
    assert np.bincount(population.link_indexes).tolist() == [1920, 480]


@pytest.mark.parametrize(
    ("distribution", "expected_median"),
    [("loguniform", 44_721), ("pareto", 3_752), ("constant", 1_000_000)],
)
def test_sample_counts(distribution, expected_median):
    counts = create_population(f'records = {{distribution = "{distribution}"}}').sample_counts

    assert 2_000 <= counts.min() <= counts.max() <= 1_000_000
    assert np.median(counts) == pytest.approx(expected_median, rel=0.2)


def test_dropouts_are_disjoint_seeded_and_limited_to_their_attempts():
    population = create_population(
        'dropouts = [{phase = "before_keys", fraction = 0.1},'
        ' {phase = "mid_upload", fraction = 0.9, attempts = [2]}]'
    )
    first, second = population.draw_dropouts(1, SAMPLE), population.draw_dropouts(2, SAMPLE)

    assert Counter(item.phase for item in first.values()) == {"before_keys": 60}
    assert Counter(item.phase for item in second.values()) == {"before_keys": 60, "mid_upload": 540}
    assert first == population.draw_dropouts(1, SAMPLE)
    assert first != population.draw_dropouts(3, SAMPLE)


def test_select_largest():
    population, sites = draw_dropouts("largest")

    assert set(sites) == set(sorted(SAMPLE, key=population.sample_counts.__getitem__)[-60:])


def test_select_slowest():
    population, sites = draw_dropouts("slowest")

    assert population.link_indexes[sites].tolist() == [1] * 60


def test_select_organization_splits_at_most_one():
    population, sites = draw_dropouts("organization")
    others = sorted(set(SAMPLE) - set(sites))

    assert len(sites) == 60
    assert len(set(population.organizations[sites]) & set(population.organizations[others])) <= 1


@pytest.mark.parametrize(
    ("links", "expected_count"),
    [
        ("", 100),
        (
            "links = [{fraction = 0.7, down_mbps = 9, up_mbps = 9},"
            " {fraction = 0.3, down_mbps = 9, up_mbps = 9, reset_seconds = 60}]",
            70,
        ),
    ],
)
def test_sites_whose_links_reset_are_not_stable(links, expected_count):
    text = f"versions = 1\nmodel = {{parameters = 10}}\nfederation = {{sites = 100}}\n{links}"

    assert Population(parse_scenario(text)).count_stable_sites() == expected_count
