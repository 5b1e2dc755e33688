"""The update sources and the oracle."""

import functools

import numpy as np
import pytest
from safetensors.numpy import save

from secagg.protocol.vector.model import Model
from secagg.simulation.records.oracle import (
    PlaintextUpdate,
    TensorComparison,
    compare_with_average,
    measure_accuracy,
    summarize_accuracy,
)
from secagg.simulation.workload.scenario import parse_scenario
from secagg.simulation.workload.update_sources import create_update_source
from secagg.site.training import TrainedUpdate, TrainResult

SAMPLE_COUNTS = [1_000, 3_000, 6_000]
SOURCES = ["synthetic", "forecaster"]


def create_source(name, directory):
    scenario = parse_scenario(
        "versions = 2\nfederation = {sites = 3}\n"
        f'model = {{parameters = 200_000, source = "{name}", scale_by_version = [1, 30]}}'
    )
    source = create_update_source(scenario, directory)
    return source, Model(save(source.create_initial_model()))


def read_update(model, update, start=0):
    values = np.full(model.parameter_count, np.nan)
    for segment in model.iterate_segments(start, model.parameter_count):
        update.read_segment(
            segment, values[segment.vector_offset :][: segment.stop - segment.start]
        )
    return values[start:]


def measure_files(name, directory, summed_sites, shard_count=1):
    """Publish the average of `summed_sites`, and compare it with that of all three sites."""
    source, model = create_source(name, directory)
    updates = [source.create_update(model, 0, *item) for item in enumerate(SAMPLE_COUNTS)]
    average = np.average(
        [read_update(model, updates[site]) for site in summed_sites],
        weights=[SAMPLE_COUNTS[site] for site in summed_sites],
        axis=0,
    )
    published = model.allocate_successor()
    for index, tensor in enumerate(model.tensors):
        change = average[tensor.vector_offset :][: tensor.size]
        published.get_values(index)[:] = model.get_values(index) + change
    paths = (directory / "base", directory / "published")
    paths[0].write_bytes(model.data)
    paths[1].write_bytes(published.data)
    shards = [
        compare_with_average(*paths, updates, index, shard_count) for index in range(shard_count)
    ]
    comparisons = [functools.reduce(TensorComparison.merge, x) for x in zip(*shards, strict=True)]
    magnitudes = [item.get_mean_magnitude(np.array(SAMPLE_COUNTS)) for item in comparisons]
    declared = np.average([update.magnitudes for update in updates], 0, SAMPLE_COUNTS)
    assert magnitudes == pytest.approx(declared, rel=1e-12)
    return summarize_accuracy(1, comparisons, magnitudes)


@pytest.mark.parametrize("name", SOURCES)
def test_oracle_accepts_the_rounded_average(name, tmp_path):
    accuracy = measure_files(name, tmp_path, [0, 1, 2], shard_count=3)

    assert 0 < accuracy.max_abs_error < 1e-6
    assert accuracy.max_relative_error == 0


@pytest.mark.parametrize("name", SOURCES)
@pytest.mark.parametrize("summed_sites", [[0, 0, 1, 2], [1, 2]], ids=["double_count", "omission"])
def test_oracle_detects_a_wrong_average(name, summed_sites, tmp_path):
    accuracy = measure_files(name, tmp_path, summed_sites)

    assert accuracy.max_relative_error > 1e-2
    assert accuracy.max_abs_error > 1e-4


@pytest.mark.parametrize("name", SOURCES)
def test_update_does_not_depend_on_segment_boundaries(name, tmp_path):
    source, model = create_source(name, tmp_path)
    update = source.create_update(model, 0, 1, 3_000)

    assert np.array_equal(read_update(model, update)[70_001:], read_update(model, update, 70_001))


def test_synthetic_updates_have_a_common_component_and_follow_scale_by_version(tmp_path):
    source, model = create_source("synthetic", tmp_path)
    tensor = max(model.tensors, key=lambda tensor: tensor.size)
    first, other_site, next_version = (
        read_update(model, source.create_update(model, version, site, 1))[tensor.vector_offset :][
            : tensor.size
        ]
        for version, site in [(0, 0), (0, 1), (1, 0)]
    )

    assert np.corrcoef(first, other_site)[0, 1] == pytest.approx(0.5, abs=0.03)
    assert np.corrcoef(first, next_version)[0, 1] == pytest.approx(0, abs=0.03)
    assert next_version.std() / first.std() == pytest.approx(30, rel=0.03)


