"""The sampler, the private sum, and what a site refuses under a private policy."""

import math
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy import stats

from secagg.errors import ProtocolError
from secagg.protocol.messages import LimitsRequest
from secagg.protocol.privacy.gaussian import DiscreteGaussian
from secagg.protocol.privacy.quantization import PrivateQuantizer
from secagg.protocol.privacy.scale import PrivateScale
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.state import Phase
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.vector import decoding
from secagg.protocol.vector.delta import apply_delta
from secagg.protocol.vector.encoding import WORD_BITS
from secagg.protocol.vector.outliers import NO_LIMITS
from secagg.protocol.vector.signs import ALL_SIGNS
from secagg.protocol.vector.update import UpdateChangedError
from secagg.protocol.wire import unpack_indexes
from secagg.site.training import TrainResult
from tests.protocol.membership_fixtures import get_membership
from tests.protocol.memory_run import MemoryCoordinator, unmask_sum
from tests.protocol.private_aggregation import PrivateAggregation, compute_clipped_mean

SEED = bytes(range(16))


def measure_fit(samples, deviation):
    """Return the p-value of a chi-squared test over every integer within four deviations."""
    limit = int(4 * deviation)
    values = np.arange(-20 * limit, 20 * limit + 1)
    probabilities = np.exp(-(values**2) / (2 * deviation**2))
    expected = np.bincount(np.clip(values, -limit, limit) + limit, probabilities)
    observed = np.bincount(np.clip(samples, -limit, limit) + limit, minlength=len(expected))
    return stats.chisquare(observed, expected * len(samples) / expected.sum()).pvalue


@pytest.mark.parametrize("deviation", [8.0, 15.99, 37.3, 1000.5])
def test_each_integer_has_its_probability(deviation):
    samples = DiscreteGaussian(deviation).draw_samples(SEED, 4_000_000)

    assert measure_fit(samples, deviation) > 1e-3
    assert measure_fit(samples, deviation * 1.03) < 1e-6


@pytest.mark.parametrize("deviation", [179_000.3, 2.0**27])
def test_wide_noise_is_normal_and_independent_down_to_its_lowest_bits(deviation):
    samples = DiscreteGaussian(deviation).draw_samples(SEED, 1_000_000)

    assert stats.kstest(samples / deviation, "norm").pvalue > 1e-3
    assert stats.chisquare(np.bincount(samples % 4096)).pvalue > 1e-3
    assert abs(np.corrcoef(samples[1:], samples[:-1])[0, 1]) < 0.004


@given(
    st.sampled_from([(3, 3), (4, 3), (30, 20), (600, 400)]),
    st.floats(0.1, 100),
    st.integers(1, 10**9),
)
def test_honest_survivors_add_the_signed_noise_and_no_word_overflows(sizes, multiplier, count):
    policy = replace(get_membership(*sizes).policy, dp_clip_norm=2, dp_noise_multiplier=multiplier)

    scale = PrivateScale.from_policy(policy, count)

    honest_count = policy.min_survivors - policy.max_colluding_sites
    deviation = scale.deviation * math.sqrt(honest_count)
    assert deviation == pytest.approx(multiplier * scale.sensitivity, rel=1e-12)
    assert 0 < 2 / scale.step + math.sqrt(count) / 2 < scale.sensitivity
    worst_sum = sizes[0] * (scale.sensitivity + 2 ** (scale.dropped_bits - 1))
    assert worst_sum + 10 * scale.deviation * math.sqrt(sizes[0]) <= 2**31


def test_main_job_uploads_16_bits_a_value():
    policy = replace(get_membership(600, 400).policy, dp_clip_norm=1, dp_noise_multiplier=1)

    assert WORD_BITS - PrivateScale.from_policy(policy, 20_000_000).dropped_bits == 16


def create_results(base, norms, seed=0):
    generator, results = np.random.default_rng(seed), []
    for index, norm in enumerate(norms):
        update = generator.normal(size=base["w"].shape)
        trained = base["w"] + update * (norm / np.linalg.norm(update))
        results.append(TrainResult(base | {"w": trained.astype(base["w"].dtype)}, 100 * 4**index))
    return results


@pytest.mark.parametrize("weight_cap", [None, 1000])
@pytest.mark.parametrize("survivors", [None, [0, 2, 3, 5]])
def test_version_is_the_clipped_mean_with_the_promised_variance(survivors, weight_cap):
    base = {"w": np.zeros(300_000), "steps": np.array([7])}
    results = create_results(base, [0.5, 1, 2, 3, 50, 1e200])
    results[0].model["steps"] = np.array([10**9])
    aggregation = PrivateAggregation(base, results, 2.0, 0.1, weight_cap, survivors)

    version = aggregation.aggregate()

    policy, arrays = aggregation.policy, version.model.get_arrays()
    counted = [results[position] for position in aggregation.survivors]
    errors = arrays["w"] - compute_clipped_mean(base["w"], counted, 2.0, weight_cap)
    honest_count = policy.min_survivors - policy.max_colluding_sites
    promised = 0.1 * 2.0 / math.sqrt(honest_count * len(counted))
    assert 0.995 < errors.std() / promised < 1.02
    assert np.abs(errors).max() < version.error_bounds.overall
    assert arrays["steps"] == 7
    assert (version.metrics, version.changed_site_count) == ({}, None)
    assert bytes(apply_delta(aggregation.base, version.delta).data) == bytes(version.model.data)


