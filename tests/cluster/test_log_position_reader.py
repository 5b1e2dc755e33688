import asyncio

import pytest

from secagg.cluster import log_position_reader


@pytest.mark.parametrize("is_written_during_scan", [False, True])
def test_position_is_reused_only_for_the_same_bytes(tmp_path, monkeypatch, is_written_during_scan):
    path, scanned_indexes = tmp_path / "member" / "wal" / "0.wal", []
    path.parent.mkdir(parents=True)
    path.write_text("1")

    def read_log_position(_):
        scanned_indexes.append(int(path.read_text()))
        if is_written_during_scan:
            path.write_text("2")
        return 1, scanned_indexes[-1]

    async def read_positions():
        reader = log_position_reader.LogPositionReader(tmp_path)
        first = await reader.read_position()
        path.write_text("2")
        return [first, *await asyncio.gather(*(reader.read_position() for _ in range(3)))]

    monkeypatch.setattr(log_position_reader, "read_log_position", read_log_position)
    assert asyncio.run(read_positions()) == [(1, 1), (1, 2), (1, 2), (1, 2)]
    assert scanned_indexes == [1, 2]
