"""The reader of a released write-ahead log, on intact and on damaged files."""

import random

import pytest

from secagg.cluster.migration.files import get_etcd_directory
from secagg.cluster.migration.log_position import read_log_position
from tests.upgrade.released import HEAD_VERSION, extract_archive


@pytest.mark.parametrize("format_version", [1, 2, 3])
def test_position_is_not_before_the_last_snapshot(tmp_path, format_version):
    for node in extract_archive(tmp_path, 3, format_version).node_directories:
        directory = get_etcd_directory(node)
        snapshot_positions = [
            tuple(int(part, 16) for part in path.stem.split("-"))
            for path in directory.glob("member/snap/*.snap")
        ]

        term, index = read_log_position(directory)

        assert index > HEAD_VERSION and (term, index) >= max(snapshot_positions, default=(1, 0))


def test_truncated_log_has_an_earlier_position_and_a_corrupt_one_raises_nothing(tmp_path):
    directory = get_etcd_directory(extract_archive(tmp_path, 3, 3).node_directories[0])
    [path] = directory.glob("member/wal/*.wal")
    content, generator = path.read_bytes().rstrip(b"\0"), random.Random(0)
    positions = []
    for size in sorted([0, *generator.sample(range(len(content)), 20), len(content) - 2000]):
        path.write_bytes(content[:size])
        positions.append(read_log_position(directory))
    assert positions == sorted(positions) and positions[0] == (0, 0) and len(set(positions)) > 10

    for _ in range(300):
        damaged = bytearray(content[:2000])
        offset = generator.randrange(len(damaged))
        damaged[offset : offset + 8] = generator.randbytes(8)
        path.write_bytes(damaged)
        assert all(0 <= number < 2**63 for number in read_log_position(directory))


def test_torn_last_entry_does_not_count(tmp_path):
    directory = get_etcd_directory(extract_archive(tmp_path, 3, 3).node_directories[0])
    [path] = directory.glob("member/wal/*.wal")
    content = path.read_bytes().rstrip(b"\0")
    prefix = content[: content.rindex(b"previous_digest")]
    path.write_bytes(prefix)
    expected_position = read_log_position(directory)

    path.write_bytes(prefix + bytes(2**20))

    assert read_log_position(directory) == expected_position > (1, HEAD_VERSION)
