"""Overrides on, and beside, a disk on which etcd cannot start."""

import asyncio
import mmap
import re
import shutil

import pytest

from secagg.cluster.etcd_database import find_bucket_offset, get_database_path, read_meta_page
from secagg.cluster.etcd_database_repair import restore_element_counts
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.cluster.override import StoreSummary, check_override
from secagg.errors import ConfigurationError, UnavailableError
from secagg.protocol.rounds.state import STATE_KEY, get_version_key
from tests.cluster.test_etcd_wal import flush_database, zero_sector_in_value
from tests.support.replica_group import (
    assert_all_are_voters,
    create_replicas,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
)

READ_ERROR_PREAMBLE = """
import errno, unittest.mock
unittest.mock.patch("secagg.cluster.{}", side_effect=OSError(errno.EIO, "failed")).start()
"""
LOG_REPORT_ERROR_PREAMBLE = """
import errno
from secagg.cluster.reports import ReportExchange
create_report = ReportExchange.create_report
async def fail_log_report(self, with_log_position):
    if with_log_position:
        raise OSError(errno.EIO, "failed")
    return await create_report(self, False)
ReportExchange.create_report = fail_log_report
"""
SLOW_REPORT_PREAMBLE = f"""{LOG_REPORT_ERROR_PREAMBLE}
import asyncio
from secagg.cluster.peers import REPORT_TIMEOUT_SECONDS
async def delay_report(self, with_log_position):
    await asyncio.sleep(1.1 * REPORT_TIMEOUT_SECONDS)
    return await fail_log_report(self, with_log_position)
ReportExchange.create_report = delay_report
"""
EXPECTED_VALUES = {f"key{index}": b"%03d" % index * 200 for index in range(20)}


def get_etcd_directory(replica):
    return GuardedDisk(replica.directory).etcd_directory


def check_recovery(replica, head_version, *, is_damaged=False):
    asyncio.run(check_override(replica.directory, None, StoreSummary(head_version, is_damaged)))


def start_waiting_replica(replica, preamble=""):
    replica.start(preamble=preamble)
    replica.wait_for_supervisor()
    replica.wait_for_reason("")


@pytest.fixture
def replicas(tmp_path):
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        yield replicas


@pytest.mark.parametrize(
    "preamble",
    [
        pytest.param("", id="deleted_log"),
        pytest.param(READ_ERROR_PREAMBLE.format("etcd_wal._scan_segment"), id="unreadable_log"),
        pytest.param(READ_ERROR_PREAMBLE.format("guarded_disk.read_state_file"), id="guard_state"),
        pytest.param(LOG_REPORT_ERROR_PREAMBLE, id="failed_log_report"),
        pytest.param(SLOW_REPORT_PREAMBLE, id="slow_report"),
    ],
)
def test_overrides_refuse_beside_a_later_disk_without_a_log_position(replicas, preamble):
    newer, older, lost = replicas
    older.write_value(get_version_key(0), b"0")
    older.kill()
    newer.write_value(get_version_key(1), b"1")
    flush_database(newer)
    kill_replicas(newer, lost)
    if not preamble:
        shutil.rmtree(get_etcd_directory(newer) / "member/wal")
    start_waiting_replica(newer, preamble)

    with pytest.raises(ConfigurationError, match=f"stop {newer.path.name}"):
        check_recovery(older, 0)
    with pytest.raises(ConfigurationError, match=f"stop {newer.path.name}"):
        asyncio.run(check_override(older.directory, 0))
    newer.kill()
    check_recovery(older, 0)


def test_earlier_database_without_a_log_permits_recover_and_is_not_deleted(replicas):
    newer, older, lost = replicas
    older.write_value(get_version_key(0), b"0")
    flush_database(older)
    older.kill()
    newer.write_value(get_version_key(1), b"1")
    kill_replicas(newer, lost)
    shutil.rmtree(get_etcd_directory(older) / "member/wal")
    database = get_database_path(get_etcd_directory(older)).read_bytes()
    start_waiting_replica(older)

    check_recovery(newer, 1)
    newer.override_cluster()
    start_replicas(newer, lost)

    wait_until(older.is_serving, "the older replica has rejoined")
    discarded_directory = get_etcd_directory(older).with_suffix(".discarded")
    assert get_database_path(discarded_directory).read_bytes() == database


