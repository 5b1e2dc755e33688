"""The log reader against logs that etcd wrote, and against arbitrary bytes."""

import errno
import os
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.cluster import etcd_wal, offline_store
from secagg.cluster.crc32c import update_crc32c
from secagg.cluster.etcd_database import get_database_path, read_applied_index
from secagg.cluster.etcd_wal import read_log_position
from secagg.cluster.guarded_disk import GuardedDisk
from tests.support.corruption import flip_bit
from tests.support.replica_group import (
    assert_all_are_voters,
    create_replicas,
    kill_replicas,
    sort_leader_first,
    start_replicas,
    wait_until,
)


def test_position_equals_the_one_that_etcd_reports_across_segments(tmp_path):
    async def write_two_segments(store):
        for _ in range(70):
            await store.commit({}, {"key": bytes(1_000_000)})

    def has_reported_position():
        status = replica.call_gateway(lambda g: g.call_method("maintenance/status", {}))
        expected_position = (int(status["raftTerm"]), int(status["raftIndex"]))
        return read_log_position(etcd_directory) == expected_position

    with create_replicas(tmp_path) as replicas:
        replica = replicas[0]
        etcd_directory = GuardedDisk(replica.directory).etcd_directory
        assert read_log_position(etcd_directory) is None
        start_replicas(*replicas)
        wait_until(has_reported_position, "the position matches in the first segment")
        replica.call_store(write_two_segments)
        wait_until(has_reported_position, "the position matches in a later segment")
        assert len(list(etcd_directory.glob("member/wal/*.wal"))) > 1
        kill_replicas(*replicas)
        assert not etcd_wal.truncate_at_invalid_record(etcd_directory)


def encode_frame(record):
    return len(record).to_bytes(8, "little") + record


@settings(derandomize=True, deadline=None)
@given(st.binary(max_size=80), st.booleans())
def test_arbitrary_tail_never_hides_the_log_or_raises(tmp_path_factory, tail, is_framed):
    path = tmp_path_factory.mktemp("etcd")
    (path / "member/wal").mkdir(parents=True)
    entry_of_term_3_index_300 = bytes.fromhex("0802 1001 1a07 0800 1003 18ac02")
    data = encode_frame(entry_of_term_3_index_300) + (encode_frame(tail) if is_framed else tail)
    (path / "member/wal/0-0.wal").write_bytes(data)
    assert read_log_position(path) == (3, 300)


def write_segment(etcd_directory, *hex_records):
    path = etcd_directory / "member/wal/0-0.wal"
    path.parent.mkdir(parents=True)
    path.write_bytes(b"".join(encode_frame(bytes.fromhex(record)) for record in hex_records))
    return path


@pytest.mark.parametrize(("commit_index", "expected_position"), [(5, (3, 5)), (9, (4, 9))])
def test_snapshot_counts_only_once_it_is_committed(tmp_path, commit_index, expected_position):
    entry_of_term_3_index_5 = "0802 1001 1a06 0800 1003 1805"
    snapshot_of_term_4_index_9 = "0805 1001 1a04 0809 1004"
    state = f"0803 1001 1a06 0804 1000 18{commit_index:02x}"
    write_segment(tmp_path, entry_of_term_3_index_5, snapshot_of_term_4_index_9, state)
    assert read_log_position(tmp_path) == expected_position


def test_read_error_does_not_pass_for_an_empty_log(tmp_path, monkeypatch):
    """`--force-new-cluster` would then discard the entries above the stored commit index."""
    write_segment(tmp_path, "0802 1001 1a06 0800 1003 1805")
    monkeypatch.setattr(etcd_wal, "_scan_segment", Mock(side_effect=OSError(errno.EIO, "failed")))
    with pytest.raises(OSError, match="failed"):
        etcd_wal.commit_whole_log(tmp_path)


def test_segment_may_be_truncated_during_the_scan(tmp_path, monkeypatch):
    """A starting etcd truncates the last segment, while peers still request the position."""
    path = write_segment(tmp_path, *["0802 1001 1a06 0800 1003 1805" + "00" * 2**17] * 2)
    decode_message = etcd_wal._decode_message

    def truncate_and_decode(data):
        os.truncate(path, 20)
        return decode_message(data)

    monkeypatch.setattr(etcd_wal, "_decode_message", truncate_and_decode)
    assert read_log_position(tmp_path) == (3, 5)