@pytest.mark.parametrize("name", SOURCES)
def test_norms_match_the_values(name, tmp_path):
    source, model = create_source(name, tmp_path)
    update = source.create_update(model, 0, 1, SAMPLE_COUNTS[1])
    values = read_update(model, update)

    expected = [np.linalg.norm(values[item.vector_offset :][: item.size]) for item in model.tensors]
    assert update.norms == pytest.approx(expected, rel=1e-12)


def test_oracle_allows_each_value_only_its_own_unit_in_last_place(tmp_path):
    base = {"transitions": np.float32([-1e12, 0])}
    (tmp_path / "model").write_bytes(data := save(base))
    result = TrainResult({"transitions": np.float32([-1e12, 0.004])}, 1)

    [comparison] = compare_with_average(
        tmp_path / "model", tmp_path / "model", [TrainedUpdate(Model(data), result)]
    )

    assert comparison.excess_error == pytest.approx(0.004)


@pytest.mark.parametrize(
    ("trained", "published", "expected_drifted_count", "is_sign_wrong"),
    [
        ([1e-9, 1, 5], [2e-9, 1, 5], 0, False),
        ([1e-9, 1, 5], [1e-9, 1 + 2**-23, 5], 1, False),
        ([1e-9, 1, 5], [0, 1, 5], 0, True),
        ([0, 1, 5], [-1e-9, 1, 5], 0, True),
        ([1e-9, 1, -5], [-1e-9, 1, -5], 0, False),
    ],
)
def test_oracle_detects_errors_below_the_floor(
    tmp_path, trained, published, expected_drifted_count, is_sign_wrong
):
    paths = (tmp_path / "base", tmp_path / "published")
    paths[0].write_bytes(data := save({"variance": np.ones(3, np.float32)}))
    paths[1].write_bytes(save({"variance": np.float32(published)}))
    updates = [TrainedUpdate(Model(data), TrainResult({"variance": np.float32(trained)}, 1))]

    shards = [compare_with_average(*paths, updates, index, 4)[0] for index in range(4)]

    accuracy = summarize_accuracy(1, [functools.reduce(TensorComparison.merge, shards)], [4.0])
    assert accuracy.max_relative_error < 1e-5
    assert (accuracy.drifted_count, accuracy.has_wrong_sign) == (
        expected_drifted_count,
        is_sign_wrong,
    )


def create_model(*values):
    return {"weight": np.float32(values)}


def measure_in_memory(base, published, *results):
    updates = [PlaintextUpdate(base, trained, sample_count) for trained, sample_count in results]
    return measure_accuracy(1, base, published, updates)


@pytest.mark.parametrize(
    ("published", "is_correct"),
    [
        pytest.param(create_model(5, 3), True, id="weighted"),
        pytest.param(create_model(4, 2), False, id="unweighted"),
        pytest.param(create_model(6, 4), False, id="survivor_missing"),
        pytest.param(create_model(5, 3.0001), False, id="above_tolerance"),
        pytest.param(create_model(5, np.nan), False, id="nan"),
    ],
)
def test_model_in_memory_must_be_the_weighted_average(published, is_correct):
    base = create_model(1, 0)
    results = [(create_model(2, 0), 1), (create_model(6, 4), 3)]

    accuracy = measure_in_memory(base, published, *results)

    assert accuracy.max_relative_error == 0 if is_correct else accuracy.max_relative_error > 1e-5
    assert accuracy.changed_site_count == 2


@pytest.mark.parametrize(
    ("published", "expected_drifted_count", "is_sign_wrong"),
    [(create_model(1e6, 0, 1), 0, True), (create_model(1e6, 0.01, 1.1), 1, False)],
)
def test_errors_below_the_floor_are_detected_in_memory(
    published, expected_drifted_count, is_sign_wrong
):
    accuracy = measure_in_memory(create_model(1, 1, 1), published, (create_model(1e6, 0.01, 1), 1))

    assert accuracy.max_relative_error < 1e-5
    assert accuracy.drifted_count == expected_drifted_count
    assert accuracy.has_wrong_sign == is_sign_wrong
