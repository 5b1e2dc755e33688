"""The production encoder, sum and decoder, connected without key agreement.

Each survivor adds one random mask that the coordinator removes, so 600 sites cost milliseconds.
"""

import functools
import io
import random
from collections.abc import Sequence
from dataclasses import dataclass, field
from fractions import Fraction

import ml_dtypes
import numpy as np

from secagg.protocol.descriptor import RunKind
from secagg.protocol.kernel import add_masks
from secagg.protocol.settings import Settings
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.decoding import DecodedVersion, decode_calibration
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.encoding import Encoding, UploadFormat
from secagg.protocol.vector.error_bounds import decode_tensor_bounds
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.outliers import NO_LIMITS, Sizes, TypicalSizes
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.precision import Scales, plan_steps
from secagg.protocol.vector.summation import PartialSum
from secagg.protocol.wire import encode
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.membership_fixtures import create_model, get_membership
from tests.support.decoding import decode_version


def read_upload(upload, offset=0):
    data = bytearray()
    while offset + len(data) < upload.size:
        data += upload.read_from(offset + len(data))
    return memoryview(data)


def get_mask_seed(position):
    return random.Random(position).randbytes(16)


def create_ending(upload_format, update, seeds, limits, vector_checksum):
    trailer_format = upload_format.trailer
    if upload_format.is_calibration:
        trailer = trailer_format.encode_calibration(update)
    else:
        trailer = trailer_format.encode_update(update, vector_checksum, limits, group_key=bytes(16))
    return trailer_format.mask_trailer(trailer, seeds) + bytes(upload_format.bundle_size)


