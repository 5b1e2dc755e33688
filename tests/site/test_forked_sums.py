"""A site reports the sums of lost versions, and of models that nearly equal the base."""

from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save

from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.model import Model
from secagg.site.base_records import BaseRecord, insert_record
from secagg.site.related_sums import create_compared_record, find_related_sums
from tests.protocol.membership_fixtures import get_membership

LOST_BASES = [BaseId(version, b"old", b"old-%d" % version) for version in range(5)]
NEW_BASES = [BaseId(version, b"new", b"new-%d" % version) for version in range(8)]
REPLACEMENT = BaseId(5, b"old", b"copy")


def create_values(step_count, noise=0.0, seed=0):
    initial, step, error = np.random.default_rng(seed).normal(size=(3, 5000))
    return (initial + 0.02 * step_count * step + noise * error).astype(np.float32)


def create_signed_base(records, base, is_signed):
    source_version = (
        0
        if any(
            item.base.model_digest == base.model_digest and item.base != base for item in records
        )
        else None
    )
    return SignedBase(bytes(32), bytes(32), 0, source_version, b"") if is_signed else None


def find_similar_sums(records, base, *, is_signed):
    """Without the set of an unrecognized origin, which test_edited_replacements.py covers."""
    signed_base = create_signed_base(records, base, is_signed)
    context = get_membership(4, 3).create_context(signed_base=signed_base)
    with (
        mock.patch("secagg.site.related_sums._can_repeat_set", return_value=False),
        mock.patch("secagg.site.related_sums._has_conflict", return_value=False),
    ):
        return find_related_sums(records, context, base)[:2]


def add_record(records, base, values, *, is_signed=False):
    """The record's only revealed set is its `model_digest`."""
    model = Model(save(values if isinstance(values, dict) else {"weight": values}))
    record = create_compared_record(
        records, base, model, create_signed_base(records, base, is_signed)
    )
    return insert_record(records, replace(record, sums=KnownSums((base.model_digest,))))


def create_lost_records(seed=0):
    records = ()
    for base in LOST_BASES:
        records = add_record(records, base, create_values(base.version, seed=seed))
    return records


def list_similar_models(records, base, values, *, is_signed=True, includes_forks=False):
    records = add_record(records, base, values, is_signed=is_signed)
    similar, forked = find_similar_sums(records, base, is_signed=is_signed)
    return sorted(similar.revealed_sets + (forked.revealed_sets if includes_forks else ()))


def list_counted_models(records, base, values):
    """The leader counts the sums on a replacement's similar models and on its origin."""
    return sorted(set(list_similar_models(records, base, values, includes_forks=True)))


def list_repeated_models(records, revert, step_counts, noise=1e-6):
    """After `revert`, each new version has the values of the next of `step_counts`."""
    records = add_record(records, revert, create_values(step_counts[0], noise), is_signed=True)
    for base, step_count in zip(NEW_BASES[revert.version + 1 :], step_counts[1:], strict=False):
        values = create_values(step_count, 1e-6)
        models = list_similar_models(records, base, values, is_signed=False, includes_forks=True)
        records = add_record(records, base, values)
    return models


@pytest.mark.parametrize(("target_version", "distance"), [(1, 1), (1, 2), (1, 3), (0, 4), (3, 1)])
def test_sums_of_lost_versions_follow_a_revert(target_version, distance):
    revert = BaseId(2, b"old", LOST_BASES[target_version].model_digest)
    step_counts = range(target_version, target_version + distance + 1)

    models = list_repeated_models(create_lost_records(), revert, step_counts, 0.0)

    assert models == [LOST_BASES[target_version + distance].model_digest]


@pytest.mark.parametrize("step_count", [5, 6])
def test_reports_end_after_the_last_lost_version(step_count):
    revert = BaseId(2, b"old", b"old-1")

    assert list_repeated_models(create_lost_records(), revert, range(1, step_count + 1), 0.0) == []


def test_sums_follow_a_revert_beyond_an_unchanged_version():
    revert = BaseId(2, b"old", b"old-1")

    assert list_repeated_models(create_lost_records(), revert, [1, 2, 2, 3], 0.0) == [b"old-3"]


def test_repeated_version_counts_a_sum_that_a_revert_made_under_another_head():
    records = ()
    for base in LOST_BASES[:3]:
        records = add_record(records, base, create_values(base.version))
    for version, target in ((3, 1), (4, 3)):
        revert = BaseId(version, b"old", b"old-%d" % target)
        records = add_record(records, revert, create_values(target), is_signed=True)

    assert list_repeated_models(records, LOST_BASES[2], [2, 3], 0.0) == [b"old-3"]