@settings(max_examples=30, deadline=None)
@given(
    st.sampled_from([np.float16, ml_dtypes.bfloat16, np.float32, np.float64]),
    st.lists(st.floats(-1000, 1000), min_size=1, max_size=5),
    st.floats(0.1, 100),
)
def test_equal_concentrated_updates_are_clipped_and_never_wrap(dtype, values, multiplier):
    base = {"w": np.zeros(len(values), dtype)}
    results = [TrainResult({"w": np.array(values, dtype)}, 1)] * 30

    version = PrivateAggregation(base, results, 1.0, multiplier).aggregate()

    errors = version.model.get_values(0) - compute_clipped_mean(base["w"], results, 1.0)
    assert np.abs(errors).max() <= version.error_bounds.overall


def create_quantizer(aggregation, position, private_seed=SEED):
    upload_format = aggregation.create_format()
    arguments = (aggregation.base, aggregation.updates[position], MaskSeeds(), private_seed)
    return PrivateQuantizer(upload_format, upload_format.private_scale, *arguments)


def test_neighboring_inputs_differ_by_at_most_the_sensitivity():
    base = {"w": np.zeros(50_000)}
    aggregation = PrivateAggregation(base, create_results(base, [0, 1, 1e9]), 1.0, 1.0)
    [segment] = aggregation.base.segments

    zero, *others = (
        create_quantizer(aggregation, position)._create_noisy_integers(segment)
        for position in range(3)
    )

    sensitivity = aggregation.create_format().private_scale.sensitivity
    for integers in others:
        squared_norm = sum(value**2 for value in (integers - zero).tolist())
        assert (0.999 * sensitivity) ** 2 < squared_norm <= sensitivity**2


def test_update_that_grows_after_its_norm_was_measured_is_not_sent():
    base = {"w": np.zeros(100)}
    results = create_results(base, [1, 1, 1])
    quantizer = create_quantizer(PrivateAggregation(base, results, 1.0, 1.0), 0)

    results[0].model["w"] *= 1.01

    with pytest.raises(UpdateChangedError):
        quantizer.mask_block(0)


def test_no_two_tensors_or_attempts_share_noise():
    base = {"a": np.zeros(5000), "b": np.zeros(5000)}
    aggregation = PrivateAggregation(base, [TrainResult(base, 1)] * 3, 1.0, 1.0)

    first, second = (
        create_quantizer(aggregation, 0, seed).mask_block(0)[0].view(np.int32).reshape(2, -1)
        for seed in (SEED, SEED[::-1])
    )

    correlations = np.corrcoef([*first, *second]) - np.eye(4)
    assert np.abs(correlations).max() < 0.06


@pytest.mark.parametrize(
    "changes",
    [{"steps": (1e-12,)}, {"dropped_bits": 0}, {"metric_names": ("loss",)}, {"widths": b"\x14"}],
)
def test_any_other_plan_is_refused(changes):
    base = {"w": np.zeros(3)}
    aggregation = PrivateAggregation(base, [TrainResult(base, 1)] * 3, 1.0, 1.0)

    with pytest.raises(ProtocolError, match="signed privacy settings"):
        aggregation.create_format(**changes)


def create_coordinator():
    changes = {"dp_clip_norm": 1.0, "dp_noise_multiplier": 2.0}
    return MemoryCoordinator(get_membership(6, 4, **changes))


def test_uploads_follow_the_reports_and_are_recorded():
    coordinator = create_coordinator()
    coordinator.advance_to_phase(Phase.REPORT)
    bundles = {key: item.bundle for key, item in coordinator.collect_answers(range(5)).items()}

    proposal = transitions.close_reports(coordinator.state, coordinator.run, bundles, {}, {}, 0.0)

    assert proposal.state.attempt.run.phase is Phase.UPLOAD
    record = proposal.spending
    assert (record.rho, unpack_indexes(record.sites)) == (1 / 8, [0, 1, 2, 3, 4])


def test_coordinator_learns_no_size_from_limits_or_from_a_trailer():
    coordinator = create_coordinator()
    coordinator.advance_to_phase(Phase.UPLOAD)
    run = coordinator.run

    with pytest.raises(ProtocolError, match="requires privacy"):
        coordinator.participants[0].answer_limits(LimitsRequest(run.state.digest, NO_LIMITS))
    coordinator.advance_to_phase(Phase.REVEAL)
    reveals = {key: item.shares for key, item in coordinator.collect_member_answers().items()}
    with mock.patch.object(decoding, "_exceeds_plan", wraps=decoding._exceeds_plan) as spy:
        unmask_sum(coordinator.view, reveals)

    totals = spy.call_args.args[1]
    assert (totals.sample_count, totals.magnitudes, totals.signs) == (6, (0.0,), (ALL_SIGNS,))
    assert (totals.changed_site_count, totals.masked_metrics) == (0, 0)


def test_coordinator_cannot_open_a_sum_with_less_noise():
    coordinator = create_coordinator()
    coordinator.advance_to_phase(Phase.UPLOAD)
    coordinator.close_upload(range(3))

    with pytest.raises(ProtocolError, match="min_survivors=4"):
        coordinator.collect_member_answers()
