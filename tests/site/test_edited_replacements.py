"""The retry rule after a replacement by an edited version, with the sites' and leader's code."""

import dataclasses
import random
from collections import defaultdict

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import save

from secagg.protocol.messages import KeysAnswer
from secagg.protocol.rounds.known_sums import BaseId, KnownSums
from secagg.protocol.rounds.reported_sums import select_possible_sets, select_reported_sums
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.survivor_search import select_deferred_sites, select_survivors
from secagg.protocol.signed_base import SignedBase
from secagg.protocol.vector.model import Model
from secagg.protocol.wire import compute_digest, pack_indexes
from secagg.site.base_records import get_record, insert_record
from secagg.site.related_sums import create_compared_record, find_related_sums
from tests.protocol.membership_fixtures import Membership, get_membership

PARAMETER_COUNT = 4000
STEP_SIZE = 0.01
REPLACEMENT = SignedBase(bytes(32), bytes(32), 0, None, b"")


@dataclasses.dataclass(frozen=True)
class Version:
    values: np.ndarray
    indexes: np.ndarray
    """Of each value in version 0. They select its updates."""
    lineage: tuple = ()
    """The survivor sets that led to it. Sites compute the same updates on equal lineages."""
    name: str = "weight"


def select_values(version, selection):
    return dataclasses.replace(
        version, values=version.values[selection], indexes=version.indexes[selection]
    )


def transform_values(function):
    return lambda version: dataclasses.replace(version, values=function(version.values))


def rename_tensor(version):
    return dataclasses.replace(version, name="renamed")


add_noise = transform_values(lambda values: np.random.default_rng(0).normal(values, STEP_SIZE))
scale_values = transform_values(lambda values: 0.9 * values)
EDITS = {
    "renamed": rename_tensor,
    "removed_rows": lambda version: select_values(version, np.r_[:500, 900:PARAMETER_COUNT]),
    "inserted_rows": lambda version: select_values(version, np.r_[:900, 500:PARAMETER_COUNT]),
    "transposed": lambda version: select_values(
        version, np.arange(PARAMETER_COUNT).reshape(40, -1).T.ravel()
    ),
    "bfloat16": transform_values(lambda values: values.astype(ml_dtypes.bfloat16)),
    "reset_rows": transform_values(lambda values: np.r_[np.zeros(400), values[400:]]),
    "pruned": transform_values(lambda values: values * (np.abs(values) > 0.3)),
    "noise": add_noise,
}
UNRECOGNIZED_EDITS = {
    "scaled_and_renamed": lambda version: rename_tensor(scale_values(version)),
    "quantized": transform_values(lambda values: np.round(values / 0.07) * 0.07),
}


class Federation:
    def __init__(self, site_count, min_survivors, seed=0):
        self._membership = get_membership(site_count, min_survivors)
        self._records = dict.fromkeys(range(site_count), ())
        self._is_head_repeated, self._sets_by_lineage = False, defaultdict(list)
        self._seed = seed
        values = np.random.default_rng(seed + 1).normal(0, 0.5, PARAMETER_COUNT)
        self.versions = [Version(values.astype(np.float32), np.arange(PARAMETER_COUNT))]
        self.exposure_count = 0

    def _create_rule(self, live, base, model, signed_base):
        context, answers = self._membership.create_context(signed_base=signed_base), {}
        for index in live:
            record = create_compared_record(self._records[index], base, model, signed_base)
            self._records[index] = records = insert_record(self._records[index], record)
            if signed_base or self._is_head_repeated:
                sums = find_related_sums(records, context, base)
                answers[index] = KeysAnswer(b"", b"", b"", b"", **sums._asdict())
        sums = select_reported_sums(context, answers, KnownSums(), includes_forks=True)
        return RetryRule(context, sums, select_possible_sets(context, answers))

    def run_round(self, absent=(), replacement=None, signed_base=REPLACEMENT):
        """Return the survivors, or None if the round waits."""
        version, live = replacement or self.versions[-1], self._records.keys() - set(absent)
        values = version.values.astype(np.float32)
        model = Model(save({version.name: values}))
        base = BaseId(len(self.versions) - 1, b"head", compute_digest(model.data))
        rule = self._create_rule(live, base, model, replacement and signed_base)
        min_survivors = self._membership.policy.min_survivors
        deferred = select_deferred_sites(
            rule, live, random.Random(base.version), lambda item: len(item) >= min_survivors
        )
        survivors = select_survivors(
            rule, live - deferred, deferred, lambda item: len(item) >= min_survivors
        )
        if survivors is None:
            return None
        sums = KnownSums((pack_indexes(sorted(survivors)),))
        for index in live:
            record = replace(get_record(self._records[index], base), sums=sums)
            self._records[index] = insert_record(self._records[index], record)
        earlier_sets = self._sets_by_lineage[version.lineage]
        self.exposure_count += any(0 < len(item ^ survivors) < 3 for item in earlier_sets)
        earlier_sets.append(survivors)
        lineage = (*version.lineage, sum(2**index for index in survivors))
        step = np.random.default_rng([self._seed, *lineage]).normal(0, STEP_SIZE, PARAMETER_COUNT)
        values = (values + step[version.indexes]).astype(np.float32)
        self.versions.append(dataclasses.replace(version, values=values, lineage=lineage))
        self._is_head_repeated = bool(rule.revealed_sets or replacement)
        return survivors


