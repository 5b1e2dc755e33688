"""The merging of the histories that separate machines have recorded."""

import math

from benchmarks.separate_machines.report import merge_events
from secagg.protocol.operations import AttemptRecord
from secagg.simulation.records import history as events


def create_attempt_end(attempt, version, ended_at):
    record = AttemptRecord(
        attempt=attempt,
        base_version=attempt - 1,
        version=version,
        opened_at=ended_at - 10,
        ended_at=ended_at,
        sampled_count=5,
        survivor_count=5,
        exclusions={},
        mask_degree=4,
    )
    return events.AttemptEnded(record)


def create_machine(*items):
    return {"events": list(items)}


def test_attempt_and_version_that_ended_after_the_stop_are_left_out():
    first, second = create_attempt_end(1, 1, 100.0), create_attempt_end(2, 2, 110.0)
    reads = [events.VersionRead(0, version, b"digest") for version in (1, 2)]
    machines = [create_machine(first), create_machine(first, second), create_machine(*reads)]

    history = merge_events(machines, stop_time=105.0)

    assert history.list_records() == [first.record]
    assert history.list_events(events.VersionRead) == reads[:1]


def test_read_before_the_stop_stays_although_no_replica_has_its_version():
    read = events.VersionRead(0, 2, b"digest", time=104.0)
    machines = [create_machine(create_attempt_end(1, 1, 100.0)), create_machine(read)]

    assert merge_events(machines, stop_time=105.0).list_events(events.VersionRead) == [read]


def test_blob_is_lost_only_if_every_replica_that_listed_its_version_lacks_one():
    chain, loss = events.ChainListed((b"0", b"1")), events.BlobLost(1, b"blob")
    lagging_replica, cut_off_replica = create_machine(chain, loss), create_machine()

    def list_losses(*machines):
        return merge_events(machines, math.inf).list_events(events.BlobLost)

    assert list_losses(lagging_replica, cut_off_replica, create_machine(chain)) == []
    assert list_losses(lagging_replica, cut_off_replica) == [loss]
