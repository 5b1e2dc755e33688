"""Decisions from measured link rates: upload widths, cut-offs, and when a round can open.

An unmeasured rate counts as infinite, so a site is never narrowed or cut off without evidence.
"""

from collections.abc import Iterable, Mapping

from secagg.protocol.messages import Report
from secagg.protocol.settings import Settings
from secagg.protocol.vector.precision import get_max_dropped_bits

MIN_PACED_BYTES = 128 * 1024
"""A smaller transfer is dominated by latency, so its duration says nothing about the link."""
MIN_QUEUED_BYTES = 4 * 2**20
"""A smaller transfer never waits for its turn at a node."""

# Fractions of `round_seconds`.
PREFETCH_FRACTION = 0.05
_SLOW_DOWNLOAD_FRACTION = 0.15
_SLOW_UPLOAD_FRACTION = 0.25
_TRAINING_ALLOWANCE_FRACTION = 0.25
"""Covers training, link resets and a failover."""

_NARROW_GROUP_RATIO = 0.5
"""Sites within this ratio of the slow uploads share their width, which absorbs measuring noise."""
_TYPICAL_NARROW_RATIO = 26 / 32


def get_transfer_seconds(byte_count: float, rate: int) -> float:
    return byte_count / rate if rate else 0.0


def estimate_seconds_left(
    report: Report, run: bytes, base_version: int, upload_size: float
) -> float:
    """Return a lower bound, without training time, of the time until the upload is complete."""
    download_size = report.download_bytes_left if report.target_version == base_version else 0
    if report.run == run and report.upload_bytes_left is not None:
        upload_size = report.upload_bytes_left
    return get_transfer_seconds(download_size, report.download_rate) + get_transfer_seconds(
        upload_size, report.upload_rate
    )


def plan_dropped_bits(
    reports: Mapping[int, Report],
    settings: Settings,
    *,
    sample_size: int,
    parameter_count: int,
    base_version: int,
    seconds_left: float,
) -> bytes:
    """Spend the noise budget on the slowest participants that may finish. Keys are positions."""
    vector_size = parameter_count * settings.modulus_bits / 8
    upload_seconds = {
        position: get_transfer_seconds(vector_size, report.upload_rate)
        for position, report in reports.items()
        if estimate_seconds_left(report, b"", base_version, vector_size) < 2 * seconds_left
    }
    min_slow_seconds = _SLOW_UPLOAD_FRACTION * settings.round_seconds
    slow_seconds = sorted(
        seconds for seconds in upload_seconds.values() if seconds > min_slow_seconds
    )
    dropped_bits = bytearray(sample_size)
    if slow_seconds and vector_size >= MIN_PACED_BYTES:
        # The maximum would be one site's worst measurement, and would leave out its equals.
        upper_quartile_seconds = slow_seconds[3 * (len(slow_seconds) - 1) // 4]
        narrow_positions = [
            position
            for position, seconds in upload_seconds.items()
            if seconds > _NARROW_GROUP_RATIO * upper_quartile_seconds
        ]
        bits = get_max_dropped_bits(
            settings.modulus_bits, sample_size, len(reports), len(narrow_positions)
        )
        for position in narrow_positions:
            dropped_bits[position] = bits
    return bytes(dropped_bits)


def has_slow_downloads(reports: Iterable[Report], settings: Settings, model_size: int) -> bool:
    """Whether a site that can take part at all would gain from a coarser delta."""
    return model_size >= MIN_PACED_BYTES and any(
        _SLOW_DOWNLOAD_FRACTION
        < get_transfer_seconds(model_size, report.download_rate) / settings.round_seconds
        < 3
        for report in reports
    )


def get_prefetch_delay(
    report: Report, settings: Settings, *, head_version: int, delta_size: int, vector_size: int
) -> float:
    """Return how much later the round must open for this site to finish; 0 if that cannot help."""
    download_size = report.download_bytes_left
    if report.target_version < head_version:
        download_size += delta_size
    upload_seconds = get_transfer_seconds(vector_size * _TYPICAL_NARROW_RATIO, report.upload_rate)
    delta_seconds = get_transfer_seconds(delta_size, report.download_rate)
    spare_seconds = settings.upload_window_seconds - upload_seconds - delta_seconds
    if spare_seconds < 0:
        return 0.0
    backlog_seconds = get_transfer_seconds(download_size, report.download_rate) - delta_seconds
    slack_seconds = max(0.0, spare_seconds - _TRAINING_ALLOWANCE_FRACTION * settings.round_seconds)
    return max(0.0, backlog_seconds - slack_seconds)
