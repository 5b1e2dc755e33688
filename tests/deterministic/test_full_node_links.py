"""All nodes' links are full. The checker fails if a live site is left out."""

from secagg.site.network.link import Link
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(
    site_count=12, sample_size=12, min_survivors=8, parameter_count=2**18, round_seconds=150
)
UPLOAD_RATE = 4 * LAYOUT.parameter_count / 24


def test_sites_keep_their_rates_unless_their_own_links_become_slow(monkeypatch):
    links, create_link = [], Link.__init__

    def record_link(link, *arguments):
        create_link(link, *arguments)
        links.append(link)

    monkeypatch.setattr(Link, "__init__", record_link)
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
