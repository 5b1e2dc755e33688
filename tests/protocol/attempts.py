"""Consecutive attempts through the production reports, limits, planner, encoder and decoder."""

from dataclasses import dataclass, field

import numpy as np

from secagg.protocol.operations import AbortReason
from secagg.protocol.vector.decoding import DecodingFailure
from tests.protocol.aggregation import Aggregation


@dataclass
class Federation:
    """Each attempt has a new sample and new dropouts, which vanish after the plan.

    Sites train once for each base. Any survivor count suffices to change the model.
    """

    model: dict
    site_count: int
    sample_size: int | None = None
    dropout_fraction: float = 0.0
    slow_sites: frozenset = frozenset()
    policy_changes: dict = field(default_factory=dict)
    generator: np.random.Generator = field(default_factory=lambda: np.random.default_rng(0))
    abort_reasons: list = field(default_factory=list)
    outliers: list = field(default_factory=list)
    version: object = None
    """These three describe the last version."""

    def publish_version(self, train, max_attempt_count=1):
        """`train(model, site_index)` returns a `TrainResult`. The version's accuracy is checked."""
        results = [
            train({name: values.copy() for name, values in self.model.items()}, index)
            for index in range(self.site_count)
        ]
        self.abort_reasons = []
        while reason := self._run_attempt(results):
            self.abort_reasons.append(reason)
            assert len(self.abort_reasons) < max_attempt_count, self.abort_reasons

    def _run_attempt(self, results):
        size = self.sample_size or self.site_count
        sample = self.generator.permutation(self.site_count)[:size].tolist()
        narrow_positions = [item for item in range(size) if sample[item] in self.slow_sites]
        run = Aggregation(
            self.model,
            [results[index] for index in sample],
            narrow_positions=narrow_positions,
            has_slow_downloads=bool(narrow_positions),
            missed_floor_count=self.abort_reasons.count(AbortReason.MISSED_FLOOR),
            policy_changes={"min_changed_sites": 1} | self.policy_changes,
            seed=int(self.generator.integers(2**32)),
        )
        self.outliers = sorted(sample[position] for position in run.outlier_errors)
        assert run.sizes.may_have_outliers or not self.outliers or self.policy_changes
        if len(run.bound_set) < run.policy.min_survivors:
            return AbortReason.TOO_FEW_SURVIVORS
        live_count = len(run.bound_set) - self.generator.binomial(size, self.dropout_fraction)
        run.survivors = run.bound_set[: max(run.policy.min_survivors, live_count)]
        outcome = run.aggregate()
        if isinstance(outcome, DecodingFailure):
            assert outcome.reason is AbortReason.MISSED_FLOOR
            return outcome.reason
        run.assert_accurate(outcome, 1e-4 if narrow_positions else 1e-5)
        self.version, self.model = outcome, outcome.model.copy_arrays()
        return None