def test_second_revert_ends_the_shift_of_the_first():
    first, second = BaseId(4, b"old", b"old-0"), BaseId(5, b"new", b"old-2")
    records = add_record(create_lost_records(), first, create_values(0), is_signed=True)

    assert list_repeated_models(records, second, [2, 3], 0.0) == [b"old-3"]


def test_sums_follow_the_versions_after_a_similar_replacement():
    assert list_repeated_models(create_lost_records(), REPLACEMENT, [1, 2, 3]) == [b"old-3"]


@pytest.mark.parametrize(
    ("digest", "noise"), [(b"new-2", 1e-6), (b"old-2", 0.0)], ids=["revert", "lost_bytes"]
)
def test_lost_version_and_its_repetition_share_their_sums(digest, noise):
    records = add_record(create_lost_records(), NEW_BASES[2], create_values(2, 1e-6))

    models = list_similar_models(records, BaseId(3, b"new", digest), create_values(2, noise))

    assert models == [b"new-2", b"old-2"]


def test_revert_to_the_repetition_of_a_lost_version_counts_its_sums():
    base = BaseId(2, b"new", b"new-2")

    assert list_similar_models(create_lost_records(), base, create_values(2, 1e-6)) == [b"old-2"]


def test_lost_versions_of_a_frozen_model_count_only_after_a_repetition():
    records = ()
    for version in range(5):
        records = add_record(records, BaseId(version, b"old", b"frozen"), create_values(0))

    sums = find_similar_sums(records, BaseId(2, b"new", b"frozen"), is_signed=False)

    assert sums == (KnownSums(), KnownSums((b"frozen",)))


def test_recovered_head_counts_the_sums_of_a_lost_revert_to_it():
    lost_revert = BaseRecord(BaseId(5, b"old", b"old-1"), KnownSums((b"lost",)))
    records = insert_record(create_lost_records(), lost_revert)

    assert find_similar_sums(records, LOST_BASES[1], is_signed=False)[1] == lost_revert.sums


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("version", [0, 3])
def test_rounded_copy_is_similar_only_to_its_original(seed, version):
    records, base = create_lost_records(seed), REPLACEMENT
    rounded = create_values(version, seed=seed).astype(ml_dtypes.bfloat16)

    assert list_similar_models(records, base, rounded) == [b"old-%d" % version]
    assert list_similar_models(records, base, create_values(version, 0.02, seed)) == []


def test_copy_of_the_only_recorded_base_is_similar():
    records, base = add_record((), LOST_BASES[0], create_values(0)), BaseId(1, b"old", b"copy")

    assert list_similar_models(records, base, create_values(0, 1e-6)) == [b"old-0"]
    assert list_similar_models(records, base, create_values(1)) == []


def test_converged_training_has_no_similar_models():
    records, values = create_lost_records(), create_values(4, 1e-6)

    assert not list_similar_models(
        records, NEW_BASES[5], values, is_signed=False, includes_forks=True
    )


def test_diverged_version_makes_no_other_models_similar():
    records = add_record(create_lost_records(), NEW_BASES[5], create_values(100))

    assert list_similar_models(records, BaseId(6, b"new", b"old-4"), create_values(4)) == [b"old-4"]


@pytest.mark.parametrize("size", [2600, 4950, 5050, 20_000])
def test_model_with_other_rows_is_similar_to_its_original(size):
    values = np.concatenate([create_values(2), np.ones(15_000, np.float32)])[:size]

    assert list_similar_models(create_lost_records(), REPLACEMENT, values) == [b"old-2"]


def test_model_with_a_further_tensor_is_similar_to_its_original():
    tensors = {"weight": create_values(2), "added": create_values(0, seed=1)}

    assert list_similar_models(create_lost_records(), REPLACEMENT, tensors) == [b"old-2"]


def test_common_frozen_tensor_makes_no_models_similar():
    records, frozen = (), {"frozen": create_values(0, seed=1)}
    for base in LOST_BASES:
        records = add_record(records, base, {**frozen, "weight": create_values(base.version)})

    assert list_similar_models(records, REPLACEMENT, {**frozen, "other": create_values(2)}) == []


@pytest.mark.parametrize(
    "tensors",
    [
        pytest.param({"weight": np.delete(create_values(2), 4000)}, id="inner_row_removed"),
        pytest.param({"renamed": create_values(2)}, id="renamed"),
        pytest.param(
            {"weight": np.pad(create_values(2).reshape(1000, 5), [(0, 0), (0, 1)])},
            id="reshaped_with_appended_column",
        ),
    ],
)
def test_model_with_moved_values_is_similar_to_its_original(tensors):
    assert list_counted_models(create_lost_records(), REPLACEMENT, tensors) == [b"old-2"]


