"""A site reports the sums of lost versions, and of models that nearly equal the base."""

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save

from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.vector.model import Model
from secagg.site.base_records import (
    BaseRecord,
    create_sketched_record,
    find_forked_sums,
    find_similar_sums,
    insert_record,
)

LOST_BASES = [BaseId(version, b"old", b"old-%d" % version) for version in range(5)]
NEW_BASES = [BaseId(version, b"new", b"new-%d" % version) for version in range(8)]


def list_reported_models(earlier_bases, base):
    """Each record's only revealed set is its `model_digest`."""
    records = ()
    for item in earlier_bases:
        records = insert_record(records, BaseRecord(item, KnownSums((item.model_digest,))))
    return find_forked_sums(records, base).revealed_sets


@pytest.mark.parametrize(("target_version", "distance"), [(1, 2), (1, 3), (0, 4), (3, 1)])
def test_sums_of_lost_versions_follow_a_revert_or_a_replacement(target_version, distance):
    reverted = BaseId(2, b"old", LOST_BASES[target_version].model_digest)
    earlier_bases = [*LOST_BASES, reverted, *NEW_BASES[3 : 2 + distance]]

    models = list_reported_models(earlier_bases, NEW_BASES[2 + distance])

    assert LOST_BASES[target_version + distance].model_digest in models


@pytest.mark.parametrize("version", [6, 7])
def test_reports_end_after_the_last_lost_version(version):
    earlier_bases = [*LOST_BASES, BaseId(2, b"old", b"old-1"), *NEW_BASES[3:version]]

    assert list_reported_models(earlier_bases, NEW_BASES[version]) == ()


def create_values(step_count, noise=0.0, seed=0):
    initial, step, error = np.random.default_rng(seed).normal(size=(3, 5000))
    return (initial + 0.02 * step_count * step + noise * error).astype(np.float32)


def add_record(records, base, values, *, is_signed=False):
    model = Model(save({"weight": values}))
    record = create_sketched_record(records, base, model, is_signed=is_signed)
    return insert_record(records, replace(record, sums=KnownSums((base.model_digest,))))


def create_lost_records(seed=0):
    records = ()
    for base in LOST_BASES:
        records = add_record(records, base, create_values(base.version, seed=seed))
    return records


def list_similar_models(records, base, values, *, is_signed=True):
    records = add_record(records, base, values, is_signed=is_signed)
    return sorted(find_similar_sums(records, base, is_signed=is_signed).revealed_sets)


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


def test_recovered_head_counts_the_sums_of_a_lost_revert_to_it():
    lost_revert = BaseRecord(BaseId(5, b"old", b"old-1"), KnownSums((b"lost",)))
    records = insert_record(create_lost_records(), lost_revert)

    assert find_similar_sums(records, LOST_BASES[1], is_signed=False) == lost_revert.sums


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("version", [0, 3])
def test_rounded_copy_is_similar_only_to_its_original(seed, version):
    records, base = create_lost_records(seed), BaseId(5, b"old", b"copy")
    rounded = create_values(version, seed=seed).astype(ml_dtypes.bfloat16)

    assert list_similar_models(records, base, rounded) == [b"old-%d" % version]
    assert list_similar_models(records, base, create_values(version, 0.02, seed)) == []


def test_copy_of_the_only_recorded_base_is_similar():
    records, base = add_record((), LOST_BASES[0], create_values(0)), BaseId(1, b"old", b"copy")

    assert list_similar_models(records, base, create_values(0, 1e-6)) == [b"old-0"]
    assert list_similar_models(records, base, create_values(1)) == []


def test_sums_follow_the_versions_after_a_similar_replacement():
    base = BaseId(5, b"old", b"copy")
    records = add_record(create_lost_records(), base, create_values(1, 1e-6), is_signed=True)

    assert find_forked_sums(records, NEW_BASES[7]).revealed_sets == (b"old-3",)


def test_converged_training_has_no_similar_models():
    records, values = create_lost_records(), create_values(4, 1e-6)

    assert list_similar_models(records, NEW_BASES[5], values, is_signed=False) == []


def test_second_revert_ends_the_shift_of_the_first():
    reverts = [BaseId(4, b"old", b"old-0"), BaseId(5, b"new", b"old-2")]

    assert list_reported_models([*LOST_BASES, *reverts], NEW_BASES[6]) == (b"old-3",)
