"""A follower's clock tracks the leader's despite drift and delayed updates."""

import random

import pytest

from secagg.coordinator import clock as clock_module
from secagg.coordinator.clock import ClusterClock

WEEK_SECONDS = 7 * 86_400


@pytest.mark.parametrize("drift", [50e-6, -50e-6])
def test_follower_stays_within_the_network_delay_of_the_leader(monkeypatch, drift):
    leader_time, generator = 0.0, random.Random(1)
    monkeypatch.setattr(clock_module, "get_monotonic_time", lambda: leader_time * (1 + drift))
    clock = ClusterClock()

    while leader_time < WEEK_SECONDS:
        leader_time += 10
        clock.follow_leader(1, leader_time - generator.choice([0.01, 0.01, 5.0]))
        assert leader_time < 100 or abs(clock.get_time() - leader_time) < 0.1


def test_new_epoch_replaces_the_time_of_the_previous_one():
    clock = ClusterClock()
    clock.follow_leader(1, 1e6)
    clock.follow_leader(2, 100.0)

    assert clock.get_time() < 1000
