"""All nodes' links are full. The checker fails if a live site is left out."""

import dataclasses

import pytest

from secagg.site.network.link import Link
from tests.deterministic.federation import Layout
from tests.deterministic.test_promise_limits import mark_known_failure
from tests.deterministic.world import open_world

LAYOUT = Layout(
    site_count=12, sample_size=12, min_survivors=8, parameter_count=2**18, round_seconds=150
)
UPLOAD_RATE = 4 * LAYOUT.parameter_count / 24


@pytest.fixture
def links(monkeypatch):
    links, create_link = [], Link.__init__

    def record_link(link, *arguments):
        create_link(link, *arguments)
        links.append(link)

    monkeypatch.setattr(Link, "__init__", record_link)
    return links


def test_sites_keep_their_rates_unless_their_own_links_become_slow(links):
    with open_world(0, LAYOUT) as world:
        world.checker.max_error = 2e-4
        for site in world.sites:
            site.uplink.bytes_per_second = UPLOAD_RATE
        world.wait_for_version(1, 600)
        assert world.run_for(300, lambda: world.phase == "upload")
        node_rate = world.nodes[0].downlink.bytes_per_second
        for node in world.nodes:
            node.downlink.bytes_per_second = 3 * UPLOAD_RATE
        world.sites[0].uplink.bytes_per_second = UPLOAD_RATE / 4
        world.run_for(30)
        for node in world.nodes:
            node.downlink.bytes_per_second = node_rate
        world.wait_for_version(2, 600)

        slowest, *others = sorted(link.upload.rate / UPLOAD_RATE for link in links)
        assert slowest < 0.5
        assert min(others) > 0.8


@mark_known_failure("PROM-96: only a queue on the paths to other nodes shows a full link")
def test_sites_keep_their_rates_on_the_full_link_of_a_single_node(links):
    """A policer that builds no queue hides a full link from the probes in the same way."""
    layout = dataclasses.replace(
        LAYOUT, replica_count=1, site_count=6, sample_size=6, min_survivors=4
    )
    with open_world(0, layout) as world:
        world.checker.max_error = 2e-4
        for site in world.sites:
            site.uplink.bytes_per_second = UPLOAD_RATE
        world.wait_for_version(1, 600)
        assert world.run_for(300, lambda: world.phase == "upload")
        assert min(link.upload.rate for link in links) > 0.8 * UPLOAD_RATE
        world.nodes[0].downlink.bytes_per_second = 3.6 * UPLOAD_RATE
        world.wait_for_version(2, 600)

    if (rate_fraction := min(link.upload.rate for link in links) / UPLOAD_RATE) < 0.8:
        pytest.fail(f"a site measured {rate_fraction=:.2f} of its uplink, expected at least 0.8")
