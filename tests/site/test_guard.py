import asyncio
import os
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from secagg.administration.queries.watermark import Watermark, accept_lost_versions
from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.wire import pack_indexes
from secagg.site.rounds.base_records import BaseRecord, get_record, insert_record
from secagg.site.rounds.guard import open_guard, read_guard_state
from tests.protocol.membership_fixtures import get_membership
from tests.support.federations import create_small_federation

MEMBERSHIP = get_membership(4, 3)


def join_run(directory, **changes):
    with open_guard(directory) as guard:
        asyncio.run(guard.join_run(MEMBERSHIP.create_context(**changes)))


def test_runs_must_increase_across_restarts(tmp_path):
    join_run(tmp_path, attempt=2)

    for changes in ({"attempt": 2}, {"attempt": 1}):
        with pytest.raises(ProtocolError, match="run sequence number"):
            join_run(tmp_path, **changes)


def test_file_of_format_3_keeps_its_sums_and_limits(tmp_path):
    """Release 0.3 wrote it after the calibration of attempt 7, with records of two rounds."""
    shutil.copy(Path(__file__).with_name("format-3-guard.bin"), tmp_path / "guard.bin")
    base = BaseId(5, bytes([5] * 32), bytes([15] * 32))
    expected = BaseRecord(base, KnownSums((pack_indexes([0, 1, 2, 5]),)), bytes([25] * 32))

    state = read_guard_state(tmp_path)

    assert (state.version, state.run_sequence_number // 2) == (5, 7)
    assert get_record(state.base_records, base) == expected
    with pytest.raises(ProtocolError, match="run sequence number"):
        join_run(tmp_path, attempt=6, base_version=5)
    join_run(tmp_path, attempt=8, base_version=5)
    with open_guard(tmp_path) as guard:
        asyncio.run(guard.update_base_record(base, lambda record: record))
    assert read_guard_state(tmp_path).base_records[0] == expected


def test_empty_record_does_not_outlive_its_head():
    own = BaseRecord(BaseId(1, b"head", b"own"), KnownSums((pack_indexes([0, 1, 2]),)))
    signed = BaseRecord(BaseId(1, b"head", b"signed"))
    following = BaseRecord(BaseId(2, b"next", b"own"))

    assert insert_record([own], signed) == (signed, own)
    assert insert_record([signed, own], following) == (following, own)


def test_fingerprints_outlive_their_head_and_displace_no_sums():
    revealed = BaseRecord(BaseId(0, b"0", b""), KnownSums((pack_indexes([0, 1, 2]),)))
    records = (revealed,)
    for version in range(1, 300):
        base = BaseId(version, b"%d" % version, b"")
        records = insert_record(records, BaseRecord(base, update_fingerprint=b"result"))

    assert [item.base.version for item in records] == [299, 0, *range(298, 42, -1)]


@pytest.mark.parametrize(("site_count", "expected_count"), [(10, 256), (8192, 8)])
def test_records_of_earlier_rounds_are_bounded(site_count, expected_count):
    sums, records = KnownSums((pack_indexes(range(site_count)),)), ()
    for version in range(300):
        records = insert_record(records, BaseRecord(BaseId(version, b"%d" % version, b""), sums))

    assert [item.base.version for item in records] == list(range(299, 298 - expected_count, -1))


def test_overlapping_changes_of_a_record_are_both_stored(tmp_path):
    base, sums = BaseId(1, bytes(32), bytes(32)), KnownSums((pack_indexes([0, 1, 2]),))

    async def change_twice(guard):
        await asyncio.gather(
            guard.update_base_record(base, lambda item: replace(item, sums=sums)),
            guard.update_base_record(base, lambda item: replace(item, update_fingerprint=b"a")),
        )

    with open_guard(tmp_path) as guard:
        asyncio.run(change_twice(guard))

    assert read_guard_state(tmp_path).base_records == (BaseRecord(base, sums, b"a"),)


def test_version_never_decreases(tmp_path):
    with open_guard(tmp_path) as guard:
        asyncio.run(guard.store_version(2, b"second"))
        asyncio.run(guard.store_version(1, b"first"))

    with pytest.raises(ProtocolError, match="base version is 1, expected at least 2"):
        join_run(tmp_path, base_version=1)


def test_failed_write_leaves_state_unchanged(tmp_path, monkeypatch):
    def fail_fsync(_):
        raise OSError("fsync failed")

    with open_guard(tmp_path) as guard:
        monkeypatch.setattr("os.fsync", fail_fsync)
        with pytest.raises(OSError, match="fsync failed"):
            asyncio.run(guard.join_run(MEMBERSHIP.create_context()))

        assert guard.state.run_sequence_number == -1


def test_second_process_is_refused(tmp_path):
    with open_guard(tmp_path), pytest.raises(ConfigurationError, match="already runs the site"):
        join_run(tmp_path)


@pytest.mark.parametrize("content", [b"", b"\x01\xc1"])
def test_damaged_guard_file_stops_site(tmp_path, content):
    (tmp_path / "guard.bin").write_bytes(content)

    with pytest.raises(ConfigurationError, match=r"cannot read .*guard\.bin"):
        join_run(tmp_path)


def test_every_flipped_bit_of_the_guard_is_reported(tmp_path):
    join_run(tmp_path)
    content = (path := tmp_path / "guard.bin").read_bytes()
    for index in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << index).to_bytes(len(content)))
        with pytest.raises(ConfigurationError, match=r"cannot read .*guard\.bin"):
            read_guard_state(tmp_path)


def test_flipped_bit_of_the_reported_version_is_reported(tmp_path):
    watermark = Watermark(create_small_federation(tmp_path).get_site_directory("site-1"))
    watermark.record_version(7)
    watermark.path.write_bytes(watermark.path.read_bytes().replace(b"highest", b"iighest"))
    with pytest.raises(ProtocolError, match="is corrupt"):
        watermark.read_version()


def test_accepting_a_longer_chain_retains_the_model_of_the_lost_one(tmp_path):
    site = create_small_federation(tmp_path).get_site_directory("site-1")
    (site.data_directory / "model").mkdir(parents=True)
    (site.data_directory / "model/3-ab.safetensors").write_bytes(b"lost")
    asyncio.run(accept_lost_versions(site, 4, bytes(32)))
    assert (site.data_directory / "lost-versions/3-ab.safetensors").read_bytes() == b"lost"


def test_cancelled_write_leaves_memory_and_file_equal(tmp_path):
    async def cancel_write(guard):
        task = asyncio.create_task(guard.store_version(1, bytes(32)))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])

    with open_guard(tmp_path) as guard:
        asyncio.run(cancel_write(guard))
        assert guard.state.version == read_guard_state(tmp_path).version == 1


@pytest.mark.skipif(os.geteuid() != 0 and os.environ.get("CI") != "true", reason="needs root")
@pytest.mark.parametrize("accepts_loss", [False, True])
def test_command_of_root_leaves_the_files_to_the_owner_of_the_site(tmp_path, accepts_loss):
    site = create_small_federation(tmp_path).get_site_directory("site-1")
    for path in (site.path, *site.path.rglob("*")):
        os.chown(path, 12345, 12345)

    if accepts_loss:
        asyncio.run(accept_lost_versions(site, 4, bytes(32)))
    else:
        Watermark(site).record_version(4)

    assert {path.stat().st_uid for path in site.path.rglob("*")} == {12345}