@pytest.mark.parametrize(
    ("lost_byte_count", "is_preallocated"),
    [(512, True), (10**6, True), (10**6, False)],
    ids=["one_sector", "all_later_sectors", "end_of_file"],
)
def test_override_keeps_the_write_before_a_torn_entry(tmp_path, lost_byte_count, is_preallocated):
    torn_value = b"torn" * 2000
    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        leader, *followers = sort_leader_first(replicas)
        leader.write_value("key", b"acknowledged")
        leader.write_value("torn", torn_value)
        etcd_directory = GuardedDisk(leader.directory).etcd_directory
        (path,) = etcd_directory.glob("member/wal/*.wal")
        wait_until(lambda: torn_value in path.read_bytes(), "the leader has written the entry")
        kill_replicas(*replicas)
        intact_position = read_log_position(etcd_directory)

        # With concurrent writes, the commit index of one entry follows the next entry.
        frames = split_frames(path.read_bytes())
        frame_count = 1 + next(i for i, frame in enumerate(frames) if b"acknowledged" in frame)
        torn_frame = next(frame for frame in frames if torn_value in frame)
        data = bytearray(b"".join([*frames[:frame_count], torn_frame]))
        sector_offset = (data.index(torn_value) // 512 + 1) * 512
        data[sector_offset : sector_offset + lost_byte_count] = bytes(lost_byte_count)
        path.write_bytes(data + bytes(10**6) if is_preallocated else data[:sector_offset])
        torn_position = read_log_position(etcd_directory)

        for follower in followers:
            follower.wipe_disk()
        (etcd_directory / "member/snap/db").unlink()  # Its last batch need not be durable either.
        leader.override_cluster()
        start_replicas(*replicas)
        assert [replica.read_value("key") for replica in replicas] == [b"acknowledged"] * 3
        assert leader.read_value("torn") is None
        assert torn_position < intact_position


@pytest.mark.parametrize("damage", ["zeroed_sector", "padding_flag"])
def test_position_ends_where_etcd_truncates_a_damaged_log(tmp_path, damage):
    """The damaged replica must not count as a holder, and elect a leader with the lagging one."""
    with create_replicas(tmp_path) as replicas:
        damaged, holder, lagging = replicas
        start_replicas(*replicas)
        for size in range(8):  # Some of these records have padding.
            lagging.write_value(f"early{size}", b"e" * (4000 + size))
        lagging.kill()
        damaged.write_value("key", b"acknowledged")
        kill_replicas(damaged, holder)
        etcd_directory = GuardedDisk(damaged.directory).etcd_directory
        (path,) = etcd_directory.glob("member/wal/*.wal")
        data = bytearray(path.read_bytes())
        offset = data.index(next(f for f in split_frames(data) if b"e" * 4000 in f and f[7]))
        if damage == "zeroed_sector":
            offset = (offset // 512 + 2) * 512
            data[offset : offset + 512] = bytes(512)
        else:
            data[offset + 7] ^= 0x80
        path.write_bytes(data)
        (etcd_directory / "member/snap/db").unlink()

        lagging_position = read_log_position(GuardedDisk(lagging.directory).etcd_directory)
        assert read_log_position(etcd_directory) <= lagging_position
        start_replicas(*replicas)
        assert [replica.read_value("key") for replica in replicas] == [b"acknowledged"] * 3


@pytest.mark.parametrize("key_count", [3, 120])
def test_override_gives_every_replica_a_database_that_is_ahead_of_its_log(tmp_path, key_count):
    with create_replicas(tmp_path) as replicas:
        chosen, *wiped = replicas
        start_replicas(*replicas)
        chosen.write_value("early", b"e" * 4000)
        expected_values = {f"key{index}": b"1" for index in range(key_count)}
        for key, value in expected_values.items():
            chosen.write_value(key, value)
        chosen.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
        kill_replicas(*replicas)
        (path,) = GuardedDisk(chosen.directory).etcd_directory.glob("member/wal/*.wal")
        zero_sector_in_value(path, b"e" * 4000)
        for replica in wiped:
            replica.wipe_disk()

        chosen.override_cluster()
        start_replicas(*replicas)

        assert_all_are_voters(replicas, expected_values)


def flush_database(replica):
    """Return the index of the last entry."""
    replica.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))
    return int(replica.call_gateway(lambda g: g.call_method("maintenance/status", {}))["raftIndex"])


