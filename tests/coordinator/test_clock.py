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


@pytest.mark.parametrize(("has_led", "epoch"), [(True, 2), (False, 2), (False, 1)])
def test_buffered_updates_do_not_set_the_clock_back(monkeypatch, has_led, epoch):
    local_time = 0.0
    monkeypatch.setattr(clock_module, "get_monotonic_time", lambda: local_time)
    clock, start = ClusterClock(), 1e10
    clock.advance_to(start) if has_led else clock.follow_leader(1, start)

    local_time = 60.0  # The process resumes, and reads the updates of the first 20 seconds.
    for index in range(200):
        clock.follow_leader(epoch, start + 0.1 * index)
    assert clock.get_time() == start + 60

    for local_time in range(61, 70):  # A leader that really is behind prevails.
        clock.follow_leader(epoch + 1, start + local_time - 30)
    assert clock.get_time() == start + 39
