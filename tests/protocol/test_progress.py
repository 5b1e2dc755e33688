"""With honest, live sites, a version follows within three attempts."""

import functools

import numpy as np
import pytest

from secagg.protocol.settings import Settings
from secagg.protocol.vector.decoding import DecodedVersion
from secagg.protocol.vector.outliers import TypicalSizes
from secagg.protocol.vector.planning import plan_encoding
from secagg.protocol.vector.precision import Scales
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.attempts import Federation
from tests.protocol.membership_fixtures import create_model, seed_urandom


class RandomWorkload:
    """A trunk, a late encoder, heads that few sites train, a decaying buffer and counters."""

    def __init__(self, generator, site_count):
        self._generator = generator
        self._counts = 2000 * generator.choice([1, 10, 500]) ** generator.random(site_count)
        self._rates = generator.lognormal(0, generator.choice([0.1, 1]), site_count)
        head_count, head_size = generator.choice([0, 8, 40]), generator.choice([8, 1100])
        self._owns_head = generator.random((site_count, head_count)) < generator.uniform(0.03, 0.4)
        self._decay = np.float32(1 - generator.choice([0, 1e-6, 1e-4]))
        self._unfreezing_version = generator.integers(1, 8)
        jumps = generator.choice([1, 1, 1, 0.3, 0.01, 1e-4, 12, 100, 2000, 1e5], 8)
        self._learning_rates = np.clip(1e-4 * np.cumprod(jumps), 1e-7, 1e-2)
        head_scale = generator.choice([0, 0.02])
        shapes = {"trunk": (0.02, 2000), "encoder": (0.02, 2000)}
        shapes |= {f"head.{index}": (head_scale, head_size) for index in range(head_count)}
        self.model = {name: np.float32(generator.normal(0, *item)) for name, item in shapes.items()}
        self.model |= {"variance": np.full(4, 1e-280), "counts": np.zeros(1100, np.int64)}

    def train(self, version, model, site_index):
        names, sample_count = ["trunk"], int(self._counts[site_index])
        names += ["encoder"] * bool(version >= self._unfreezing_version)
        for index, is_owner in enumerate(self._owns_head[site_index]):
            model[f"head.{index}"] *= self._decay
            names += [f"head.{index}"] * bool(is_owner)
        rate = self._learning_rates[version] * self._rates[site_index]
        for name in names:
            model[name] += self._generator.normal(0, rate, model[name].shape)
        model["variance"] *= 0.9**50
        model["counts"][:500] += self._generator.integers(0, [sample_count, 1, 4][version % 3], 500)
        return TrainResult(model, sample_count)


def run_random_federation(seed):
    """Return the abort reasons of each version."""
    generator = np.random.default_rng(seed)
    sample_size = int(generator.choice([3, 4, 6, 10, 12, 24]))
    site_count = sample_size * int(generator.choice([1, 2, 4]))
    workload = RandomWorkload(generator, site_count)
    is_slow = generator.random(site_count) < generator.choice([0, 0, 0.1, 1])
    federation = Federation(
        workload.model,
        site_count,
        sample_size,
        dropout_fraction=generator.choice([0, 0.15]),
        slow_sites=frozenset(np.flatnonzero(is_slow).tolist()),
        generator=generator,
    )
    with seed_urandom(seed):
        for version in range(8):
            federation.publish_version(functools.partial(workload.train, version))
            yield federation.abort_reasons


@pytest.mark.parametrize("seed", range(24))
def test_version_follows_within_three_attempts(seed):
    assert max(map(len, run_random_federation(seed))) <= 2


@pytest.mark.xfail(
    strict=True, reason="HANG-46: after dropouts, the third attempt has a new sample"
)
def test_version_follows_within_three_attempts_if_samples_differ_1e10_fold():
    assert max(map(len, run_random_federation(41))) <= 2


def test_retry_publishes_if_only_narrow_sites_survive_again():
    results = [TrainResult({"weight": np.ones(2000)}, 1000)] * 600
    aggregation = Aggregation(
        {"weight": np.zeros(2000)}, results, survivors=range(80), narrow_positions=range(80)
    )

    failure = aggregation.aggregate()

    assert "too small" in failure.message
    assert isinstance(aggregation.aggregate(failure.scales), DecodedVersion)


@pytest.mark.parametrize(
    ("abort_count", "follows_scale_abort", "expected_bitmap"),
    [(0, False, b"\x01"), (1, True, b"\x01"), (2, True, b"\x03"), (2, False, b"\x01")],
)
def test_large_tensors_are_wide_only_directly_after_the_second_scale_abort(
    abort_count, follows_scale_abort, expected_bitmap
):
    base = create_model({"bias": np.zeros(10), "weight": np.zeros(2000)})
    scales = Scales(
        site_count=3,
        sample_count=3.0,
        magnitudes=(1.0, 1.0),
        is_published=False,
        abort_count=abort_count,
    )

    encoding = plan_encoding(
        base,
        scales,
        Settings(),
        sample_size=3,
        participant_count=3,
        narrow_positions=[],
        follows_scale_abort=follows_scale_abort,
        typical_sizes=TypicalSizes(),
    )

    assert encoding.wide == expected_bitmap


def test_tensor_may_fall_by_any_factor_after_another_one_caused_an_abort():
    base = {"encoder": np.zeros(2000), "head": np.zeros(2000)}

    def create_round(*changes):
        trained = {name: base[name] + change for name, change in zip(base, changes, strict=True)}
        return Aggregation(base, [TrainResult(trained, 1000)] * 4, narrow_positions=[])

    failure = create_round(1e5, 1).aggregate(create_round(1, 1).compute_scales())
    retry = create_round(1e5, 1e-6)

    retry.assert_accurate(retry.aggregate(failure.scales), 1e-5, previous_magnitudes=1.0)


def test_one_round_with_a_high_total_count_does_not_abort_the_next():
    scales = None
    for sample_count in (70_000, 240_000, 35_000):
        results = [TrainResult({"weight": np.ones(2000)}, sample_count)] * 12
        version = Aggregation({"weight": np.zeros(2000)}, results).aggregate(scales)

        assert isinstance(version, DecodedVersion)
        scales = version.scales