def test_recover_refuses_beside_a_database_that_is_ahead_of_its_checkpoint(replicas):
    newer, lost, older = sort_leader_first(replicas)
    state_path = GuardedDisk(newer.directory).path / "guard.json"
    wait_until(lambda: GuardedDisk(newer.directory).read_state().log_index, "it has a checkpoint")
    checkpoint = state_path.read_bytes()
    older.write_value(get_version_key(0), b"0")
    older.kill()
    newer.write_value("command", b"1")
    flush_database(newer)
    kill_replicas(newer, lost)
    shutil.rmtree(get_etcd_directory(newer) / "member/wal")
    state_path.write_bytes(checkpoint)
    start_waiting_replica(newer)

    with pytest.raises(ConfigurationError, match="and a longer log"):
        check_recovery(older, 0)
    newer.kill()
    start_waiting_replica(older)
    check_recovery(newer, 0, is_damaged=True)


def write_expected_values(replicas):
    """Stop the replicas afterwards, and return the database's path on the first one."""
    for key, value in EXPECTED_VALUES.items():
        replicas[0].write_value(key, value)
    flush_database(replicas[0])
    kill_replicas(*replicas)
    return get_database_path(get_etcd_directory(replicas[0]))


def damage_item(path, damage):
    """Damage the item of `key7`, also in freed pages."""
    content = bytearray(path.read_bytes())
    offsets = [match.start() for match in re.finditer(rb"(?s)_.{8}\x0a.data/key7", content)]
    assert offsets
    for offset in offsets:
        page_offset = offset - offset % mmap.PAGESIZE
        while int.from_bytes(content[page_offset:][:8], "little") != page_offset // mmap.PAGESIZE:
            page_offset -= mmap.PAGESIZE  # An overflow page has no header.
        if damage == "sector":
            content[page_offset : page_offset + 512] = bytes(512)
        elif damage == "element_count":
            content[page_offset + 10 : page_offset + 12] = bytes(2)
        elif damage == "header":
            content[page_offset : page_offset + 16] = bytes(16)
        else:
            content[offset + {"separator": 0, "revision": -3}[damage]] ^= 1
    path.write_bytes(content)


def pad_log(replicas):
    """Leave the first replica with a log that does not reproduce its database."""
    chosen = replicas[0]
    chosen.write_value("early", b"e" * 4000)
    flush_database(chosen)
    kill_replicas(*replicas)
    zero_sector_in_value(next(get_etcd_directory(chosen).glob("member/wal/*.wal")), b"e" * 4000)
    chosen.override_cluster()
    start_replicas(*replicas)


def assert_override_keeps_values(replicas, expected_values):
    replicas[0].override_cluster()
    for _ in range(2):
        start_replicas(*replicas)
        assert_all_are_voters(sorted(replicas, key=lambda replica: replica.path), expected_values)
        kill_replicas(*replicas)


@pytest.mark.parametrize("damage", ["header", "separator", "revision"])
def test_override_repairs_a_derived_field_without_a_complete_log(replicas, damage):
    pad_log(replicas)
    replicas[0].write_value("deleted", b"1")
    replicas[0].call_store(lambda store: store.commit({}, {"kept": b"1"}, ["deleted"]))
    damage_item(write_expected_values(replicas), damage)

    other_values = {"early": b"e" * 4000, "deleted": None, "kept": b"1"}
    assert_override_keeps_values(replicas, EXPECTED_VALUES | other_values)


def test_override_replays_a_complete_log_despite_snapshots(replicas):
    async def write_states(store):
        for index in range(300):
            record = await store.get(STATE_KEY)
            revision = record.revision if record else 0
            await store.commit({STATE_KEY: revision}, {STATE_KEY: b"%d" % index})

    replicas[0].call_store(write_states)
    replicas[2].kill()
    replicas[2].wipe_disk()
    start_replicas(replicas[2])  # The log also replaces a member.
    path = write_expected_values(replicas)
    assert list(path.parent.glob("*.snap"))
    damage_item(path, "sector")

    assert_override_keeps_values(replicas, EXPECTED_VALUES | {STATE_KEY: b"299"})


def test_override_never_uses_the_replay_of_a_padded_log(replicas):
    pad_log(replicas)
    damage_item(path := write_expected_values(replicas), "sector")
    content = path.read_bytes()

    with pytest.raises(UnavailableError):
        replicas[0].override_cluster()

    assert path.read_bytes() == content


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="LOSS-77")
def test_override_survives_a_zeroed_sector_without_a_complete_log(replicas):
    pad_log(replicas)
    damage_item(write_expected_values(replicas), "sector")

    assert_override_keeps_values(replicas, EXPECTED_VALUES | {"early": b"e" * 4000})