@dataclass
class Aggregation:
    """One run in which position i holds `results[i]`."""

    base_arrays: dict
    results: list
    modulus_bits: int = 32
    dropped_bits: bytes | None = None
    survivors: list | None = None
    has_slow_downloads: bool = False
    narrow_positions: Sequence[int] | None = None
    """If set, the production planner chooses the encoding. Otherwise no tensor is wide."""
    limits: Sequence[Sizes] | None = None
    """For each position."""
    typical_sizes: TypicalSizes = field(default_factory=TypicalSizes)

    def __post_init__(self):
        size = len(self.results)
        self.base = create_model(self.base_arrays)
        self._tensor_indexes = {item.name: index for index, item in enumerate(self.base.tensors)}
        self.updates = [TrainedUpdate(self.base, result) for result in self.results]
        self.membership = get_membership(size, max(3, -(-2 * size // 3)))
        self.dropped_bits = self.dropped_bits or bytes(size)
        self.survivors = self.survivors or list(range(size))

    def compute_scales(self, factor=1.0):
        """Return the history of a published round whose updates were `factor` times these."""
        updates = [self.updates[position] for position in self.survivors]
        counts = np.array([update.sample_count for update in updates], np.float64)
        magnitudes = counts / counts.sum() @ np.array([update.magnitudes for update in updates])
        return Scales(
            site_count=len(updates),
            sample_count=float(counts.sum()),
            magnitudes=tuple((factor * magnitudes).tolist()),
            is_published=True,
        )

    def create_format(self, scales):
        encoding = encode(self._create_encoding(scales))
        return UploadFormat(self.membership.create_context(), encoding, self.base)

    def _create_encoding(self, scales):
        if self.narrow_positions is not None:
            return plan_encoding(
                self.base,
                scales,
                Settings(modulus_bits=self.modulus_bits, metrics=("loss",)),
                sample_size=len(self.results),
                participant_count=len(self.results),
                narrow_positions=self.narrow_positions,
                follows_scale_abort=True,
                typical_sizes=self.typical_sizes,
            )
        steps = plan_steps(
            self.base,
            scales,
            modulus_bits=self.modulus_bits,
            sample_size=len(self.results),
            dropped_bits=self.dropped_bits,
        )
        return Encoding(
            modulus_bits=self.modulus_bits,
            steps=steps,
            dropped_bits=self.dropped_bits,
            metric_names=("loss",),
        )

    def create_upload(self, upload_format, position):
        seeds, update = MaskSeeds(added=get_mask_seed(position)), self.updates[position]
        limits = self.limits[position] if self.limits else NO_LIMITS
        return MaskedUpload(
            upload_format,
            position,
            self.base,
            update,
            seeds=seeds,
            create_ending=functools.partial(create_ending, upload_format, update, seeds, limits),
            private_seed=get_mask_seed(position)[::-1],
        )

    def sum_uploads(self, upload_format):
        total = PartialSum(upload_format)
        for position in self.survivors:
            upload = read_upload(self.create_upload(upload_format, position))
            assert total.add_upload(position, io.BytesIO(upload).read) is not None
        return total

    def remove_masks(self, upload_format, total, positions):
        seeds = MaskSeeds(subtracted=b"".join(map(get_mask_seed, positions)))
        add_masks(total.words, 0, seeds.added, seeds.subtracted)
        return upload_format.trailer.apply_masks(total.trailer, seeds)

    def compute_totals(self, upload_format):
        trailer = self.remove_masks(upload_format, self.sum_uploads(upload_format), self.survivors)
        return upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))

    def create_calibration_format(self):
        encoding = Encoding(
            modulus_bits=32,
            steps=(),
            dropped_bits=bytes(len(self.results)),
            metric_names=(),
            max_size_limits=self.typical_sizes.calibration_limits,
        )
        context = self.membership.create_context(kind=RunKind.CALIBRATION)
        return UploadFormat(context, encode(encoding), self.base)

    def calibrate(self):
        upload_format = self.create_calibration_format()
        trailer = self.remove_masks(upload_format, self.sum_uploads(upload_format), self.survivors)
        return decode_calibration(upload_format, trailer, len(self.survivors))

    def aggregate(self, scales=None, *, corrupt_sum=None, unmasked_positions=None):
        scales = scales or self.compute_scales()
        upload_format = self.create_format(scales)
        total = self.sum_uploads(upload_format)
        if corrupt_sum is not None:
            corrupt_sum(upload_format, total)
        trailer = self.remove_masks(upload_format, total, unmasked_positions or self.survivors)
        return decode_version(
            upload_format,
            total.words,
            trailer,
            self.base,
            previous_scales=scales,
            survivor_positions=self.survivors,
            has_slow_downloads=self.has_slow_downloads,
        )

    def compute_errors(self, version, name):
        """Return published minus exact values. Above 32 sites, the float oracle is float64."""
        results = [self.results[position] for position in self.survivors]
        base = np.asarray(self.base_arrays[name]).reshape(-1)
        is_exact = base.dtype.kind in "iub" or (len(results) <= 32 and base.size <= 1000)

        def convert_values(values):
            values = np.asarray(values).reshape(-1)
            if not is_exact:
                return values.astype(np.float64)
            convert = int if values.dtype.kind in "iub" else Fraction
            return np.array([convert(value) for value in values.tolist()], object)

        base = convert_values(base)
        total = sum(
            item.sample_count * (convert_values(item.model[name]) - base) for item in results
        )
        change = convert_values(version.model.get_values(self._tensor_indexes[name])) - base
        count = sum(item.sample_count for item in results)
        return ((change * count - total) / count).astype(np.float64)

    def assert_invariants(self, version):
        """Check that untouched values keep their bytes, and that no tensor gains a sign."""
        for index, tensor in enumerate(self.base.tensors):
            base, published = self.base.get_values(index), version.model.get_values(index)
            trained = np.array([self.results[item].model[tensor.name] for item in self.survivors])
            trained = trained.astype(tensor.dtype).reshape(len(trained), tensor.size)
            is_untouched = (trained == base).all(axis=0)
            assert published[is_untouched].tobytes() == base[is_untouched].tobytes(), tensor.name
            if tensor.size:
                signs, published_signs = (
                    np.sign(x.astype(np.float64)) for x in (trained, published)
                )
                assert signs.min() <= published_signs.min(), tensor.name
                assert signs.max() >= published_signs.max(), tensor.name

    def assert_accurate(self, version, tolerance, factor=1.0, previous_magnitudes=0.0):
        """Check the floor relative to `factor` times the magnitude, `error_bound` and the delta."""
        assert isinstance(version, DecodedVersion), version
        assert bytes(apply_delta(self.base, version.delta).data) == bytes(version.model.data)
        self.assert_invariants(version)
        magnitudes = np.maximum(self.compute_scales(factor).magnitudes, previous_magnitudes)
        overall_bound, frames = version.error_bounds.overall, version.error_bounds.encoded_by_tensor
        bounds = decode_tensor_bounds(frames) if frames else [0.0] * len(magnitudes)
        for index, tensor in enumerate(self.base.tensors):
            errors = np.abs(self.compute_errors(version, tensor.name))
            if tensor.is_integer:
                assert np.all(errors <= min(bounds[index], overall_bound) + 0.5), tensor.name
                max_noise = max(tolerance * magnitudes[index], 2**-12)
                assert np.all(errors <= max_noise + 0.5), tensor.name
                continue
            ulps = compute_ulps(version.model.get_values(index))
            assert np.all(errors <= overall_bound), tensor.name
            assert np.all(errors <= bounds[index] + ulps), tensor.name
            assert np.all(errors <= tolerance * magnitudes[index] + ulps), tensor.name


def compute_ulps(values):
    limits = ml_dtypes.finfo(values.dtype)
    magnitudes = np.maximum(np.abs(values.astype(np.float64)), float(limits.smallest_normal))
    return np.ldexp(1.0, np.frexp(magnitudes)[1] - 1 - limits.nmant)


def create_gaussian_results(base_arrays, site_count, scale, seed, *, is_identical=False):
    """Sample counts are log-uniform from 2,000 to 1,000,000, unless all results are identical."""
    generator = np.random.default_rng(seed)

    def create_result():
        model = {
            name: (base.astype(np.float64) + scale * generator.normal(size=base.shape)).astype(
                base.dtype
            )
            for name, base in base_arrays.items()
        }
        return TrainResult(model, int(2000 * 500 ** generator.random()))

    if is_identical:
        return [create_result()] * site_count
    return [create_result() for _ in range(site_count)]
