"""Sites spread evenly over the healthy nodes, also after one of them has failed."""

from collections import Counter

import pytest

from secagg.protocol.messages import Endpoint
from secagg.protocol.placement import MIN_WEIGHT
from secagg.site.network.node_selection import NodeSelector

ENDPOINTS = tuple(Endpoint(f"replica-{index}", "node.invalid", 1) for index in range(3))
DELAY_SECONDS = 15.0


class SimulatedSite:
    def __init__(self, site_id):
        self.selector = NodeSelector(site_id, ENDPOINTS)
        self.selector.set_announced_nodes(ENDPOINTS, 0.0)
        self.node, self.refusal_times = self.selector.endpoints[0], []

    def rebalance(self, now, refusing_nodes=()):
        self.selector.confirm_announced_nodes(now)
        self.node = self.selector.select_home_node(self.node, DELAY_SECONDS, now)
        while self.node in refusing_nodes:
            self.refusal_times.append(now)
            self.selector.record_failure(self.node.name, now)
            self.node = self.selector.list_by_suspicion()[0]


def count_sites(sites, now, refusing_nodes=(), announced_nodes=ENDPOINTS):
    for site in sites:
        site.selector.set_announced_nodes(announced_nodes, now)
        site.rebalance(now, refusing_nodes)
    counts = Counter(site.node for site in sites)
    return [counts[endpoint] for endpoint in ENDPOINTS]


def test_sites_return_to_a_replacement_that_refused_them_at_first():
    sites = [SimulatedSite(f"site-{index}") for index in range(900)]
    initial_counts = count_sites(sites, 0.0)
    assert initial_counts == pytest.approx([300] * 3, abs=40)

    counts = count_sites(sites, 100.0, ENDPOINTS[:1], announced_nodes=ENDPOINTS[1:])
    assert counts == pytest.approx([0, 450, 450], abs=40)
    assert count_sites(sites, 200.0, ENDPOINTS[:1]) == counts
    assert count_sites(sites, 300.0) == initial_counts


def test_sites_spread_again_after_an_outage_that_changed_no_announcement():
    sites = [SimulatedSite(f"site-{index}") for index in range(90)]
    initial_counts = count_sites(sites, 0.0)
    for site in sites:
        for now in range(100):
            site.selector.record_failure(ENDPOINTS[now % 3].name, now)
        site.node = ENDPOINTS[0]

    assert count_sites(sites, 100.0 + DELAY_SECONDS) == initial_counts


def test_unreachable_home_node_is_tried_ever_more_rarely():
    site = SimulatedSite("site-1")
    home_node = site.node
    for now in range(2000):
        site.rebalance(now, [home_node])

    assert site.refusal_times == [0, 15, 75, 315, 1275]


def test_configured_address_of_a_node_overrides_the_announced_one():
    selector = NodeSelector("site-1", ENDPOINTS[:1])
    selector.set_announced_nodes([Endpoint("replica-0", "internal.invalid", 2), ENDPOINTS[1]], 0.0)

    assert set(selector.endpoints) == set(ENDPOINTS[:2])


@pytest.mark.parametrize("is_announced_again", [False, True])
def test_return_to_a_stalled_node_waits_for_the_delay_or_its_restart(is_announced_again):
    site = SimulatedSite("site-1")
    home_node, site.node = site.selector.endpoints[:2]
    site.selector.delay_return(home_node.name, 1000.0)
    site.rebalance(998.0)
    assert site.node != home_node

    if is_announced_again:
        site.selector.set_announced_nodes([site.node], 0.0)
        site.selector.set_announced_nodes(ENDPOINTS, 0.0)
    site.rebalance(999.0 if is_announced_again else 1000.0)

    assert site.node == home_node


def test_lower_weight_moves_only_that_nodes_sites_and_leaves_it_its_share():
    sites = [SimulatedSite(f"site-{index}") for index in range(900)]
    initial_nodes = [site.node for site in sites]
    for site in sites:
        site.selector.set_weights({ENDPOINTS[0].name: 0.25})

    assert count_sites(sites, 0.0) == pytest.approx([100, 400, 400], abs=35)
    left_nodes = {old for old, site in zip(initial_nodes, sites, strict=True) if site.node != old}
    assert left_nodes == {ENDPOINTS[0]}


def test_node_with_the_lowest_weight_keeps_no_site():
    sites = [SimulatedSite(f"site-{index}") for index in range(900)]
    for site in sites:
        site.selector.set_weights({ENDPOINTS[0].name: MIN_WEIGHT})
    count_sites(sites, 0.0)

    assert all(site.node != ENDPOINTS[0] for site in sites)


def test_site_with_a_slow_link_uses_a_slow_node_only_if_it_reaches_no_other():
    for index in range(100):
        selector = SimulatedSite(f"site-{index}").selector
        selector.set_weights({ENDPOINTS[0].name: 0.4})
        for failed_endpoints, is_expected_to_stay in (((), False), (ENDPOINTS[1:], True)):
            for endpoint in failed_endpoints:
                selector.record_failure(endpoint.name, 0.0)
            home = selector.select_home_node(
                ENDPOINTS[0], DELAY_SECONDS, 1.0, avoids_slow_nodes=True
            )
            assert (home == ENDPOINTS[0]) == is_expected_to_stay
