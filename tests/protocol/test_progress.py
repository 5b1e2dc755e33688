"""Only dropouts after the plan cost an attempt, and a version follows within three."""

import functools

import numpy as np
import pytest

from secagg.protocol.operations import AbortReason
from secagg.site.training import TrainResult
from tests.protocol.aggregation import Aggregation
from tests.protocol.attempts import Federation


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
    for version in range(8):
        max_attempt_count = 3 if federation.dropout_fraction else 1
        federation.publish_version(functools.partial(workload.train, version), max_attempt_count)
        yield federation.abort_reasons


@pytest.mark.parametrize("seed", range(24))
def test_version_follows_within_three_attempts(seed):
    assert max(map(len, run_random_federation(seed))) <= 2


def test_version_follows_within_three_attempts_if_samples_differ_1e10_fold():
    assert max(map(len, run_random_federation(41))) <= 2


def create_uniform_federation(site_count, **options):
    model = {"weight": np.zeros(40_000, np.float32)}
    slow_sites = frozenset(range(0, site_count, 10))
    return Federation(model, site_count, slow_sites=slow_sites, **options)


def add_noise(scales, sample_counts, model, site_index):
    changes = np.random.default_rng(site_index).uniform(-1, 1, 40_000) * scales[site_index]
    return TrainResult({"weight": model["weight"] + changes}, sample_counts[site_index])


@pytest.mark.parametrize("site_count", [3, 4, 12, 60])
def test_cold_start_and_any_jump_or_fall_cost_no_attempt(site_count):
    federation = create_uniform_federation(site_count)
    for scale, count in ((1e-3, 2000), (1, 2000), (1e-3, 2000), (1, 2 * 10**6), (1e9, 2), (0, 1)):
        train = functools.partial(add_noise, [scale] * site_count, [count] * site_count)

        federation.publish_version(train)

        assert (federation.abort_reasons, federation.outliers) == ([], [])


@pytest.mark.parametrize("sample_size", [4, 12, 60])
def test_pareto_counts_with_dropouts_cost_no_attempt(sample_size):
    site_count = 4 * sample_size
    counts = np.minimum(2000 * (1 + np.random.default_rng(0).pareto(1.1, site_count)), 12e6)
    federation = create_uniform_federation(
        site_count, sample_size=sample_size, dropout_fraction=0.15
    )
    for _ in range(8):
        federation.publish_version(functools.partial(add_noise, [1] * site_count, counts.round()))

        assert (federation.abort_reasons, federation.outliers) == ([], [])


@pytest.mark.parametrize("site_count", [6, 12, 60])
@pytest.mark.parametrize("factor", [1.1e4, 1e8, 1e30])
def test_third_of_the_sample_diverges_at_no_cost(site_count, factor):
    federation, buggy_count = create_uniform_federation(site_count), site_count // 3
    scales = [factor] * buggy_count + [1] * (site_count - buggy_count)

    federation.publish_version(functools.partial(add_noise, scales, [2000] * site_count))

    assert (federation.abort_reasons, federation.outliers) == ([], list(range(buggy_count)))


def create_constant_round(changes, sample_counts, **options):
    signs = np.resize([1.0, -1.0], 40_000)
    results = [
        TrainResult({"weight": change * signs}, count)
        for change, count in zip(changes, sample_counts, strict=True)
    ]
    return Aggregation({"weight": np.zeros(40_000)}, results, **options)


@pytest.mark.parametrize("narrow_positions", [(), (0, 1)])
@pytest.mark.parametrize(
    ("change", "count"), [(1, 12 * 10**6), (50, 2000)], ids=["sample_count", "norm"]
)
def test_largest_site_of_a_small_sample_may_vanish_after_the_plan(narrow_positions, change, count):
    aggregation = create_constant_round(
        [1] * 9 + [change],
        [2000] * 9 + [count],
        survivors=range(9),
        narrow_positions=narrow_positions,
    )

    aggregation.assert_accurate(aggregation.aggregate(), 1e-4 if narrow_positions else 1e-5)


def test_retry_publishes_if_only_narrow_sites_survive_again():
    options = {"survivors": range(80), "narrow_positions": range(80)}
    first = create_constant_round([1] * 600, [1000] * 600, **options)
    retry = create_constant_round([1] * 600, [1000] * 600, missed_floor_count=1, **options)

    assert first.aggregate().reason is AbortReason.MISSED_FLOOR
    retry.assert_accurate(retry.aggregate(), 1e-4)


@pytest.mark.parametrize("missed_floor_count", [0, 1])
def test_floor_is_relative_to_the_survivors_in_a_retry_too(missed_floor_count):
    """The only trainer of a head vanishes. The other sites decay it by a billionth as much."""
    base = {"head": np.zeros(20_000), "trunk": np.zeros(20_000)}
    results = [
        TrainResult({"head": base["head"] - change, "trunk": base["trunk"] - 1}, 1000)
        for change in [1e-9] * 9 + [1]
    ]
    first = Aggregation(base, results, survivors=range(9), missed_floor_count=missed_floor_count)
    retry = Aggregation(base, results, reporters=range(9), missed_floor_count=1)

    failure = first.aggregate()

    assert failure.reason is AbortReason.MISSED_FLOOR
    assert "['head'] would miss the accuracy floor" in failure.message
    retry.assert_accurate(retry.aggregate(), 1e-5)


def test_retry_plans_eight_more_bits_for_each_missed_floor():
    widths = [
        create_constant_round([1] * 9, [1000] * 9, missed_floor_count=count)
        .create_format()
        .encoding.widths[0]
        for count in (0, 1, 2, 1000)
    ]

    assert widths[1] >= min(widths[0] + 8, 32)
    assert widths[2:] == [widths[0] + 16, 62]
