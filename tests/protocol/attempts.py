"""Consecutive attempts through the production limits, planner, encoder and decoder."""

import math
from dataclasses import dataclass, field
from types import SimpleNamespace

import numpy as np

from secagg.protocol.operations import AbortReason
from secagg.protocol.vector.decoding import DecodingFailure
from secagg.protocol.vector.outliers import (
    OutlierError,
    TypicalSizes,
    derive_typical_sizes,
    find_possible_outlier,
    validate_sizes,
)
from secagg.protocol.vector.precision import (
    MAX_SINGLE_WORD_ATTEMPTS,
    Scales,
    derive_calibrated_scales,
)
from tests.protocol.aggregation import Aggregation

POLICY = SimpleNamespace(max_sample_count=None, max_update_norm=None)


@dataclass
class Federation:
    """Each attempt has new dropouts, and a sample as in `scheduling`. Sites train once a base."""

    model: dict
    site_count: int
    sample_size: int | None = None
    dropout_fraction: float = 0.0
    slow_sites: frozenset = frozenset()
    generator: np.random.Generator = field(default_factory=lambda: np.random.default_rng(0))
    scales: Scales | None = None
    typical_sizes: TypicalSizes = field(default_factory=TypicalSizes)
    abort_reasons: list = field(default_factory=list)
    outliers: list = field(default_factory=list)
    """These two describe the last version."""
    complete_sample: list | None = None
    """The last attempt's sample, if no site dropped out of it."""

    def publish_version(self, train, max_attempt_count=3):
        """`train(model, site_index)` returns a `TrainResult`. The version's accuracy is checked."""
        results = [
            train({name: values.copy() for name, values in self.model.items()}, index)
            for index in range(self.site_count)
        ]
        previous_magnitudes = self.scales.magnitudes if self.scales else 0.0
        self.abort_reasons = []
        while reason := self._run_attempt(results, previous_magnitudes):
            self.abort_reasons.append(reason)
            assert len(self.abort_reasons) < max_attempt_count, self.abort_reasons

    def _run_attempt(self, results, previous_magnitudes):
        size = self.sample_size or self.site_count
        sample = self.generator.permutation(self.site_count)[:size].tolist()
        if (
            self.abort_reasons[-1:] == [AbortReason.UPDATE_SCALE_CHANGED]
            and self.scales
            and self.scales.abort_count >= MAX_SINGLE_WORD_ATTEMPTS
        ):
            sample = self.complete_sample or sample
        min_survivors = max(3, math.ceil(2 * size / 3))
        live = range(
            max(min_survivors, size - self.generator.binomial(size, self.dropout_fraction))
        )
        self.complete_sample = sample if len(live) == size else None
        narrow_positions = [item for item in range(size) if sample[item] in self.slow_sites]
        run = Aggregation(
            self.model,
            [results[index] for index in sample],
            survivors=live,
            narrow_positions=narrow_positions,
            has_slow_downloads=bool(narrow_positions),
        )
        if self.scales is None:
            totals = run.compute_totals(run.create_calibration_format())
            self.scales = derive_calibrated_scales(
                totals, len(live), follows_scale_abort=bool(self.abort_reasons)
            )
            self.outliers = []
            self._adopt_sizes(run, sample, totals)
        run.typical_sizes = self.typical_sizes
        run.limits = [self.typical_sizes.get_limits(index) for index in sample]
        run.survivors = [position for position in live if is_within_limits(run, position)]
        self.outliers = sorted(sample[item] for item in live if item not in run.survivors)
        if len(run.survivors) < min_survivors:
            self.scales, self.typical_sizes = None, TypicalSizes()
            return AbortReason.UPDATE_SCALE_CHANGED
        totals, sizes = run.compute_totals(run.create_format(self.scales)), self.typical_sizes
        self._adopt_sizes(run, sample, totals)
        if find_possible_outlier(totals.sizes, sizes.limits, run.base, sizes.trimmed_limits):
            return AbortReason.POSSIBLE_OUTLIER
        outcome = run.aggregate(self.scales)
        self.scales = outcome.scales
        if isinstance(outcome, DecodingFailure):
            assert outcome.reason is AbortReason.UPDATE_SCALE_CHANGED
            return outcome.reason
        run.assert_accurate(outcome, 1e-4 if narrow_positions else 1e-5, 1.0, previous_magnitudes)
        self.model = outcome.model.copy_arrays()
        self.typical_sizes = self.typical_sizes.clear_site_limits()
        return None

    def _adopt_sizes(self, run, sample, totals):
        self.typical_sizes = derive_typical_sizes(
            self.typical_sizes,
            totals.sizes,
            run.base,
            survivor_indexes=[sample[position] for position in run.survivors],
            outlier_indexes=self.outliers,
        )


def is_within_limits(run, position):
    try:
        validate_sizes(run.base.tensors, run.updates[position], run.limits[position], POLICY)
    except OutlierError:
        return False
    return True
