import pytest

from secagg.site import rates


@pytest.fixture
def transfer(monkeypatch):
    now, meter = [1.0], rates.RateMeter()
    monkeypatch.setattr(rates, "get_monotonic_time", lambda: now[0])

    def run_transfer(byte_count, seconds):
        meter.start_transfer()
        now[0] += seconds
        meter.add_bytes(byte_count)
        meter.finish_transfer()
        return meter.rate

    return run_transfer


def test_stalled_small_transfer_measures_nothing(transfer):
    assert transfer(80_000, 6) == 0


def test_resumed_tail_does_not_lower_the_rate(transfer):
    assert transfer(65_000_000, 260) == 250_000
    assert transfer(200_000, 1.6) == 250_000


def test_long_transfer_follows_a_link_that_became_slower(transfer):
    assert transfer(80_000_000, 1) == 80_000_000
    assert transfer(80_000_000, 320) == 250_000


@pytest.mark.parametrize(("is_download", "expected_rate"), [(True, 1_000_000), (False, 90_000)])
def test_only_an_unfinished_download_raises_the_rate(monkeypatch, is_download, expected_rate):
    meter = rates.RateMeter(is_download=is_download)
    meter.rate = 90_000
    monkeypatch.setattr(rates, "get_monotonic_time", lambda: 1.0)
    meter.start_transfer()

    monkeypatch.setattr(rates, "get_monotonic_time", lambda: 2.0)
    meter.add_bytes(1_000_000)

    assert meter.rate == expected_rate
