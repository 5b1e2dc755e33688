import contextlib

import pytest

from secagg.site.trainers import training_time
from secagg.site.trainers.training_time import TrainingTime


@pytest.mark.parametrize(
    ("seconds", "has_failed", "expected_milliseconds"),
    [(2, False, 2001), (2, True, 5001), (9, True, 9001)],
)
def test_restarted_site_states_its_last_call(
    tmp_path, monkeypatch, seconds, has_failed, expected_milliseconds
):
    monkeypatch.setattr(training_time, "get_monotonic_time", iter([0, 5, 0, seconds]).__next__)
    with TrainingTime(tmp_path).measure_call():
        pass

    with contextlib.suppress(ValueError), TrainingTime(tmp_path).measure_call():
        if has_failed:
            raise ValueError

    assert TrainingTime(tmp_path).milliseconds == expected_milliseconds


@pytest.mark.parametrize("content", [b"", b"\xff", b"-5"])
def test_damaged_file_counts_as_unknown(tmp_path, content):
    (tmp_path / "training-milliseconds").write_bytes(content)

    assert TrainingTime(tmp_path).milliseconds == 0