def zero_sector_in_value(path, value):
    with path.open("r+b") as file:
        file.seek((file.read().index(value) // 512 + 1) * 512)
        file.write(bytes(512))


@pytest.mark.parametrize("damage", ["first_sector", "deleted"])
def test_override_keeps_a_database_without_a_usable_log(tmp_path, damage):
    with create_replicas(tmp_path) as replicas:
        chosen, wiped, _ = replicas
        start_replicas(*replicas)
        chosen.write_value("key", b"acknowledged")
        flush_database(chosen)
        kill_replicas(*replicas)
        (path,) = GuardedDisk(chosen.directory).etcd_directory.glob("member/wal/*.wal")
        if damage == "deleted":
            path.unlink()
        else:
            path.write_bytes(bytes(512) + path.read_bytes()[512:])
        wiped.wipe_disk()

        chosen.override_cluster()

        for _ in range(2):
            start_replicas(*replicas)
            assert_all_are_voters(replicas, {"key": b"acknowledged"})
            kill_replicas(*replicas)


def test_override_keeps_a_database_whose_log_lost_the_promotion_of_its_member(tmp_path):
    with create_replicas(tmp_path) as replicas:
        founder, chosen, wiped = replicas
        start_replicas(*replicas)
        kill_replicas(*replicas)
        founder.override_cluster()  # The others join as learners, from a snapshot.
        start_replicas(*replicas)
        chosen.write_value("key", b"acknowledged")
        flush_database(chosen)
        kill_replicas(*replicas)
        (path,) = GuardedDisk(chosen.directory).etcd_directory.glob("member/wal/*.wal")
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(512), 512)
        founder.wipe_disk()
        wiped.wipe_disk()

        chosen.override_cluster()

        for _ in range(2):
            start_replicas(*replicas)
            assert_all_are_voters(replicas, {"key": b"acknowledged"})
            kill_replicas(*replicas)


def test_override_starts_etcd_on_a_log_that_reaches_its_database(tmp_path, monkeypatch):
    """etcd 3.5.30 panics otherwise. Earlier releases do not, so the test checks the log itself."""
    start_etcd, start_indexes = offline_store.start_etcd, []

    def record_log_index(command, log_path):
        start_indexes.append(read_log_position(log_path.with_name("etcd"))[1])
        return start_etcd(command, log_path)

    with create_replicas(tmp_path) as replicas:
        chosen = replicas[0]
        start_replicas(*replicas)
        chosen.write_value("early", b"e" * 4000)
        min_index = flush_database(chosen)
        chosen.write_value("key", b"acknowledged")
        flush_database(chosen)
        kill_replicas(*replicas)
        etcd_directory = GuardedDisk(chosen.directory).etcd_directory
        applied_index = read_applied_index(etcd_directory)
        assert min_index < applied_index <= read_log_position(etcd_directory)[1]
        zero_sector_in_value(next(etcd_directory.glob("member/wal/*.wal")), b"e" * 4000)
        monkeypatch.setattr(offline_store, "start_etcd", record_log_index)

        chosen.override_cluster()

        assert start_indexes == [applied_index]


@pytest.mark.parametrize("damaged_segment", ["last", "last_header", "previous"])
def test_override_keeps_the_writes_of_several_snapshots_after_the_damage(tmp_path, damaged_segment):
    async def write_entries(store):
        for value in [b"s" * 1_000_000] * 70 + [b"e" * 4000] + [b"1"] * 800:
            await store.commit({}, {"early": value})

    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        chosen, *wiped = sort_leader_first(replicas)
        chosen.call_store(write_entries)
        wiped[0].kill()
        wiped[0].wipe_disk()
        start_replicas(wiped[0])  # The lost entries also replace a member.
        chosen.write_value("key", b"acknowledged")
        flush_database(chosen)
        kill_replicas(*replicas)
        etcd_directory = GuardedDisk(chosen.directory).etcd_directory
        for path in sorted(etcd_directory.glob("member/snap/*.snap"))[:-2]:
            path.unlink()  # etcd does so every 30 s.
        *previous_paths, last_path = sorted(etcd_directory.glob("member/wal/*.wal"))
        if damaged_segment == "last":
            zero_sector_in_value(last_path, b"e" * 4000)
            previous_paths[0].unlink()  # etcd does so once it has a third segment.
        elif damaged_segment == "last_header":
            last_path.write_bytes(bytes(512) + last_path.read_bytes()[512:])
        else:
            flip_bit(previous_paths[0], previous_paths[0].read_bytes().index(b"s" * 4000))
        for replica in wiped:
            replica.wipe_disk()

        chosen.override_cluster()
        start_replicas(*replicas)

        assert_all_are_voters(replicas, {"key": b"acknowledged"})
        kill_replicas(*replicas)
        start_replicas(*replicas)
        assert_all_are_voters(replicas, {"key": b"acknowledged"})


@pytest.mark.parametrize("damaged_file", ["snapshot", "previous_segment"])
def test_override_keeps_every_write_soon_after_a_segment_change(tmp_path, damaged_file):
    async def write_entries(store):
        for value in [b"s" * 1_000_000] * 70 + [b"1"] * (260 if damaged_file == "snapshot" else 0):
            await store.commit({}, {"early": value})

    with create_replicas(tmp_path) as replicas:
        start_replicas(*replicas)
        chosen, *wiped = sort_leader_first(replicas)
        etcd_directory = GuardedDisk(chosen.directory).etcd_directory
        chosen.call_store(write_entries)
        chosen.write_value("applied", b"1")
        flush_database(chosen)
        kill_replicas(*replicas)
        database = get_database_path(etcd_directory).read_bytes()
        start_replicas(*replicas)  # Each member logs its attributes.
        chosen.write_value("logged", b"2" * 1000)
        kill_replicas(*replicas)
        get_database_path(etcd_directory).write_bytes(database)  # etcd flushes it after the log.
        if damaged_file == "snapshot":
            flip_bit(max(etcd_directory.glob("member/snap/*.snap")), 600)
        else:
            zero_sector_in_value(min(etcd_directory.glob("member/wal/*.wal")), b"s" * 4000)
        for replica in wiped:
            replica.wipe_disk()

        chosen.override_cluster()

        for _ in range(2):
            start_replicas(*replicas)
            assert_all_are_voters(replicas, {"applied": b"1", "logged": b"2" * 1000})
            kill_replicas(*replicas)


@pytest.mark.parametrize(
    "content", [None, b"", b"x" * 100, bytes(2**17)], ids=["missing", "empty", "short", "zeroed"]
)
def test_malformed_database_has_no_applied_index(tmp_path, content):
    (tmp_path / "member/snap").mkdir(parents=True)
    if content is not None:
        (tmp_path / "member/snap/db").write_bytes(content)
    assert read_applied_index(tmp_path) == 0


@settings(derandomize=True, deadline=None)
@given(st.integers(0, 2**32 - 1), st.integers(0, 3000), st.randoms(use_true_random=True))
def test_checksum_equals_the_bitwise_definition(checksum, byte_count, generator):
    data, register = generator.randbytes(byte_count), checksum ^ 0xFFFFFFFF
    for byte in data:
        register ^= byte
        for _ in range(8):
            register = register >> 1 ^ (0x82F63B78 if register & 1 else 0)
    assert update_crc32c(checksum, data) == register ^ 0xFFFFFFFF
    assert update_crc32c(0, b"123456789") == 0xE3069283


def split_frames(segment):
    frames, offset = [], 0
    while length := int.from_bytes(segment[offset : offset + 7], "little"):
        frames.append(segment[offset : offset + 8 + length + -length % 8])
        offset += len(frames[-1])
    return frames
