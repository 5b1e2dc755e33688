import pytest

from secagg.errors import ConfigurationError
from secagg.site.trainer_state import StateFile


def test_every_changed_byte_and_truncation_is_refused(tmp_path):
    assert StateFile("state.bin").read_state(tmp_path) is None
    StateFile("state.bin").write_state(tmp_path, b"state")
    assert StateFile("state.bin").read_state(tmp_path) == b"state"
    content = (path := tmp_path / "state.bin").read_bytes()
    assert path.stat().st_mode & 0o777 == 0o600
    for index, byte in enumerate(content):
        for suffix in (b"", bytes([byte ^ 1]) + content[index + 1 :]):
            path.write_bytes(content[:index] + suffix)
            with pytest.raises(ConfigurationError, match=r"state\.bin: its checksum is wrong"):
                StateFile("state.bin").read_state(tmp_path)
