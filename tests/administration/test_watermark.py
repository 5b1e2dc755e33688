import pytest

from secagg.administration.queries.watermark import Watermark
from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError
from secagg.protocol.incarnation import COUNTER_RANGE_SIZE, RecoveryMark
from tests.support.corruption import flip_bit
from tests.upgrade.released import extract_archive


@pytest.mark.parametrize("format_version", [1, 2])
def test_released_record_opens_and_gains_a_checksum(tmp_path, format_version):
    watermark = Watermark(extract_archive(tmp_path, 1, format_version).operator_directory)
    assert 0 < watermark.read_version() < 100
    watermark.record_version(100, bytes(32))

    flip_bit(watermark.path, watermark.path.stat().st_size - 1)

    with pytest.raises(ProtocolError, match="checksum"):
        watermark.read_version()


@pytest.mark.parametrize(("seen_job", "read_job"), [("default", "a"), ("a", "default"), ("a", "b")])
def test_recovery_seen_through_one_job_applies_to_all(tmp_path, seen_job, read_job):
    directory, earlier_mark = ClientDirectory(tmp_path), RecoveryMark(b"", 5)
    watermark = Watermark(directory, read_job)
    assert not watermark.may_be_discarded(earlier_mark, 3, bytes(32))

    Watermark(directory, seen_job).record_recovery(RecoveryMark(b"nonce", COUNTER_RANGE_SIZE))
    Watermark(directory).reset_version(1, bytes(32))

    assert watermark.may_be_discarded(earlier_mark, 3, bytes(32))
