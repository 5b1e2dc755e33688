"""Published models against a float64 reference, for every dtype and for changing update sizes."""

import io

import numpy as np
import pytest

from secagg import TrainResult
from secagg.protocol.vector.delta import create_delta
from tests.integration.base_case import get_update
from tests.protocol.membership_fixtures import create_model
from tests.support.commands import run_command


class RecordingTrainer:
    """Calls `change_model(model, context)` and keeps each result for the reference."""

    def __init__(self, change_model):
        self._change_model, self.results = change_model, {}

    def __call__(self, model, context):
        self._change_model(model, context)
        result = TrainResult(model, get_update(context.site_id)[1])
        self.results[context.version, context.site_id] = result
        return result


def assert_weighted_mean(deployment, trainer, version):
    """Check the manifest's bound, and 1e-5 of the size of the survivors' updates."""
    record = deployment.wait_for_version(version)
    assert sorted(record.survivor_ids) == sorted(deployment.site_ids)
    base, model = deployment.read_model(version - 1), deployment.read_model(version)
    assert model.keys() == base.keys()
    names = [tensor.name for tensor in create_model(model).tensors]
    bounds = dict(zip(names, record.manifest.list_tensor_error_bounds() or [], strict=False))

    def compute_mean(base_version, transform):
        results = [trainer.results[base_version, site_id] for site_id in record.survivor_ids]
        total = sum(result.sample_count * transform(result.model[name]) for result in results)
        return total / sum(result.sample_count for result in results)

    def compute_magnitude(base_version):
        origin = deployment.read_model(base_version)[name].astype(np.float64)
        return compute_mean(base_version, lambda array: np.abs(array - origin).max(initial=0))

    for name, actual in model.items():
        assert (actual.dtype, actual.shape) == (base[name].dtype, base[name].shape)
        expected = compute_mean(version - 1, lambda array: array.astype(np.longdouble))
        errors = np.abs(actual - expected)
        is_untouched = compute_mean(version - 1, base[name].__ne__) == 0
        assert actual[is_untouched].tobytes() == base[name][is_untouched].tobytes(), name
        for has_sign in (lambda array: np.all(array > 0), lambda array: np.all(array >= 0)):
            assert has_sign(actual) or compute_mean(version - 1, has_sign) < 1, name
        if compute_magnitude(version - 1) == 0:
            assert actual.tobytes() == base[name].tobytes(), name
        elif actual.dtype.kind == "f":
            magnitude = compute_magnitude(version - 1)
            ulps = np.spacing(np.abs(actual)).astype(np.float64)
            assert np.all(errors <= record.manifest.error_bound), name
            assert np.all(errors <= bounds[name] + ulps), name
            assert np.all(errors <= 1e-5 * magnitude + ulps), name
        else:
            assert np.all(errors <= 0.5), name


def create_generator(context):
    return np.random.default_rng([context.version, int(context.site_id.split("-")[1])])


@pytest.mark.parametrize("value", [20, 2e4, 2e-6])
def test_no_value_is_clipped(create_deployment, value):
    deployment = create_deployment()
    expected = np.float32([0.5, value])
    deployment.start_training(lambda model, context: TrainResult({"weight": expected}, 1000))

    error_bound = deployment.wait_for_version(1).manifest.error_bound

    assert error_bound <= 1e-5 * expected.max()
    np.testing.assert_allclose(
        deployment.read_model(1)["weight"], expected, rtol=0, atol=error_bound
    )