def test_override_keeps_the_items_after_a_lowered_element_count(replicas):
    damage_item(write_expected_values(replicas), "element_count")

    replicas[0].override_cluster()

    start_replicas(*replicas)
    if replicas[0].read_value("key7") is None:
        pytest.fail("the override has lost key7")


def test_only_a_lowered_element_count_is_rewritten(replicas):
    path, etcd_directory = write_expected_values(replicas), get_etcd_directory(replicas[0])
    intact = path.read_bytes()
    assert restore_element_counts(etcd_directory) == 0
    assert path.read_bytes() == intact

    page_size, root_page = read_meta_page(intact)
    bucket_offsets = [find_bucket_offset(intact, name) for name in (b"key", b"meta", b"alarm")]
    for page_offset in (root_page * page_size, *bucket_offsets):
        for bit_index in range(32 * 8):  # The header and the first element.
            damaged = bytearray(intact)
            damaged[page_offset + bit_index // 8] ^= 1 << bit_index % 8
            path.write_bytes(damaged)
            is_lowered = bit_index // 8 in (10, 11) and damaged < intact

            assert restore_element_counts(etcd_directory) == is_lowered
            assert path.read_bytes() == (intact if is_lowered else damaged)


def lower_branch_element_count(path):
    content = bytearray(path.read_bytes())
    content[find_bucket_offset(content, b"key") + 10] -= 1
    path.write_bytes(content)


def test_override_keeps_the_last_child_of_a_branch_with_a_lowered_count(replicas):
    lower_branch_element_count(write_expected_values(replicas))

    assert_override_keeps_values(replicas, EXPECTED_VALUES)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="LOSS-77")
def test_override_keeps_the_items_after_etcd_rewrites_a_damaged_page(replicas, monkeypatch):
    lower_branch_element_count(write_expected_values(replicas))
    with monkeypatch.context() as patch:  # Run etcd on that page, without an intact peer.
        patch.setattr("secagg.cluster.offline_store.restore_element_counts", lambda _: 0)
        replicas[0].override_cluster()
    start_replicas(*replicas)
    replicas[0].write_value("later", b"1")
    flush_database(replicas[0])
    kill_replicas(*replicas)

    replicas[0].override_cluster()

    start_replicas(*replicas)
    if replicas[0].read_value("key19") is None:
        pytest.fail("the override has lost key19")


@pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="PROM-82")
def test_discarded_version_does_not_make_both_replicas_refuse(replicas):
    first, second, _ = replicas
    for version in (0, 1):
        first.write_value(get_version_key(version), b"1")
    first.call_store(lambda store: store.commit({}, {}, [get_version_key(1)]))
    assert second.read_value(get_version_key(1)) is None
    kill_replicas(*replicas)
    (GuardedDisk(first.directory).path / "guard.json").unlink()
    start_waiting_replica(second)

    try:
        check_recovery(first, 0, is_damaged=True)
    except ConfigurationError:
        second.kill()
        start_waiting_replica(first)
        check_recovery(second, 0)


@pytest.mark.parametrize(
    "damaged_byte",
    [
        pytest.param(b"a", id="applied_entry"),
        pytest.param(
            b"u",
            id="unapplied_entry",
            marks=pytest.mark.xfail(strict=True, raises=UnavailableError, reason="LOSS-77"),
        ),
    ],
)
def test_override_reads_unapplied_entries_of_a_damaged_segment(replicas, damaged_byte):
    async def fill_segment(store):
        for _ in range(70):
            await store.commit({}, {"filler": b"u" * 1_000_000})

    replicas = sort_leader_first(replicas)
    chosen, etcd_directory = replicas[0], get_etcd_directory(replicas[0])
    chosen.write_value("applied", b"a" * 4000)
    flush_database(chosen)
    kill_replicas(*replicas)
    database = get_database_path(etcd_directory).read_bytes()
    start_replicas(*replicas)
    chosen.write_value("before", b"1")
    chosen.call_store(fill_segment)
    chosen.write_value("after", b"2")
    kill_replicas(*replicas)
    get_database_path(etcd_directory).write_bytes(database)  # etcd flushes it after the log.
    zero_sector_in_value(min(etcd_directory.glob("member/wal/*.wal")), damaged_byte * 4000)

    assert_override_keeps_values(replicas, {"applied": b"a" * 4000, "before": b"1", "after": b"2"})
