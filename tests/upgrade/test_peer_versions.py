import pytest

from secagg.errors import FormatVersionError
from secagg.protocol.wire import decode, decode_message, encode


@pytest.mark.parametrize(
    ("format_version", "expected_host"), [(1, "replica-1"), (3, "this machine")]
)
def test_message_of_another_version_names_the_host_to_upgrade(format_version, expected_host):
    with pytest.raises(FormatVersionError, match=f"upgrade secagg on {expected_host}"):
        decode_message(encode(7, format_version), int, "replica-1")


def test_stored_document_of_version_1_decodes():
    assert decode(encode(7, 1), int) == decode_message(encode(7), int, "replica-1") == 7