def create_table(version, rows, noise=0.0):
    """Training changes only `rows`."""
    table = np.random.default_rng(1).normal(size=(5000, 16)).astype(np.float32)
    table[rows] = create_values(version, noise)[: 16 * len(rows)].reshape(-1, 16)
    return table


def create_table_records(rows):
    records = ()
    for base in LOST_BASES:
        records = add_record(records, base, create_table(base.version, rows))
    return records


@pytest.mark.parametrize("appended_row_count", [0, 100])
@pytest.mark.parametrize("rows", [range(4984, 5000), [3001, 4100, 4700], [4999]], ids=str)
def test_model_with_few_trained_rows_is_similar_only_to_its_original(rows, appended_row_count):
    records = create_table_records(rows)
    for version, expected in ((2, [b"old-2"]), (6, [])):
        padding = [(0, appended_row_count), (0, 0)]
        values = np.pad(create_table(version, rows, 1e-6), padding, constant_values=1)

        assert list_similar_models(records, REPLACEMENT, values) == expected


def test_revert_counts_the_sums_on_an_extended_copy():
    values = create_table(2, [4999])
    extended = np.pad(values, [(0, 100), (0, 0)])
    records = add_record(create_table_records([4999]), REPLACEMENT, extended, is_signed=True)

    assert list_similar_models(records, BaseId(6, b"new", b"old-2"), values) == [b"copy", b"old-2"]
    assert sum(item.shapes is not None for item in records) == 2


def test_training_of_appended_rows_alone_ends_the_repetition():
    values = np.pad(create_table(4, [4999]), [(0, 100), (0, 0)])
    records = add_record(create_table_records([4999]), REPLACEMENT, values, is_signed=True)
    values[-1] += 0.02

    assert not list_similar_models(
        records, NEW_BASES[6], values, is_signed=False, includes_forks=True
    )


def test_model_with_many_further_tensors_is_similar_to_its_original():
    tensors = {f"added.{index}.weight": create_values(0, seed=1) for index in range(50)}
    tensors["weight"] = create_values(2)

    assert list_similar_models(create_lost_records(), REPLACEMENT, tensors) == [b"old-2"]


def test_model_with_appended_columns_is_similar_to_its_original():
    values = np.pad(create_table(2, range(300)), [(0, 0), (0, 1)])

    assert list_similar_models(create_table_records(range(300)), REPLACEMENT, values) == [b"old-2"]


def find_models_similar_to_version_2(create_tensors):
    records = ()
    for base in LOST_BASES:
        records = add_record(records, base, create_tensors(base.version, 0.0))
    return list_similar_models(records, REPLACEMENT, create_tensors(2, 1e-6))


@pytest.mark.parametrize("shape", [(5000,), (50, 100)])
def test_huge_constants_hide_no_similar_model(shape):
    mask = np.finfo(np.float32).min * np.random.default_rng(0).random(shape, np.float32)
    masks = {f"layers.{index}.mask": mask for index in range(48)}

    def create_tensors(version, noise):
        return {**masks, "weight": create_values(version, noise).reshape(shape)}

    assert find_models_similar_to_version_2(create_tensors) == [b"old-2"]


@pytest.mark.parametrize(("name", "shape"), [("running_var", (5000,)), ("0", (50, 100))])
def test_statistics_that_follow_the_survivors_make_no_models_similar(name, shape):
    def create_tensors(version, noise):
        variance = np.full(64, 100 + 50 * (version % 2), np.float32)
        statistics = {f"layers.{index}.{name}": variance for index in range(48)}
        return {**statistics, "weight": create_values(version, noise).reshape(shape) / 100}

    assert find_models_similar_to_version_2(create_tensors) == [b"old-2"]


@pytest.mark.parametrize("name", ["bias", "running_mean"])
def test_model_with_frozen_matrices_is_compared_by_its_vectors(name):
    def create_tensors(version, noise):
        return {"weight": create_values(0).reshape(50, 100), name: create_values(version, noise)}

    assert find_models_similar_to_version_2(create_tensors) == [b"old-2"]


def test_rounded_copy_after_a_small_step_is_similar_to_its_original():
    records = add_record((), LOST_BASES[1], create_values(0))
    records = add_record(records, LOST_BASES[2], values := create_values(0.002))

    assert b"old-2" in list_counted_models(records, REPLACEMENT, values.astype(ml_dtypes.bfloat16))


