"""Replay the rounds of record.py through the planner and the decoder, and count a slow site's bits.

    python -m benchmarks.upload_bits.replay DIRECTORY [--jump FACTOR]

The sum is the recorded mean plus Gaussian rounding noise, so no site is encoded. A tenth of the
sites are slow. `--jump` multiplies the updates of version 6 alone.
"""

import argparse
import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from secagg.protocol.kernel import CHECKSUM_PRIME, compute_checksum
from secagg.protocol.settings import Settings
from secagg.protocol.vector.decoding import DecodedVersion, VersionDecoder
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.noise import get_narrowing_bias
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.precision import Scales
from secagg.protocol.vector.rotation import rotate_values
from secagg.protocol.vector.rounding import plan_rounding
from secagg.protocol.vector.trailer import Totals
from secagg.protocol.wire import encode
from tests.protocol.membership_fixtures import get_membership

SLOW_FRACTION, JUMP_VERSION = 0.1, 6


@dataclass
class Round:
    mean: np.ndarray
    sample_counts: np.ndarray
    magnitudes: np.ndarray
    is_survivor: np.ndarray
    is_slow: np.ndarray

    def compute_totals(self, vector_checksum=0):
        counts = self.sample_counts * self.is_survivor
        magnitudes = tuple((counts @ self.magnitudes / counts.sum()).tolist())
        return Totals(int(counts.sum()), vector_checksum, magnitudes, {}, ())

    def compute_scales(self):
        totals = self.compute_totals()
        return Scales(
            site_count=int(self.is_survivor.sum()),
            sample_count=totals.sample_count,
            magnitudes=totals.magnitudes,
            is_published=False,
        )


@dataclass
class Outcome:
    """Bits are for each parameter. `version` is None if the attempt aborts."""

    base_bits: float
    extension_bits: float
    version: DecodedVersion | None = None
    model: Model | None = None
    delta: bytes | None = None
    delta_bits: float = math.nan
    needs_extensions: bool = False
    relative_error: float = math.nan
    changed_untouched_count: int = 0


def iterate_rounds(directory, jump_factor):
    for number in range(1, len(list(directory.glob("*.npz"))) + 1):
        data, factor = (
            np.load(directory / f"{number}.npz"),
            jump_factor if number == JUMP_VERSION else 1,
        )
        is_slow = np.random.default_rng(number).random(len(data["is_survivor"])) < SLOW_FRACTION
        mean, magnitudes = data["mean"] * np.float64(factor), data["magnitudes"] * factor
        yield Round(mean, data["sample_counts"], magnitudes, data["is_survivor"], is_slow)


def create_sum(base, upload_format, item, dropped_bits):
    sample_count, integers = item.compute_totals().sample_count, np.empty(len(item.mean), np.int64)
    deviation = math.sqrt(sum(2 + (4**bits if bits else 0) for bits in dropped_bits) / 12)
    generator = np.random.default_rng(sample_count)
    for segment in base.segments:
        step = upload_format.encoding.steps[segment.tensor_index]
        values = item.mean[segment.get_slice(0)] * (sample_count / step)
        if segment in upload_format.rotated_segments:
            rotate_values(values, segment.vector_offset, upload_format.rotation_seed)
        values += generator.normal(get_narrowing_bias(dropped_bits), deviation, len(values))
        integers[segment.get_slice(0)] = np.rint(values)
    return integers


def run_attempt(base, scales, item, *, can_split, previous_delta=None):
    size, survivors = len(item.is_slow), np.flatnonzero(item.is_survivor).tolist()
    slow_positions = np.flatnonzero(item.is_slow).tolist()
    encoding = plan_encoding(
        base,
        scales if can_split else replace(scales, amplitudes=None),
        Settings(),
        sample_size=size,
        participant_count=size,
        narrow_positions=slow_positions,
    )
    upload_format = UploadFormat(get_membership(size, 400).create_context(), encode(encoding), base)
    slots = (slow_positions[0], slow_positions[0] + size)
    outcome = Outcome(*(8 * upload_format.get_vector_size(x) / len(item.mean) for x in slots))
    integers = create_sum(base, upload_format, item, [encoding.dropped_bits[x] for x in survivors])
    checksum = compute_checksum(integers, 0, upload_format.checksum_seed) % CHECKSUM_PRIME
    totals, words = item.compute_totals(checksum), integers.astype(np.uint32)
    options = {"survivor_positions": survivors}
    rounding = plan_rounding(
        base, upload_format, totals, scales, has_slow_downloads=True, **options
    )
    for has_all in () if rounding.coarse_tensor_names else (False, True):
        decoder = VersionDecoder(
            upload_format,
            base,
            totals,
            rounding,
            scales,
            has_all_extensions=has_all,
            previous_delta=previous_delta,
            **options,
        )
        blocks = [decoder.decode_block(words, index) for index in range(len(decoder.block_ranges))]
        if isinstance(version := decoder.verify_blocks(blocks), DecodedVersion):
            outcome.version, outcome.needs_extensions = version, has_all
            outcome.delta = b"".join([decoder.delta_header, *(x.delta_bytes for x in blocks)])
            outcome.delta_bits = 8 * len(outcome.delta) / len(words)
            outcome.model = Model(
                b"".join([decoder.model_header, *(x.model_bytes for x in blocks)])
            )
            measure_errors(base, item, scales, outcome)
            break
    return outcome