def create_federation(site_count, min_survivors, absences=((),) * 4):
    federation = Federation(site_count, min_survivors)
    for absent in absences:
        federation.run_round(absent)
    return federation


@pytest.mark.parametrize(("site_count", "min_survivors"), [(5, 4), (9, 6)])
@pytest.mark.parametrize("repeated_count", range(3))
@pytest.mark.parametrize("edit", EDITS)
def test_dropout_after_an_edit_exposes_no_site(edit, repeated_count, site_count, min_survivors):
    federation = create_federation(site_count, min_survivors, [[1], [], [], [], [2], []])
    replacements = [EDITS[edit](federation.versions[1]), *[None] * repeated_count]
    for replacement in replacements[:-1]:
        assert federation.run_round((), replacement)

    survivors = federation.run_round([0], replacements[-1])

    assert survivors or (site_count == 5 and federation.run_round((), replacements[-1]))
    assert federation.exposure_count == 0


@pytest.mark.parametrize("edit", UNRECOGNIZED_EDITS)
@pytest.mark.parametrize("version", range(4))
def test_unrecognized_edit_differs_from_every_earlier_set(edit, version):
    federation = create_federation(9, 6, [[1], [], [2], [1, 2]])

    assert federation.run_round([0], UNRECOGNIZED_EDITS[edit](federation.versions[version]))
    assert federation.exposure_count == 0


@pytest.mark.parametrize("edit", [scale_values, UNRECOGNIZED_EDITS["quantized"], rename_tensor])
@pytest.mark.parametrize("round_count", [1, 4])
def test_small_federation_waits_for_a_dropout_on_a_related_model(edit, round_count):
    federation = create_federation(5, 4, [()] * round_count)
    replacement = edit(federation.versions[0])

    assert federation.run_round([0], replacement) is None
    assert len(federation.run_round((), replacement)) == 5


def test_site_that_stays_absent_after_an_edit_is_not_exposed_in_the_second_round():
    federation = create_federation(9, 6)
    federation.run_round([0], rename_tensor(federation.versions[1]))

    assert len(federation.run_round([0])) == 6


@pytest.mark.parametrize(("site_count", "min_survivors"), [(5, 4), (9, 6)])
@pytest.mark.parametrize("repeated_count", range(3))
@pytest.mark.parametrize("edit", ["renamed", "reset_rows", "pruned"])
def test_revert_to_a_replaced_head_exposes_no_site(edit, repeated_count, site_count, min_survivors):
    federation = create_federation(site_count, min_survivors)
    head, revert = federation.versions[-1], replace(REPLACEMENT, source_version=4)
    for replacement in (EDITS[edit](head), None, None):
        federation.run_round((), replacement)

    for index in range(repeated_count + 1):
        federation.run_round([0] * (index == repeated_count), None if index else head, revert)

    assert federation.exposure_count == 0


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SEC-11: the histograms of noisy steps differ"
)
def test_noisy_step_after_a_change_of_layout_exposes_no_site():
    federation = create_federation(5, 4)
    federation.run_round((), rename_tensor(federation.versions[1]))
    federation.versions[-1].values[:] += np.random.default_rng(0).normal(
        0, 0.45 * STEP_SIZE, PARAMETER_COUNT
    )
    federation.run_round()

    federation.run_round([0])

    assert federation.exposure_count == 0