@pytest.mark.parametrize(("site_count", "replica_count"), [(3, 1), (10, 3)])
def test_model_with_every_kind_of_tensor(create_deployment, site_count, replica_count):
    generator = np.random.default_rng(0)
    model = {
        "float16": generator.normal(size=(7, 3)).astype(np.float16),
        "float32": generator.normal(size=(300, 500)).astype(np.float32),
        "float64": generator.normal(size=11),
        "int8": np.arange(-100, 100, 20, dtype=np.int8),
        "uint8": np.arange(50, 200, 20, dtype=np.uint8),
        "int32": np.arange(-3, 3, dtype=np.int32) * 10**8,
        "int64_scalar": np.array(10**10),
        "boolean": generator.random((4, 5)) < 0.5,
        "empty": np.zeros((0, 3), np.float32),
        "empty_integer": np.zeros(0, np.int64),
        "float_scalar": np.array(1.5, np.float32),
        "unchanged": np.float32([-0.0, 1e-45, 3e38]),
        "unchanged_integer": np.array([2**63 - 1, -(2**63)]),
    }

    def change_model(model, context):
        generator = create_generator(context)
        for name, array in model.items():
            if array.dtype == bool:
                array[...] = generator.random(array.shape) < 0.5
            elif not name.startswith("unchanged"):
                scale = 0.1 if array.dtype.kind == "f" else 4
                array += (
                    generator.uniform(-scale, scale, array.shape)
                    .astype(int if scale > 1 else float)
                    .astype(array.dtype)
                )

    deployment = create_deployment(
        site_count, model=model, replica_count=replica_count, max_versions=3
    )
    deployment.start_training(trainer := RecordingTrainer(change_model))

    for version in (1, 2, 3):
        assert_weighted_mean(deployment, trainer, version)


def test_small_variances_beside_a_large_one_stay_positive(create_deployment):
    def change_model(model, context):
        for values in model.values():
            values[:400] = create_generator(context).uniform(0.009, 0.011, 400)
            values[0] *= 1e8

    model = {"small": np.ones(512, np.float32), "table": np.ones(300_000, np.float32)}
    deployment = create_deployment(model=model, max_versions=2)
    deployment.start_training(trainer := RecordingTrainer(change_model))

    for version in (1, 2):
        assert_weighted_mean(deployment, trainer, version)
        assert deployment.read_model(version)["small"][1:400] == pytest.approx(0.01, rel=0.11)


def test_float16_delta_follows_from_the_two_models(create_deployment):
    def change_model(model, context):
        model["weight"] += create_generator(context).normal(0, 4e-5, 500).astype(np.float16)

    model = {"weight": np.random.default_rng(0).normal(0, 0.02, 500).astype(np.float16)}
    deployment = create_deployment(model=model, max_versions=1)
    deployment.start_training(trainer := RecordingTrainer(change_model))
    assert_weighted_mean(deployment, trainer, 1)
    blob, file = deployment.wait_for_version(1).manifest.delta, io.BytesIO()

    deployment.call_client(lambda client: client.download_blob(1, "delta", blob, file))

    base, result = (create_model(deployment.read_model(version)) for version in (0, 1))
    assert file.getvalue() == create_delta(base, result, [file.getvalue()])


def train_with_scales(create_deployment, model, scales_by_name):
    """Tensor `name` moves by about `scales_by_name[name][base_version]`. Returns the aborts."""

    def change_model(model, context):
        generator = create_generator(context)
        for name, array in model.items():
            array += scales_by_name[name][context.version] * generator.uniform(0.5, 1, array.shape)

    version_count = len(next(iter(scales_by_name.values())))
    deployment = create_deployment(model=model, max_versions=version_count)
    deployment.start_training(trainer := RecordingTrainer(change_model))
    for version in range(1, version_count + 1):
        assert_weighted_mean(deployment, trainer, version)
    records = deployment.list_attempts()
    return [(record.base_version, record.abort_reason) for record in records if not record.version]


def test_scale_jumps_and_falls_cost_no_attempt(create_deployment):
    aborts = train_with_scales(
        create_deployment, {"weight": np.zeros(100)}, {"weight": [1e-3, 0.1, 1e6, 1e-3, 1e-3]}
    )

    assert aborts == []


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_frozen_tensor_is_unchanged_and_can_be_unfrozen(create_deployment, dtype):
    model = {"head": np.ones(50, dtype), "body": np.ones(50, dtype), "bias": np.zeros(5, dtype)}
    scales = {"head": [0.01] * 5, "body": [0, 0, 0.01, 0, 0.01], "bias": [0, 0, 0.01, 0, 0]}

    assert train_with_scales(create_deployment, model, scales) == []


