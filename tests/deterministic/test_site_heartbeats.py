"""Sites that no phase needs soon report rarely and open no connection, but are ready in time."""

import dataclasses
from collections import Counter

import pytest

from secagg.coordinator.worker.head_documents import HeadDocumentLoader
from secagg.coordinator.worker.sessions import SessionHub
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.wire import decode
from secagg.site.models.versions import VersionTracker
from tests.deterministic.checker import parse_indexes
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(site_count=12, sample_size=4, min_survivors=4, round_seconds=600)
LARGE_LAYOUT = dataclasses.replace(LAYOUT, parameter_count=2**18)
SLOW_BYTES_PER_SECOND = 4000


@pytest.fixture
def report_counts(monkeypatch):
    """By roster index."""
    counts, answer_heartbeat = Counter(), SessionHub._answer_heartbeat

    def count_report(hub, session):
        counts[session.index] += 1
        return answer_heartbeat(hub, session)

    monkeypatch.setattr(SessionHub, "_answer_heartbeat", count_report)
    return counts


def check_intervals(world, report_counts, seconds, expected_intervals):
    """`expected_intervals` are by roster index."""
    report_counts.clear()
    world.run_for(seconds)
    for index, interval in enumerate(expected_intervals):
        assert abs(report_counts[index] - seconds / interval) < 2, (index, interval)


def list_sample(world):
    return parse_indexes(decode(world.checker.state.attempt.run.descriptor, Descriptor).sample)


def list_verified_versions(world):
    return [world.checker._versions_by_reader[site] for site in world.sites]


def check_complete_attempts(world):
    assert not any(record.abort_reason or record.exclusions for record in world.checker.attempts)


@pytest.mark.parametrize(("site_count", "expected_interval"), [(12, 45), (7, 15)])
def test_only_announced_sites_report_often_before_an_opening(
    report_counts, site_count, expected_interval
):
    layout = dataclasses.replace(LAYOUT, site_count=site_count, back_to_back=False)
    with open_world(0, layout) as world:
        world.wait_for_version(1, 600)
        opening_time = world.now + 600
        announced = parse_indexes(world.checker.state.next_sample)

        for seconds_left, seconds, announced_interval in ((590, 180, 15), (26, 24, 3)):
            world.run_for(opening_time - seconds_left - world.now)
            intervals = [
                announced_interval if index in announced else expected_interval
                for index in range(site_count)
            ]
            check_intervals(world, report_counts, seconds, intervals)


@pytest.mark.parametrize("lead_seconds", [31, 10])
def test_silent_node_before_an_opening_costs_no_site(lead_seconds):
    with open_world(0, dataclasses.replace(LAYOUT, back_to_back=False)) as world:
        world.wait_for_version(1, 600)
        world.run_for(600 - lead_seconds)

        max(world.nodes, key=list(world.nodes_by_site.values()).count).lose_power()

        world.wait_for_version(2, lead_seconds + 20)
    check_complete_attempts(world)


@pytest.mark.parametrize(("loss_count", "expected_interval"), [(1, 45), (2, 15)])
def test_site_reports_more_often_once_a_proxy_has_closed_two_idle_connections(
    report_counts, loss_count, expected_interval
):
    with open_world(0, dataclasses.replace(LAYOUT, back_to_back=False)) as world:
        world.wait_for_version(1, 600)
        world.run_for(50)
        index = max({*range(LAYOUT.site_count)} - {*parse_indexes(world.checker.state.next_sample)})
        report_counts.clear()
        assert world.run_for(46, lambda: report_counts[index])
        for _ in range(loss_count):
            world.run_for(30)
            for transport in world.network.list_transports(world.sites[index]):
                transport.reset_both_ends()

        world.run_for(5)
        report_counts.clear()
        world.run_for(90)

        assert abs(report_counts[index] - 90 / expected_interval) <= 1


def start_slow_upload(world):
    """Return the roster index of the one site whose upload lasts for minutes."""
    world.checker.max_error = 2e-4
    assert world.run_for(600, lambda: world.checker.state.next_sample)
    index = min(parse_indexes(world.checker.state.next_sample))
    world.sites[index].uplink.bytes_per_second = SLOW_BYTES_PER_SECOND
    assert world.run_for(600, lambda: world.phase == "upload")
    world.run_for(10)
    return index


def test_only_unfinished_sites_report_often_until_the_uploads_near_their_end(report_counts):
    with open_world(0, LARGE_LAYOUT) as world:
        slow_index = start_slow_upload(world)
        needed = {*list_sample(world), *parse_indexes(world.checker.state.next_sample)}

        intervals = [15 if index in needed else 45 for index in range(LAYOUT.site_count)]
        intervals[slow_index] = 3

        check_intervals(world, report_counts, 30, intervals)

        other_index = min(needed - {slow_index})
        counts = []
        while world.phase == "upload":
            counts.append(report_counts[other_index])
            world.run_for(3)
        assert counts[-1] - counts[-6] >= 5
        world.wait_for_version(1, 5)
    check_complete_attempts(world)


def test_idle_sites_verify_each_version_without_a_request(monkeypatch):
    counts, fetch_body = Counter(), VersionTracker._fetch_body

    def count_request(tracker, path, **params):
        if not tracker._connection.status.is_in_next_sample:
            counts[get_process_loop().machine.name, path] += 1
        return fetch_body(tracker, path, **params)

    monkeypatch.setattr(VersionTracker, "_fetch_body", count_request)
    with open_world(0, dataclasses.replace(LAYOUT, round_seconds=60, back_to_back=False)) as world:
        world.wait_for_version(1, 60)
        world.run_for(20)
        counts.clear()

        world.wait_for_version(6, 400)
        world.run_for(20)

        assert not counts
        assert set(list_verified_versions(world)) == {6}


def test_sites_request_the_documents_that_their_node_cannot_load(monkeypatch):
    async def load_nothing(loader, state):
        return None

    monkeypatch.setattr(HeadDocumentLoader, "_load_documents", load_nothing)
    with open_world(0, dataclasses.replace(LAYOUT, round_seconds=60, back_to_back=False)) as world:
        world.wait_for_version(3, 200)
        world.run_for(20)

        assert set(list_verified_versions(world)) == {3}
