"""Prototype: an early run on logarithms instead of extensions, on the rounds of record.py.

    python -m benchmarks.upload_bits.early_run DIRECTORY [--jump FACTOR] [--headroom-bits BITS]

The first 400 sites that finish training sum the logarithms of their magnitudes, unweighted. The
change against the previous round scales each tensor's step and predicted amplitudes. A slow site
sends only those bits plus a fixed headroom, so a sum that exceeds them aborts the attempt.
"""

import argparse
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.upload_bits import replay
from secagg.protocol.vector import amplitudes, decoding
from secagg.protocol.vector.model import Model

EARLY_SITE_COUNT = 400


def compute_mean_logarithms(item):
    """The sample is in random order, and training time does not depend on the update."""
    return np.log2(item.magnitudes[:EARLY_SITE_COUNT]).mean(axis=0)


def scale_history(base, scales, changes, headroom_bits, site_count):
    """`changes` holds the base-2 logarithm of each tensor's growth."""
    records = np.frombuffer(scales.amplitudes, amplitudes._RECORD).copy()
    indexes = [x.tensor_index for x in base.segments if x.size >= amplitudes.MIN_PREDICTED_VALUES]
    count_margin = amplitudes._BASE_MARGIN + amplitudes._COUNT_MARGIN / site_count**0.5
    records["level"] += changes[indexes][:, None] + headroom_bits - count_margin
    records["whole_deviation"] += changes[indexes]
    records["growth"] = 0
    magnitudes = tuple((scales.magnitudes * 2**changes).tolist())
    return replace(scales, magnitudes=magnitudes, amplitudes=records.tobytes())


def start_history(_, changes, sample_count):
    """The early run replaces the smoothing: each level is the last round's amplitude."""
    return amplitudes.update_history(None, changes, sample_count)


def replay_rounds(directory, jump_factor, headroom_bits):
    base, scales, logarithms = Model((directory / "0.safetensors").read_bytes()), None, None
    for item in replay.iterate_rounds(directory, jump_factor):
        previous_logarithms, logarithms = logarithms, compute_mean_logarithms(item)
        outcome = None
        if scales:
            changes = logarithms - previous_logarithms
            scaled = scale_history(base, scales, changes, headroom_bits, scales.site_count)
            with mock.patch.object(decoding, "update_history", start_history):
                outcome = replay.run_attempt(base, scaled, item, can_split=True)
            if outcome.needs_extensions:
                outcome.version, outcome.needs_extensions = None, False
            yield item, outcome
        if outcome is None or outcome.version is None:
            outcome = replay.run_attempt(base, item.compute_scales(), item, can_split=False)
        base, scales = outcome.model, outcome.version.scales


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--jump", type=float, default=1.0)
    parser.add_argument("--headroom-bits", type=float, default=2.0)
    arguments = parser.parse_args()
    replay.print_report(replay_rounds(arguments.directory, arguments.jump, arguments.headroom_bits))