def test_large_constant_does_not_hide_updates_of_other_values(create_deployment):
    model = {"transitions": np.float32([-1e12, -1e9, -1e6, 0, 0.5])}

    assert train_with_scales(create_deployment, model, {"transitions": [0.004] * 2}) == []


def test_version_in_which_no_site_changes_anything(create_deployment):
    scales = {"weight": [0, 5.0, 0, 0, 1e-9]}

    assert train_with_scales(create_deployment, {"weight": np.ones(3)}, scales) == []


def test_second_moments_keep_their_relative_accuracy(create_deployment):
    """Adam divides by the root of these values, so a zero among them ruins training."""
    moments = np.logspace(0, -11, 50_000)

    def change_model(model, context):
        generator = create_generator(context)
        model["second_moment"][:] = moments * generator.uniform(0.5, 1, moments.size)
        model["weight"] += generator.normal(0, 0.01, 100)

    model = {"second_moment": np.zeros(moments.size, np.float32), "weight": np.zeros(100)}
    deployment = create_deployment(model=model, max_versions=2)
    deployment.start_training(trainer := RecordingTrainer(change_model))

    for version in (1, 2):
        assert_weighted_mean(deployment, trainer, version)
        results = [trainer.results[version - 1, site_id] for site_id in deployment.site_ids]
        expected = np.average(
            [result.model["second_moment"] for result in results],
            axis=0,
            weights=[result.sample_count for result in results],
        )
        actual = deployment.read_model(version)["second_moment"]
        np.testing.assert_allclose(actual, expected, rtol=0.01)


def test_signed_tolerance_shrinks_uploads_and_is_met(create_deployment):
    def change_model(model, context):
        model["weight"] += create_generator(context).uniform(-1, 1, 100_000)

    deployment = create_deployment(model={"weight": np.zeros(100_000)})
    deployment.start_training(trainer := RecordingTrainer(change_model))
    assert_weighted_mean(deployment, trainer, 1)
    run_command("settings", "set", deployment.path, "tolerance=1e-2", "max_versions=2")
    deployment.wait_for_version(2)

    results = [trainer.results[1, site_id] for site_id in deployment.site_ids]
    expected = np.average(
        [result.model["weight"] for result in results],
        axis=0,
        weights=[result.sample_count for result in results],
    )
    assert np.abs(deployment.read_model(2)["weight"] - expected).max() <= 1e-2
    precise, coarse = deployment.list_attempts()
    assert precise.upload_bytes - coarse.upload_bytes >= 100_000  # At least 8 bits a value.


def test_unchanged_tensor_is_not_uploaded(create_deployment):
    def change_model(model, context):
        model["head"] += create_generator(context).normal(0, 0.01, 100)

    model = {"backbone": np.ones(1_000_000, np.float32), "head": np.zeros(100)}
    deployment = create_deployment(model=model)
    deployment.start_training(trainer := RecordingTrainer(change_model))

    assert_weighted_mean(deployment, trainer, 1)
    assert deployment.list_attempts()[0].upload_bytes < 20_000


def test_samples_with_very_different_tensors_cost_no_attempt(create_deployment):
    """Each site changes its head 1e40 times as much as it changes the others."""

    def change_model(model, context):
        own_name = f"head{int(context.site_id.split('-')[1]) - 1}.weight"
        for name, values in model.items():
            values[context.version] += 0.01 if name in (own_name, "trunk") else 1e-42

    names = ["trunk", *(f"head{index}.weight" for index in range(12))]
    model = {name: np.zeros(3) for name in names}
    deployment = create_deployment(12, model=model, sample_size=4, max_versions=3)
    deployment.start_training(RecordingTrainer(change_model))
    deployment.wait_for_version(3)

    assert [record.version for record in deployment.list_attempts()] == [1, 2, 3]
