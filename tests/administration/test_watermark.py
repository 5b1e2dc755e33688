import pytest

from secagg.administration.queries.watermark import Watermark
from secagg.errors import ProtocolError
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
