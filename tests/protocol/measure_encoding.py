"""Print the accuracy table of docs/encoding.md: `python -m tests.protocol.measure_encoding`."""

import numpy as np

from secagg.protocol.vector.precision import get_max_dropped_bits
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
        bits = get_max_dropped_bits(32, SITE_COUNT, SITE_COUNT, count)
        name = f"{count} uploads at {32 - bits} bits"
        cases[name] = {"dropped_bits": bytes([bits] * count + [0] * (SITE_COUNT - count))}
        cases[f"{name}, coarse delta"] = {**cases[name], "has_slow_downloads": True}
    cases |= {f"`modulus_bits = {bits}`": {"modulus_bits": bits} for bits in (28, 24, 20, 16)}
    for name, options in cases.items():
        aggregation = Aggregation(base, **{"results": results, **options})
        version, [magnitude] = aggregation.aggregate(), aggregation.compute_scales().magnitudes
        errors = aggregation.compute_errors(version, "weight") / magnitude
        print(
            f"| {name} | {np.abs(errors).max():.1e} | {errors.std():.1e} "
            f"| {version.error_bounds.overall / magnitude:.1e} "
            f"| {8 * len(version.delta) / VALUE_COUNT:.1f} |"
        )


if __name__ == "__main__":
    print_accuracy_table()
