"""Print the error table of journal/encoding.md: `python -m tests.protocol.measure_encoding`."""

import numpy as np

from secagg.protocol.vector.bit_planes import PHASE_COUNT
from tests.protocol.aggregation import Aggregation, create_gaussian_results

SITE_COUNT, VALUE_COUNT = 600, 2**16


def print_accuracy_table():
    base = {"weight": np.zeros(VALUE_COUNT, np.float32)}
    results = create_gaussian_results(base, SITE_COUNT, 0.01, 0)
    identical = create_gaussian_results(base, SITE_COUNT, 0.01, 0, is_identical=True)
    survivors = sorted(np.random.default_rng(1).permutation(SITE_COUNT)[:400].tolist())
    cases = {
        "Default": {},
        "400 survivors": {"survivors": survivors},
        "Identical updates": {"results": identical},
    }
    for count in (60, 600):
        name = f"{count} narrow uploads"
        cases[name] = {"narrow_positions": range(count)}
        cases[f"{name}, coarse delta"] = {**cases[name], "has_slow_downloads": True}
    for tolerance in (1e-3, 1e-2):
        cases[f"60 narrow uploads, coarse delta, `tolerance = {tolerance}`"] = {
            **cases["60 narrow uploads, coarse delta"],
            "policy_changes": {"tolerance": tolerance},
        }
    for name, options in cases.items():
        aggregation = Aggregation(base, **{"results": results, **options})
        upload_format = aggregation.create_format()
        version, [magnitude] = aggregation.aggregate(), aggregation.compute_magnitudes()
        [width], encoding = upload_format.encoding.widths, upload_format.encoding
        narrow_width = width - encoding.dropped_bits + encoding.refined_phase_count / PHASE_COUNT
        errors = aggregation.compute_errors(version, "weight") / magnitude
        print(
            f"| {name} | {np.abs(errors).max():.1e} | {errors.std():.1e} "
            f"| {version.error_bounds.overall / magnitude:.1e} "
            f"| {width} | {narrow_width:.1f} | {8 * len(version.delta) / VALUE_COUNT:.1f} |"
        )


if __name__ == "__main__":
    print_accuracy_table()
