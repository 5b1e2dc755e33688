"""Which destinations an `Archiver` reports as complete, and when it rereads a group."""

import asyncio
import errno
import time
from types import SimpleNamespace
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.coordinator.archive import read_log, scrub_schedule
from secagg.coordinator.archive.archiver import Archiver
from secagg.coordinator.archive.scrub_schedule import select_due_group
from secagg.coordinator.archive.transfers import ArchiveAccess
from secagg.errors import UnavailableError
from secagg.protocol.archive import DAY_SECONDS, GROUP_SIZE, ArchiveMode
from secagg.protocol.manifest import Manifest
from secagg.protocol.wire import create_blob_ref
from secagg.storage.archive.buckets import BucketLoader
from secagg.storage.archive.destination import get_object_name
from secagg.storage.blobs import BlobStore
from tests.coordinator.test_archive_rules import create_state
from tests.coordinator.test_compaction_rules import create_services
from tests.support.mock_s3 import MockS3Server, flip_last_bit
from tests.support.s3 import write_archive_config

CONTENTS = {create_blob_ref(index + 1, bytes([index])): bytes([index]) for index in range(16)}
MANIFESTS = [Manifest(version=index, model=blob, delta=blob) for index, blob in enumerate(CONTENTS)]
KEYS = [f"federation/default/{get_object_name(blob)}" for blob in CONTENTS]
ALL_NAMES = ("east", "north", "west")


class Replicas:
    """The archivers of three replicas, of which only the started ones answer."""

    def __init__(self, path, servers):
        self.path, self.servers, self.archivers = path, servers, {}
        self.state = create_state(100, ArchiveMode.HOLD, ((0, 1),))

    def start_replica(self, name="a"):
        (path := self.path / name).mkdir(exist_ok=True)
        write_archive_config(path, [server.describe_destination() for server in self.servers])
        config = SimpleNamespace(federation_id="federation")
        loader = BucketLoader(SimpleNamespace(path=path, config=config))
        services = create_services(BlobStore(path / "blobs"), MANIFESTS)
        services.config.name, services.job, services.follower.state = name, "default", self.state
        services.process = SimpleNamespace(bucket_loader=loader)
        services.peers.unreachable_names = set()
        services.peers.get_core_endpoint = lambda replica: replica.name
        services.client = SimpleNamespace(request=self._request_report)
        self.archivers[name] = Archiver(services, ArchiveAccess(loader), mock.Mock())

    async def _request_report(self, name, *arguments, **options):
        if name not in self.archivers:
            raise UnavailableError("the replica is stopped")
        return (await self.archivers[name].send_scrub_report(None)).body

    def run_pass(self, name="a"):
        """Return the complete destinations."""
        asyncio.run(self.archivers[name]._run_pass())
        return self.archivers[name].get_status().complete_destinations

    def restart_replica(self, name="a"):
        self.start_replica(name)
        return self.run_pass(name)


@pytest.fixture
def replicas(tmp_path):
    with MockS3Server("east") as east, MockS3Server("west") as west, MockS3Server("north") as north:
        for key, data in zip(KEYS, CONTENTS.values(), strict=True):
            east.store_object(key, data)
            west.store_object(key, data)
        yield Replicas(tmp_path, [east, west, north])


@pytest.fixture
def advance_days(monkeypatch):
    offsets, get_time = [], time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + sum(offsets))
    monkeypatch.setattr(
        scrub_schedule, "get_monotonic_time", lambda: time.monotonic() + sum(offsets)
    )
    return lambda days: offsets.append(days * DAY_SECONDS)


def test_corrupting_destination_is_never_complete(replicas):
    north = replicas.servers[2]
    north.corrupts_writes = True

    assert replicas.restart_replica() == ("east", "west")
    assert len(north.objects) == GROUP_SIZE
    assert replicas.restart_replica() == ("east", "west")
    assert replicas.restart_replica("b") == ("east", "west")

    north.corrupts_writes = False
    assert replicas.restart_replica() == ALL_NAMES


def test_restart_reads_nothing_again_unless_the_history_has_changed(replicas):
    assert replicas.restart_replica() == ALL_NAMES
    (east := replicas.servers[0]).read_count = 0

    assert replicas.restart_replica() == ALL_NAMES
    assert east.read_count == 0

    replicas.state = replace(replicas.state, recovery_nonce=b"other")
    assert replicas.restart_replica() == ALL_NAMES
    assert east.read_count == GROUP_SIZE


@pytest.mark.parametrize("was_complete", [False, True])
def test_objects_that_another_tool_has_copied_are_read(replicas, was_complete):
    east, _, north = replicas.servers
    if was_complete:
        assert replicas.restart_replica() == ALL_NAMES
    for key, data in east.objects.items():
        north.store_object(key, flip_last_bit(data))

    assert replicas.restart_replica() == ALL_NAMES
    assert north.objects == east.objects


def test_new_destination_is_filled_while_another_is_down(replicas):
    east, west, north = replicas.servers
    east.is_down = True

    assert replicas.restart_replica() == ("north", "west")
    assert north.objects == west.objects


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_finding_outlasts_a_restart_and_reaches_the_peers(
    replicas, advance_days, monkeypatch, is_disk_full
):
    assert replicas.restart_replica() == replicas.restart_replica("b") == ALL_NAMES
    north = replicas.servers[2]
    north.objects[KEYS[5]] = flip_last_bit(north.objects[KEYS[5]])
    north.get_put_status = lambda headers: 403
    if is_disk_full:
        error = OSError(errno.ENOSPC, "full")
        monkeypatch.setattr(read_log, "write_state_file", mock.Mock(side_effect=error))
    advance_days(27.1)

    assert replicas.run_pass() == ("east", "west")
    assert replicas.restart_replica("b") == ("east", "west")
    del replicas.archivers["b"]
    assert replicas.restart_replica() == ("east", "west")
    assert replicas.archivers["a"].get_status().damaged_versions == (5,)


@pytest.mark.parametrize("is_first_running", [True, False])
def test_group_is_read_once_in_a_period(replicas, advance_days, is_first_running):
    for name in "abc":
        replicas.restart_replica(name)
    if not is_first_running:
        del replicas.archivers["a"]
    (east := replicas.servers[0]).read_count = 0

    for _ in range(30):
        advance_days(1)
        for name in replicas.archivers:
            replicas.run_pass(name)

    assert east.read_count == GROUP_SIZE


@settings(derandomize=True, deadline=None, max_examples=30)
@given(
    initial_count=st.integers(1, 30),
    growth_interval=st.integers(15, 1000),
    running_indexes=st.sets(st.integers(0, 2), min_size=1),
)
def test_no_group_waits_longer_than_the_period(initial_count, growth_interval, running_indexes):
    period, read_count = 400, 0
    read_at = dict.fromkeys(range(initial_count), 0)

    for now in range(1, 3 * period):
        if now % growth_interval == 0:
            read_at[len(read_at)] = now
        for index in running_indexes:
            ages = {group: now - item for group, item in read_at.items()}
            assert max(ages.values()) <= period
            if (group := select_due_group(ages, period, index, 3)) is not None:
                read_at[group] = now
                read_count += 1

    assert read_count <= 4 * len(read_at)
