"""A node's decisions to redirect, against a link that its transfers share equally."""

import math
from collections import Counter

import pytest

from secagg.coordinator.ingest.messages import Load
from secagg.coordinator.ingest.placement import PlacedTransfer, Placement

SIZE = 60_000_000
SLOW_RATE, FAST_RATE = 250_000, 2_500_000
INTERVAL_SECONDS = 1.5


class Node:
    def __init__(self, capacity=math.inf, **peers):
        self.placement, self.capacity, self.now = Placement(), capacity, 100.0
        self.placement.mean_rate = 28e6
        self.peers = peers or {"second": Load(), "third": Load()}
        self.transfers, self.link_rates = [], {}

    def add_transfers(self, count, rate, *, is_running=True, link_rate=None, **options):
        transfers = []
        for _ in range(count):
            transfer = PlacedTransfer(
                bytes_left=SIZE,
                rate=rate,
                is_critical=rate == SLOW_RATE,
                worker_transfer=(0, 0),
                **options,
            )
            self.placement.add_request(len(self.transfers), transfer, self.now)
            if is_running:
                self.placement.redirect_or_start(transfer, self.now)
            self.link_rates[transfer] = rate if link_rate is None else link_rate
            self.transfers.append(transfer)
            transfers.append(transfer)
        return transfers

    def run_for(self, seconds):
        for _ in range(round(seconds / INTERVAL_SECONDS)):
            self.now += INTERVAL_SECONDS
            running = [item for item in self.transfers if item.progressed_at and not item.target]
            capacity = self.capacity
            for index, transfer in enumerate(sorted(running, key=self.link_rates.get)):
                rate = min(self.link_rates[transfer], capacity / (len(running) - index))
                capacity -= rate
                size = transfer.delivered_size + int(rate * INTERVAL_SECONDS)
                self.placement.record_progress(transfer, size, self.now)
            self.load = self.placement.measure_load(self.now)
            self.placement.peers = dict(self.peers)
            self.placement.select_redirects(self.now)


def count_targets(transfers):
    return Counter(item.target for item in transfers)


def test_saturated_node_keeps_what_it_can_carry_and_no_slow_link():
    node = Node(31e6)
    slow, fast = node.add_transfers(20, SLOW_RATE), node.add_transfers(60, FAST_RATE)
    node.run_for(7.5)
    targets = count_targets(fast)
    node.run_for(9)

    assert None not in count_targets(slow)
    assert 31e6 <= targets[None] * FAST_RATE <= 1.5 * 31e6
    assert abs(targets["second"] - targets["third"]) <= 2
    assert count_targets(fast)[None] >= targets[None] - 1


def test_upload_stays_if_repeating_it_takes_longer():
    node = Node(31e6)
    advanced = node.add_transfers(20, FAST_RATE, get_repeated_size=lambda: 3 * SIZE)
    new = node.add_transfers(20, FAST_RATE)
    node.run_for(9)

    assert count_targets(advanced) == {None: 20}
    assert None not in count_targets(new)


def test_slow_link_stays_if_its_mirror_lags_far_behind():
    node = Node()
    lagging = node.add_transfers(1, SLOW_RATE, get_repeated_size=lambda: SIZE // 2)
    mirrored = node.add_transfers(1, SLOW_RATE, get_repeated_size=lambda: SLOW_RATE)
    node.placement.record_commit_delay(20, node.now)
    node.run_for(3)

    assert lagging[0].target is None
    assert mirrored[0].target is not None


def test_equally_overloaded_nodes_redirect_nothing():
    peer = Load(throughput=31e6, service_ratio=0.25, demand=150e6, backlog_size=60 * SIZE)
    node = Node(31e6, second=peer, third=peer)
    transfers = node.add_transfers(60, FAST_RATE) + node.add_transfers(20, SLOW_RATE)
    node.run_for(30)

    assert count_targets(transfers) == {None: 80}


@pytest.mark.parametrize("link_rate", [0, 100_000])
def test_two_sites_with_failing_links_do_not_lower_the_capacity(link_rate):
    node = Node()
    node.add_transfers(20, SLOW_RATE)
    node.add_transfers(2, 100_000_000, link_rate=link_rate)
    node.run_for(30)

    assert count_targets(node.transfers) == {None: 22}
    assert node.load.capacity == math.inf


def test_site_that_reaches_no_peer_stays():
    node = Node(6e6)
    transfers = node.add_transfers(1, SLOW_RATE, avoided_names={"second", "third"})
    transfers += node.add_transfers(1, SLOW_RATE, avoided_names={"second"})
    node.add_transfers(60, FAST_RATE)
    node.run_for(9)

    assert [item.target for item in transfers] == [None, "third"]


def test_imbalance_of_the_hash_moves_no_waiting_transfer():
    peer = Load(backlog_size=185 * SIZE)
    node = Node(second=peer, third=peer)
    transfers = node.add_transfers(230, FAST_RATE, is_running=False)
    node.run_for(6)

    assert count_targets(transfers) == {None: 230}


def test_returning_node_gets_waiting_transfers_but_not_more_than_its_share():
    node = Node(second=Load(backlog_size=300 * SIZE), third=Load())
    transfers = node.add_transfers(300, FAST_RATE, is_running=False)
    node.run_for(3)

    assert count_targets(transfers).keys() == {None, "third"}
    assert 50 <= count_targets(transfers)["third"] <= 100


def test_recovered_node_accepts_slow_links_again():
    node = Node(6e6)
    node.add_transfers(60, FAST_RATE)
    node.run_for(9)
    assert node.add_transfers(1, SLOW_RATE)[0].target is not None
    node.capacity = math.inf
    node.run_for(120)

    assert node.add_transfers(1, SLOW_RATE)[0].target is None


@pytest.mark.parametrize(("peer_seconds", "moved_count"), [(0, 10), (20, 0)])
def test_late_commits_move_uploads_unless_the_peers_are_late_too(peer_seconds, moved_count):
    peer = Load(commit_seconds=peer_seconds, backlog_size=10 * SIZE)
    node = Node(second=peer, third=peer)
    transfers = node.add_transfers(5, SLOW_RATE) + node.add_transfers(
        5, FAST_RATE, is_running=False
    )
    node.placement.record_commit_delay(20, node.now)
    node.run_for(3)

    assert len(transfers) - count_targets(transfers)[None] == moved_count