def test_revert_after_an_earlier_change_of_layout_counts_every_site():
    federation = create_federation(12, 8, [[], [1], [], []])
    for replacement in (rename_tensor(federation.versions[-1]), *[None] * 6):
        federation.run_round((), replacement)

    revert = replace(REPLACEMENT, source_version=8)
    for replacement in (federation.versions[8], None, None):
        assert len(federation.run_round((), replacement, revert)) == 12


def test_undoing_an_unrelated_replacement_does_not_wait_for_a_dropout():
    federation = create_federation(5, 4)
    federation.run_round((), Federation(5, 4, 1).versions[0])

    assert federation.run_round([0], federation.versions[4], replace(REPLACEMENT, source_version=4))


def test_edited_head_does_not_wait_for_a_revoked_site(monkeypatch):
    monkeypatch.setitem(globals(), "STEP_SIZE", 1e-4)
    federation = create_federation(5, 4)
    membership = Membership(5, 4)
    revoked, *others = membership.roster.sites
    membership.roster = replace(
        membership.roster, sites=(replace(revoked, is_revoked=True), *others)
    )
    membership.policy = replace(membership.policy, sample_size=4, min_survivors=3)
    context = membership.create_context(signed_base=REPLACEMENT, sample=pack_indexes(range(1, 5)))

    records = federation._records[1]
    model = Model(save({"renamed": federation.versions[-1].values}))
    base = BaseId(4, b"head", compute_digest(model.data))
    records = insert_record(records, create_compared_record(records, base, model, REPLACEMENT))
    sums = find_related_sums(records, context, base)

    assert not sums.similar_sums and not sums.forked_sums


def test_new_initialization_with_close_steps_repeats_no_version():
    federation, generator = Federation(5, 4), np.random.default_rng(9)
    drift = generator.normal(0, 10 * STEP_SIZE, PARAMETER_COUNT)
    initialization = dataclasses.replace(Federation(5, 4, 1).versions[0], lineage=(1,))
    for replacement in (*[None] * 8, initialization):
        federation.run_round((), replacement)
        federation.versions[-1].values[:] += drift

    assert federation.run_round([0])


@pytest.mark.parametrize(("site_count", "min_survivors"), [(9, 6), (5, 4)])
def test_restore_to_before_a_renaming_exposes_no_site(site_count, min_survivors):
    federation = create_federation(site_count, min_survivors)
    federation.run_round((), rename_tensor(federation.versions[-1]))
    federation.versions.pop()

    federation.run_round([0])

    assert federation.exposure_count == 0


@pytest.mark.parametrize("repeated_count", range(4))
@pytest.mark.parametrize("edit", ["renamed", "transposed", "removed_rows"])
def test_restored_head_waits_only_while_it_repeats_its_edited_copy(edit, repeated_count):
    federation = create_federation(5, 4)
    for replacement in (EDITS[edit](federation.versions[-1]), None, None):
        federation.run_round((), replacement)
    del federation.versions[-3:]
    federation._is_head_repeated = True  # As `ClusterState.may_repeat_version` after a restore.
    for _ in range(repeated_count):
        assert federation.run_round()

    assert (federation.run_round([0]) is None) == (repeated_count < 3)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SEC-11: only a copy of the head is its origin"
)
def test_restore_to_before_a_renaming_of_an_older_version_exposes_no_site():
    federation = create_federation(5, 4)
    for replacement in (rename_tensor(federation.versions[3]), None):
        federation.run_round((), replacement)
    del federation.versions[-2:]
    federation._is_head_repeated = True

    federation.run_round([0])

    assert federation.exposure_count == 0


def test_restore_to_before_an_unrelated_replacement_does_not_wait_for_a_dropout():
    federation = create_federation(5, 4)
    federation.run_round((), Federation(5, 4, 1).versions[0])
    federation.versions.pop()

    assert federation.run_round([0])


@pytest.mark.parametrize("edit", ["renamed", "reset_rows", "noise"])
def test_revert_to_a_descendant_of_an_edit_keeps_its_origin(edit):
    federation = create_federation(5, 4, [()] * 6)
    for replacement in (EDITS[edit](federation.versions[2]), None):
        federation.run_round((), replacement)
    federation.run_round((), federation.versions[7], replace(REPLACEMENT, source_version=7))

    assert federation.run_round([0]) is None