def test_model_with_an_edited_unsampled_row_is_similar_to_its_original():
    values = create_table(2, range(300))
    values[4999] += 1

    assert list_similar_models(create_table_records(range(300)), REPLACEMENT, values) == [b"old-2"]


@pytest.mark.parametrize(
    ("axis", "length", "version", "expected"), [(0, 100, 5, b"copy"), (1, 1, 1, b"old-1")]
)
def test_second_extension_is_similar_to_the_earlier_models(axis, length, version, expected):
    def extend_table(version, factor):
        padding = [(0, factor * length * (index == axis)) for index in range(2)]
        return np.pad(create_table(version, range(300)), padding, constant_values=factor)

    records = create_table_records(range(300))
    records = add_record(records, REPLACEMENT, extend_table(5, 1), is_signed=True)

    assert list_similar_models(records, NEW_BASES[6], extend_table(version, 2)) == [expected]


def test_sketch_of_another_size_counts_as_missing():
    records = tuple(replace(item, model_sketch=bytes(1280)) for item in create_lost_records())
    records = add_record(records, LOST_BASES[2], create_values(2))

    assert list_similar_models(records, REPLACEMENT, create_values(2, 1e-6)) == [b"old-2"]


def test_unrelated_model_is_no_copy_of_a_zero_initialized_one():
    records = add_record((), LOST_BASES[0], np.zeros(5000, np.float32))
    records = add_record(records, LOST_BASES[1], create_values(1))

    assert list_counted_models(records, REPLACEMENT, create_values(0, seed=1)) == []


@pytest.mark.parametrize("trained_name", ["weight", "running_mean"])
def test_repetition_ends_after_most_values_were_frozen(trained_name):
    def create_tensors(version):
        table = np.tile(create_values(min(version, 1)), (64, 1))
        tensors = {"weight": table, "running_mean": np.zeros(64, np.float32)}
        tensors[trained_name].reshape(-1)[-64:] = create_values(version)[:64]
        return tensors

    records = ()
    for base in LOST_BASES:
        records = add_record(records, base, create_tensors(base.version))
    records = add_record(records, BaseId(5, b"old", b"old-4"), create_tensors(4), is_signed=True)

    assert not list_similar_models(
        records, NEW_BASES[6], create_tensors(5), is_signed=False, includes_forks=True
    )


def test_extension_of_a_model_of_zeros_is_similar_to_it():
    records = add_record((), LOST_BASES[0], np.zeros(100, np.float32))

    assert list_similar_models(records, REPLACEMENT, np.zeros(110, np.float32)) == [b"old-0"]


def test_statistics_alone_make_no_model_similar_to_an_extension():
    def create_tensors(version, appended_count):
        variance = np.full(8, 100 + 50 * (version % 2), np.float32)
        return {
            "running_var": variance,
            "weight": np.pad(create_values(version), (0, appended_count)),
        }

    records = ()
    for base in LOST_BASES:
        records = add_record(records, base, create_tensors(base.version, 0))

    assert list_similar_models(records, REPLACEMENT, create_tensors(5, 500)) == []


def test_site_that_missed_the_revert_reports_the_repeated_version():
    values = create_values(2, 1e-6)

    assert list_similar_models(
        create_lost_records(), NEW_BASES[5], values, is_signed=False, includes_forks=True
    ) == [b"old-2"]


def test_noisy_repetition_of_an_extended_model_is_similar_to_its_original():
    records = add_record(
        create_lost_records(), REPLACEMENT, np.pad(create_values(1), (0, 50)), is_signed=True
    )
    values = np.pad(create_values(2.2, 0.004), (0, 50))

    assert list_similar_models(
        records, NEW_BASES[7], values, is_signed=False, includes_forks=True
    ) == [b"old-2"]


def test_frozen_model_counts_no_earlier_round_after_a_recovery():
    records, bases = (), [BaseId(version, b"old", b"frozen") for version in range(5)]
    for base in bases[:-1]:
        records = add_record(records, base, create_values(0))

    assert find_similar_sums(records, bases[-1], is_signed=False) == (KnownSums(), KnownSums())


@pytest.mark.parametrize("seed", range(4))
def test_random_steps_of_one_row_make_no_other_version_similar(seed):
    generator, records, tables = np.random.default_rng(seed), (), [create_table(0, [0])]
    for version in range(12):
        records = add_record(records, BaseId(version, b"old", b"old-%d" % version), tables[-1])
        tables.append(tables[-1].copy())
        tables[-1][100] += generator.normal(0, 0.02, 16)

    assert list_similar_models(records, BaseId(12, b"old", b"old-6"), tables[6]) == [b"old-6"]
