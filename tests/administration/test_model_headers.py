import pytest

from secagg.errors import ConfigurationError
from tests.support.federations import create_small_federation

ENTRY = b'"a":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}'


@pytest.mark.parametrize(
    "header",
    [
        b'{"__metadata__":{"epoch":1},%s}' % ENTRY,
        b"\xef\xbb\xbf{%s}" % ENTRY,
        b"{%s}" % ENTRY.replace(b"[0,4]", b"[0.0,4.0]"),
        b"{%s}" % ENTRY.replace(b'"a"', b'"\\ud800"'),
    ],
    ids=["integer_metadata", "byte_order_mark", "float_offsets", "lone_surrogate"],
)
def test_model_that_safetensors_cannot_load_is_refused(tmp_path, header):
    path = tmp_path / "model.safetensors"
    path.write_bytes(len(header).to_bytes(8, "little") + header + bytes(4))

    with pytest.raises(ConfigurationError, match="cannot use model"):
        create_small_federation(tmp_path / "federation", model=path)