def test_possible_set_is_avoided_with_too_few_organizations():
    membership = Membership(13, 9, max_sites_per_organization=6)
    sites = (
        replace(site, organization=str(index // 6))
        for index, site in enumerate(membership.roster.sites)
    )
    membership.roster = replace(membership.roster, sites=tuple(sites))
    rule = RetryRule(membership.create_context(), KnownSums(), [pack_indexes(range(13))])
    live = set(range(1, 13))
    deferred = select_deferred_sites(
        rule, live, random.Random(0), lambda item: len(item) >= 9 and 12 in item
    )

    survivors = select_survivors(
        rule, live - deferred, deferred, lambda item: len(item) >= 9 and 12 in item
    )

    assert len(survivors) == 10
    assert len(rule.get_organizations(set(range(13)) - survivors)) == 2


@pytest.mark.parametrize("seed", range(1, 9))
def test_unrelated_model_does_not_wait_for_a_dropout(seed):
    federation = create_federation(5, 4, [[], [1], [], [2], []])

    assert federation.run_round([0], Federation(5, 4, seed).versions[0])
    assert federation.run_round([1])


@pytest.mark.parametrize("edit", EDITS)
def test_rule_ends_after_the_last_repeated_version(edit):
    federation = create_federation(5, 4)
    for replacement in (EDITS[edit](federation.versions[2]), None):
        federation.run_round((), replacement)

    assert federation.run_round([0])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SEC-11: too few sites to differ from every set"
)
@pytest.mark.parametrize(("edit", "absent"), [("scaled_and_renamed", []), ("quantized", [0])])
def test_unrecognized_edit_exposes_no_site_of_a_small_federation(edit, absent):
    federation = create_federation(5, 4, [[], [], [], absent])

    federation.run_round([0], UNRECOGNIZED_EDITS[edit](federation.versions[1]))

    assert federation.exposure_count == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="SEC-11: no step of such a model matches an earlier one",
)
def test_dropout_in_the_second_round_after_an_unrecognized_edit_exposes_no_site():
    federation = create_federation(5, 4)
    federation.run_round((), UNRECOGNIZED_EDITS["scaled_and_renamed"](federation.versions[1]))

    federation.run_round([0])

    assert federation.exposure_count == 0


ADJACENT_ORIGIN_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="HANG-95: an adjacent version becomes the origin"
)


@pytest.mark.parametrize(
    "missed_versions",
    [
        pytest.param((3, 4), marks=ADJACENT_ORIGIN_XFAIL),
        pytest.param((4,), marks=ADJACENT_ORIGIN_XFAIL),
        (5,),
        (4, 5),
    ],
)
def test_sites_that_missed_the_copied_version_do_not_stop_training(monkeypatch, missed_versions):
    monkeypatch.setitem(globals(), "STEP_SIZE", 0.002)
    federation = Federation(7, 5)
    drift = np.random.default_rng(9).normal(0, 5 * STEP_SIZE, PARAMETER_COUNT)
    for version in range(8):
        federation.run_round([0, 1] if version in missed_versions else [6] * (version == 6))
        federation.versions[-1].values[:] += drift

    for replacement in (federation.versions[4], None, None, None):
        assert federation.run_round((), replacement)
        federation.versions[-1].values[:] += drift

    assert federation.exposure_count == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HANG-95: both sets are adopted")
def test_two_reports_of_an_adjacent_version_permit_the_equal_set():
    site_count, min_survivors = 7, 5
    context = get_membership(site_count, min_survivors).create_context()
    answers = {
        index: KeysAnswer(
            b"",
            b"",
            b"",
            b"",
            forked_sums=KnownSums((pack_indexes(range(site_count - (index < 2))),)),
        )
        for index in range(site_count)
    }

    sums = select_reported_sums(context, answers, KnownSums(), includes_forks=True)

    assert RetryRule(context, sums).is_permitted(set(range(site_count)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HANG-96: the head has no record")
def test_edited_head_does_not_wait_for_the_set_of_its_predecessor(monkeypatch):
    monkeypatch.setitem(globals(), "STEP_SIZE", 1e-4)
    federation = create_federation(5, 4)

    assert federation.run_round([0], rename_tensor(federation.versions[-1]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PROM-78: every equal set is kept")
def test_possible_sets_defer_at_most_half_of_a_small_sample():
    sites = set(range(12))
    possible_sets = [pack_indexes(sorted(sites - {index})) for index in range(8)]
    rule = RetryRule(get_membership(12, 8).create_context(), KnownSums(), possible_sets)

    deferred = select_deferred_sites(rule, sites, random.Random(0), lambda item: len(item) >= 8)

    assert len(deferred) <= 6
