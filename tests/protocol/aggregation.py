"""The production reports, planner, encoder, sum and decoder, connected without key agreement.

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
from msgspec.structs import replace

from secagg.protocol.kernel import add_masks
from secagg.protocol.sharing.field import FIELD_PRIME
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector.bound_report import create_bound_report, decode_bounds
from secagg.protocol.vector.decoding import DecodedVersion
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.encoding import UploadFormat
from secagg.protocol.vector.error_bounds import decode_tensor_bounds
from secagg.protocol.vector.masking import MaskedUpload
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import OutlierError, validate_sizes
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.size_report import create_size_report, summarize_sizes
from secagg.protocol.vector.summation import PartialSum
from secagg.protocol.wire import encode
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.membership_fixtures import create_model, get_membership, seed_urandom
from tests.support.decoding import decode_version


def read_upload(upload, offset=0):
    data = bytearray()
    while offset + len(data) < upload.size:
        data += upload.read_from(offset + len(data))
    return memoryview(data)


def get_mask_seed(position):
    return random.Random(position).randbytes(16)


def create_ending(upload_format, update, seeds, vector_checksum, counter_indexes):
    trailer = upload_format.trailer.encode_update(
        update,
        vector_checksum,
        group_key=bytes(16),
        self_seed=seeds.added,
        plane_counter_indexes=counter_indexes,
    )
    return upload_format.trailer.mask_trailer(trailer, seeds) + bytes(upload_format.bundle_size)


@dataclass
class Aggregation:
    """One run in which position i holds `results[i]`. Its private noise follows from `seed`."""

    base_arrays: dict
    results: list
    narrow_positions: Sequence[int] = ()
    survivors: Sequence[int] | None = None
    """By default the whole bound set, which is the reporters without the outliers."""
    reporters: Sequence[int] | None = None
    has_slow_downloads: bool = False
    missed_floor_count: int = 0
    policy_changes: dict = field(default_factory=dict)
    seed: int = 0
    previous: Model | None = None
    """The version before the base, for server momentum."""
    slice_limits: dict | None = None
    """By position. Unless this is None, the narrow uploads have bit planes."""

    def __post_init__(self):
        size = len(self.results)
        self.base = create_model(self.base_arrays)
        self._tensor_indexes = {item.name: index for index, item in enumerate(self.base.tensors)}
        self.updates = [TrainedUpdate(self.base, result) for result in self.results]
        self.membership = get_membership(size, max(3, -(-2 * size // 3)))
        self.policy = replace(self.membership.policy, **self.policy_changes)
        self.reporters = list(self.reporters or range(size))
        self.size_sum = self._sum_reports(create_size_report, self.reporters)
        self.sizes = summarize_sizes(self.size_sum, len(self.reporters), self.policy)
        self.outlier_errors = {}
        for position in self.reporters:
            try:
                update = self.updates[position]
                validate_sizes(self.base.tensors, update, self.sizes.limits, self.policy)
            except OutlierError as error:
                self.outlier_errors[position] = error
        self.bound_set = [item for item in self.reporters if item not in self.outlier_errors]
        self.survivors = [
            item for item in self.survivors or self.bound_set if item not in self.outlier_errors
        ]

    def _sum_reports(self, create_report, positions):
        with seed_urandom(self.seed):
            size = len(self.results)
            reports = (create_report(self.base, self.updates[item], size) for item in positions)
            return sum(reports) % FIELD_PRIME

    @functools.cached_property
    def bounds(self):
        total = self._sum_reports(create_bound_report, self.bound_set)
        return decode_bounds(total, self.base, len(self.results))

    def compute_magnitudes(self):
        """Return each tensor's M: the survivors' weighted mean of the largest change."""
        updates = [self.updates[position] for position in self.survivors]
        counts = np.array([update.sample_count for update in updates], np.float64)
        return counts / counts.sum() @ np.array([update.magnitudes for update in updates])

    def create_format(self, **encoding_changes):
        encoding = plan_encoding(
            self.base,
            self.sizes,
            self.bounds,
            self.policy,
            site_count=len(self.bound_set),
            narrow_positions=[item for item in self.narrow_positions if item in self.bound_set],
            metric_names=("loss",),
            missed_floor_count=self.missed_floor_count,
            has_planes=self.slice_limits is not None,
        )
        encoded = encode(replace(encoding, **encoding_changes))
        return UploadFormat(self.membership.create_context(), encoded, self.base)

    def create_upload(self, upload_format, position):
        seeds, update = MaskSeeds(added=get_mask_seed(position)), self.updates[position]
        return MaskedUpload(
            upload_format,
            position,
            self.base,
            update,
            seeds=seeds,
            create_ending=functools.partial(create_ending, upload_format, update, seeds),
            private_seed=get_mask_seed(position)[::-1],
        )

    def sum_uploads(self, upload_format):
        total = PartialSum(upload_format)
        with seed_urandom(self.seed + 1):
            for position in self.survivors:
                upload = self.create_upload(upload_format, position)
                if position in (self.slice_limits or {}):
                    upload.limit_slices(self.slice_limits[position])
                assert total.add_upload(position, io.BytesIO(read_upload(upload)).read) is not None
        restored = PartialSum(upload_format)
        restored.add_partial_sums([total.pack()])
        return restored

    def remove_masks(self, upload_format, total, positions):
        seeds = MaskSeeds(subtracted=b"".join(map(get_mask_seed, positions)))
        add_masks(total.words, 0, seeds.added, seeds.subtracted)
        return upload_format.trailer.apply_masks(total.trailer, seeds)

    def compute_totals(self, upload_format):
        trailer = self.remove_masks(upload_format, self.sum_uploads(upload_format), self.survivors)
        return upload_format.trailer.decode_totals(upload_format.trailer.to_bytes(trailer))

    def aggregate(self, upload_format=None, *, corrupt_sum=None, unmasked_positions=None):
        upload_format = upload_format or self.create_format()
        total = self.sum_uploads(upload_format)
        if corrupt_sum is not None:
            corrupt_sum(upload_format, total)
        trailer = self.remove_masks(upload_format, total, unmasked_positions or self.survivors)
        return decode_version(
            upload_format,
            total.words,
            trailer,
            self.base,
            self.policy,
            self_seeds=b"".join(map(get_mask_seed, self.survivors)),
            survivor_positions=self.survivors,
            has_slow_downloads=self.has_slow_downloads,
            previous=self.previous,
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

    def assert_accurate(self, version, tolerance):
        """Check the floor, the nonnegative tensors, `error_bound` and the delta."""
        assert isinstance(version, DecodedVersion), version
        assert bytes(apply_delta(self.base, version.delta).data) == bytes(version.model.data)
        self.assert_invariants(version)
        magnitudes = self.compute_magnitudes()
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
            if all(np.all(self.results[item].model[tensor.name] >= 0) for item in self.bound_set):
                values = version.model.get_values(index).astype(np.float64)
                subnormal = float(ml_dtypes.finfo(tensor.dtype).smallest_subnormal)
                max_errors = 0.01 * np.maximum(values, 1e-12 * magnitudes[index]) + subnormal
                assert np.all(errors <= max_errors), tensor.name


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
