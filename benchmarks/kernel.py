"""Single-core throughput of each kernel backend: python benchmarks/kernel.py [BACKEND ...]

Backends are timed alternately. Each cell is the median and the range of the repetitions.
"""

import os
import statistics
import sys
import time

import numpy as np

from secagg.protocol.kernel import SEED_BYTES, get_packed_size
from secagg.protocol.kernel.backends import list_backends

REPETITION_COUNT = 5
MIN_SECONDS = 0.05


def create_array(length, dtype):
    return np.frombuffer(bytearray(os.urandom(length * np.dtype(dtype).itemsize)), dtype)


def generate_cases():
    """Yield the label, function name, arguments and a conversion from seconds to the unit."""
    for word_count, seed_count in [(2**16, 109), (2**18, 109), (2**16, 6400), (2**18, 1)]:
        seeds = os.urandom(seed_count * SEED_BYTES)
        yield (
            f"add_masks, {word_count} words, {seed_count} seeds (GB/s)",
            "add_masks",
            (create_array(word_count, np.uint32), 12345, seeds, b""),
            lambda seconds, size=4 * word_count * seed_count: size / seconds / 1e9,
        )
    yield (
        "add_masks, 16 words, 6400 seeds (us/seed)",
        "add_masks",
        (create_array(16, np.uint32), 0, os.urandom(6400 * SEED_BYTES), b""),
        lambda seconds: seconds / 6400 * 1e6,
    )
    length = 2**18
    words = create_array(length, np.uint32)
    yield (
        f"compute_checksum, {length} values (ns/value)",
        "compute_checksum",
        (create_array(length, np.int64), 0, os.urandom(SEED_BYTES)),
        lambda seconds: seconds / length * 1e9,
    )
    yield (
        f"pack_words, {length} words, width 21 (ns/word)",
        "pack_words",
        (words, 21),
        lambda seconds: seconds / length * 1e9,
    )
    for word_count, width in [(2**18, 21), (2**18, 32), (2**25, 32)]:
        packed = memoryview(os.urandom(get_packed_size(word_count, width)))
        yield (
            f"add_packed, {word_count} words, width {width} (packed GB/s)",
            "add_packed",
            (create_array(word_count, np.uint32), packed, width, 0),
            lambda seconds, size=packed.nbytes: size / seconds / 1e9,
        )


def measure_seconds(function, arguments):
    call_count = 0
    start = time.perf_counter()
    while (elapsed := time.perf_counter() - start) < MIN_SECONDS:
        function(*arguments)
        call_count += 1
    return elapsed / call_count


def main():
    backends = list_backends()
    names = sys.argv[1:] or list(backends)
    print("| Case | " + " | ".join(names) + " |\n|" + " --- |" * (len(names) + 1))
    for label, function_name, arguments, convert_seconds in generate_cases():
        samples = {name: [] for name in names}
        for _ in range(REPETITION_COUNT):
            for name in names:
                seconds = measure_seconds(getattr(backends[name], function_name), arguments)
                samples[name].append(convert_seconds(seconds))
        cells = [
            f"{statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})"
            for values in samples.values()
        ]
        print(f"| {label} | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
