"""The log reader against logs that etcd wrote, and against arbitrary bytes."""

import errno
import os
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.cluster import etcd_wal
from secagg.cluster.crc32c import update_crc32c
from secagg.cluster.etcd_wal import read_log_position
from secagg.cluster.guarded_disk import GuardedDisk
from secagg.errors import UnavailableError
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
def test_override_gives_every_replica_a_database_that_is_ahead_of_its_log(
    tmp_path, request, key_count
):
    with create_replicas(tmp_path) as replicas:
        chosen, *wiped = replicas
        start_replicas(*replicas)
        chosen.write_value("early", b"e" * 4000)
        expected_values = {f"key{index}": b"1" for index in range(key_count)}
        for key, value in expected_values.items():
            chosen.write_value(key, value)
        chosen.call_gateway(lambda gateway: gateway.call_method("maintenance/hash", {}))  # Flushes.
        wait_until(lambda: any(chosen.read_guard_state().etcd_version), "the release is recorded")
        if chosen.read_guard_state().etcd_version >= (3, 5):
            reason = "LOSS-48: recent releases of etcd exit on such a disk, so the override refuses"
            request.applymarker(pytest.mark.xfail(reason=reason, raises=UnavailableError))
        kill_replicas(*replicas)
        (path,) = GuardedDisk(chosen.directory).etcd_directory.glob("member/wal/*.wal")
        with path.open("r+b") as file:
            file.seek((file.read().index(b"e" * 4000) // 512 + 1) * 512)
            file.write(bytes(512))
        for replica in wiped:
            replica.wipe_disk()

        chosen.override_cluster()
        start_replicas(*replicas)

        assert_all_are_voters(replicas, expected_values)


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