def measure_errors(base, item, scales, outcome):
    references = np.maximum(outcome.version.scales.magnitudes, scales.magnitudes)
    outcome.relative_error = 0.0
    for index, tensor in enumerate(base.tensors):
        values, mean = outcome.model.get_values(index), item.mean[tensor.vector_offset :]
        changes, mean = values.astype(np.float64) - base.get_values(index), mean[: tensor.size]
        error = (np.abs(changes - mean) - np.spacing(np.abs(values))).max()
        outcome.relative_error = max(outcome.relative_error, error / references[index])
        outcome.changed_untouched_count += np.count_nonzero(changes[mean == 0])


def replay_rounds(directory, jump_factor=1.0, *, can_split=True, can_predict=True):
    """Yield each round but the cold start, and the outcome of its first attempt."""
    base, scales = Model((directory / "0.safetensors").read_bytes()), None
    delta = None
    for item in iterate_rounds(directory, jump_factor):
        outcome = run_attempt(
            base, scales or item.compute_scales(), item, can_split=can_split, previous_delta=delta
        )
        if scales:
            yield item, outcome
        if outcome.version is None:
            outcome = run_attempt(base, item.compute_scales(), item, can_split=False)
        base, scales = outcome.model, outcome.version.scales
        delta = outcome.delta if can_predict else None


def get_abort_probability(item, outcome):
    """An attempt that needs extensions aborts if a slow survivor vanishes between its two parts."""
    if outcome.version is None:
        return 1.0
    dropout_rate = 1 - item.is_survivor.mean()
    rate = dropout_rate * outcome.extension_bits / (outcome.base_bits + outcome.extension_bits)
    return outcome.needs_extensions * (1 - (1 - rate) ** (item.is_slow & item.is_survivor).sum())


def print_report(rounds):
    totals, miss_count, abort_count = [], 0, 0.0
    for number, (item, outcome) in enumerate(rounds, 2):
        upload_bits = outcome.base_bits + outcome.needs_extensions * outcome.extension_bits
        totals.append((outcome.base_bits, outcome.delta_bits, upload_bits + outcome.delta_bits))
        miss_count += outcome.needs_extensions
        abort_count += get_abort_probability(item, outcome)
        print(
            f"version={number} base_bits={outcome.base_bits:.2f} "
            f"delta_bits={outcome.delta_bits:.2f} total_bits={totals[-1][2]:.2f} "
            f"needs_extensions={outcome.needs_extensions} error={outcome.relative_error:.1e} "
            f"changed_untouched_count={outcome.changed_untouched_count}"
        )
    base_bits, delta_bits, total_bits = np.nanmean(totals, axis=0)
    max_total_bits = np.nanmax(totals, axis=0)[2]
    print(
        f"mean of {len(totals)} rounds: base_bits={base_bits:.2f} delta_bits={delta_bits:.2f} "
        f"total_bits={total_bits:.2f} max_total_bits={max_total_bits:.2f} "
        f"extension_count={miss_count} "
        f"expected_abort_count={abort_count:.2f}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--jump", type=float, default=1.0)
    parser.add_argument("--unsplit", action="store_true", help="no extensions and no rotation")
    parser.add_argument("--no-prediction", action="store_true", help="ignore the previous delta")
    arguments = parser.parse_args()
    print_report(
        replay_rounds(
            arguments.directory,
            arguments.jump,
            can_split=not arguments.unsplit,
            can_predict=not arguments.no_prediction,
        )
    )
