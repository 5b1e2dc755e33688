"""What a worker does for the heartbeats of a long report phase, in virtual time."""

import dataclasses
from collections import Counter

from secagg.coordinator.worker.sessions import SessionHub
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

LAYOUT = Layout(replica_count=1, site_count=8, sample_size=8, min_survivors=6, round_seconds=600)


def start_report_phase(world):
    world.workload.max_training_seconds = 200.0
    assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "report")
    world.run_for(10.0)


def test_unchanged_status_is_not_built_again(monkeypatch):
    counts = Counter()

    def count_calls(name):
        method = getattr(SessionHub, name)

        def call_method(*arguments):
            counts[name] += 1
            return method(*arguments)

        monkeypatch.setattr(SessionHub, name, call_method)

    with open_world(0, LAYOUT) as world:
        start_report_phase(world)
        count_calls("_answer_heartbeat")
        count_calls("_collect_messages")

        world.run_for(30.0)

        assert world.phase == "report"
        assert counts["_answer_heartbeat"] >= 9 * LAYOUT.site_count
        assert counts["_collect_messages"] == 0


def test_only_sessions_whose_report_is_awaited_are_read_at_once(monkeypatch):
    sessions, add_session = [], SessionHub._add_session

    def record_session(hub, session):
        sessions.append(session)
        add_session(hub, session)

    monkeypatch.setattr(SessionHub, "_add_session", record_session)
    with open_world(0, LAYOUT) as world:
        start_report_phase(world)
        assert world.run_for(200.0, lambda: sum(item.has_reported for item in sessions) == 4)

        for session in sessions:
            assert (session.transport._batcher is not None) is session.has_reported

        assert world.run_for(200.0, lambda: world.phase == "size_reveal")
        assert all(session.transport._batcher is None for session in sessions)


def test_checkpoint_rebuilds_only_the_statuses_of_its_members(monkeypatch):
    built_indexes, collect_messages = set(), SessionHub._collect_messages

    def record_index(hub, session, view):
        built_indexes.add(session.index)
        return collect_messages(hub, session, view)

    with open_world(0, dataclasses.replace(LAYOUT, parameter_count=2**15)) as world:
        world.checker.max_error = 2e-4
        world.sites[0].uplink.bytes_per_second = 600
        world.sites[1].uplink.bytes_per_second = 3000
        assert world.run_for(LAYOUT.round_seconds, lambda: world.phase == "upload")
        world.run_for(15.0)
        monkeypatch.setattr(SessionHub, "_collect_messages", record_index)

        world.run_for(70.0)

        assert world.phase == "upload"
        assert built_indexes - {0} == {1}  # A reply may wait behind the slowest upload.
