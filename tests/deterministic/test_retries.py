"""Rounds under the retry rule, on a running federation."""

import asyncio
import contextlib
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from secagg.administration.waivers import waive_known_sums
from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.leader.sum_history import SumHistory
from secagg.errors import UnavailableError
from secagg.protocol.descriptor import RunKind
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.phases.reveal import RevealPlanner
from secagg.protocol.rounds.state import TRAILER_KEY_SUFFIX, get_revealed_set_key
from secagg.protocol.rounds.transitions import abort_attempt, abort_for_deadline, certify_survivors
from secagg.protocol.wire import pack_indexes
from tests.deterministic import faults
from tests.deterministic.checker import parse_bitmap, parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import (
    call_client,
    get_manifest,
    list_abort_reasons,
    set_base,
)
from tests.deterministic.world import open_world

LAYOUT = Layout(site_count=8, sample_size=8, min_survivors=5, back_to_back=False)
ALL_SITES = set(range(LAYOUT.site_count))


@contextlib.contextmanager
def open_reverted_world(head_version=2, layout=LAYOUT):
    """Every site is in each version. The next round trains from version 1 again."""
    with open_world(0, layout) as world:
        world.wait_for_version(head_version, 100 * head_version)
        world.checker.is_exclusion_allowed = True
        set_base(world, 1)
        yield world


def delay_training(world, indexes, seconds):
    async def return_late(result):
        await asyncio.sleep(seconds)
        return result

    world.workload.bugs_by_site.update(dict.fromkeys(indexes, return_late))


def wait_for_deferred_sites(world):
    def get_deferred_sites():
        attempt = world.checker.state.attempt
        return attempt and parse_bitmap(attempt.run.deferred)

    assert world.run_for(100, get_deferred_sites)
    return get_deferred_sites()


@pytest.mark.parametrize("repeated_count", [1, 2])
@pytest.mark.parametrize("loses_leader", [False, True])
def test_rule_follows_the_versions_that_repeat_earlier_ones(repeated_count, loses_leader):
    with open_reverted_world(4) as world:
        world.wait_for_version(4 + repeated_count, 200)
        world.sites[0].crash()
        if loses_leader:
            faults.crash(world, world.leader, 1000)

        world.wait_for_version(8, 100 * (4 - repeated_count))

        expected_counts = [8] * repeated_count + [5] * (3 - repeated_count) + [7]
        assert [len(item) for item in world.checker.survivor_sets[-4:]] == expected_counts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SEC-11: only sites compare models")
def test_rule_follows_a_repeated_version_beyond_the_records_of_the_sites(monkeypatch):
    monkeypatch.setattr("secagg.site.base_records._MAX_RECORD_COUNT", 1)
    with open_reverted_world(3) as world:
        world.checker._check_retry_rule = lambda run: None
        world.wait_for_version(4, 200)
        world.sites[0].crash()

        world.wait_for_version(5, 200)

        assert len(world.checker.survivor_sets[-1]) == 5


def test_rule_follows_a_version_whose_survivors_differ_by_few_of_the_sample():
    layout = dataclasses.replace(LAYOUT, site_count=16, sample_size=16, min_survivors=13)
    with open_reverted_world(3, layout) as world:
        world.sites[0].crash()

        world.wait_for_version(6, 300)

        assert [len(item) for item in world.checker.survivor_sets[-3:]] == [13, 13, 15]


def test_revert_to_a_repeated_version_counts_the_sums_on_its_original():
    with open_reverted_world(3) as world:
        world.wait_for_version(4, 100)
        set_base(world, 0)
        set_base(world, 4)
        world.sites[0].crash()

        world.wait_for_version(5, 100)

        assert len(world.checker.survivor_sets[-1]) == 5


def test_rule_ends_after_a_revert_to_an_unchanged_version():
    with open_world(0, LAYOUT) as world:
        create_result = world.workload.create_result

        def create_warmup_result(index, version, base_values):
            result = create_result(index, version, base_values)
            if version == 0:
                (values,) = result.model.values()
                values[:] = base_values
            return result

        world.workload.create_result = create_warmup_result
        world.wait_for_version(3, 300)
        world.checker.is_exclusion_allowed = True
        set_base(world, 1)
        world.wait_for_version(8, 600)
        world.sites[0].crash()

        world.wait_for_version(9, 200)

        assert len(world.checker.survivor_sets[-1]) == 7


def test_history_of_a_frozen_model_does_not_stop_a_recovered_federation():
    with open_world(0, Layout(back_to_back=False)) as world:
        world.workload.get_scale = lambda version: 0.0
        world.wait_for_version(2, 200)
        world.checker.is_exclusion_allowed = True
        world.checker._check_retry_rule = lambda run: None  # It counts every sum on one digest.
        state = replace(world.checker.state, needs_known_sums=True, is_head_repeated=True)
        world.commit_entry(world.leader, state)
        faults.crash(world, world.leader, 10)
        world.sites[0].crash()

        world.wait_for_version(3, 200)


@pytest.mark.parametrize("seed", range(3))
def test_sample_holds_a_set_that_the_rule_permits(seed):
    layout = dataclasses.replace(LAYOUT, sample_size=7, min_survivors=7)
    with open_world(seed, layout) as world:
        world.wait_for_version(1, 100)
        world.checker.is_exclusion_allowed = True
        state = world.checker.state.replace_known_sums(KnownSums((), (pack_indexes(range(7)),)))
        world.commit_entry(world.leader, state)
        faults.crash(world, world.leader, 10)

        world.wait_for_version(2, 200)

        assert list_abort_reasons(world) == []
        assert world.checker.survivor_sets[-1] == set(range(7))


def test_diverged_versions_do_not_constrain_the_rounds_after_a_revert():
    with open_world(0, LAYOUT) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        world.checker._check_retry_rule = lambda run: None  # It infers from survivors alone.
        world.workload.scales_by_version = {1: 20.0}
        world.wait_for_version(2, 300)
        world.sites[0].crash()
        world.wait_for_version(3, 300)
        world.sites[0].boot()
        set_base(world, 1)

        world.wait_for_version(5, 400)

        assert world.checker.survivor_sets[-2:] == [ALL_SITES, ALL_SITES]


def test_rule_follows_a_version_that_only_small_sites_missed():
    with open_world(0, LAYOUT) as world:
        create_result = world.workload.create_result

        def create_skewed_result(index, version, base_values):
            result = create_result(index, {3: 1, 4: 2}.get(version, version), base_values)
            return dataclasses.replace(result, sample_count=2 if index < 3 else 1000)

        world.workload.create_result = create_skewed_result
        world.wait_for_version(3, 300)
        world.checker.is_exclusion_allowed = True
        world.workload.bugs_by_site = dict.fromkeys(range(3), faults.raise_error)
        set_base(world, 1)
        world.wait_for_version(4, 200)
        world.workload.bugs_by_site = {7: faults.raise_error}

        world.wait_for_version(5, 200)

        assert [len(item) for item in world.checker.survivor_sets[-2:]] == [5, 5]


def test_held_upload_counts_after_its_site_has_left():
    with open_reverted_world() as world:
        delay_training(world, [0], 30)
        deferred_sites = wait_for_deferred_sites(world)
        world.run_for(2)
        world.sites[max(deferred_sites)].crash()

        world.wait_for_version(3, 100)

        assert world.checker.survivor_sets[-1] == ALL_SITES


SMALL_STAGING_LAYOUT = dataclasses.replace(LAYOUT, replica_count=1, parameter_count=2**14)


def get_limited_free_size(staging):
    sizes = (path.stat().st_size for path in staging._directory.rglob("*.part"))
    return 10 * SMALL_STAGING_LAYOUT.parameter_count - sum(sizes)  # The budget holds one upload.


async def fail_late(result):
    await asyncio.sleep(30)
    return await faults.raise_error(result)


@pytest.mark.parametrize(("failing_sites", "expected_count"), [([], 8), ([0], 5)])
def test_held_uploads_do_not_block_a_small_staging_area(monkeypatch, failing_sites, expected_count):
    monkeypatch.setattr(Staging, "get_free_size", get_limited_free_size)
    with open_reverted_world(layout=SMALL_STAGING_LAYOUT) as world:
        world.workload.bugs_by_site = dict.fromkeys(failing_sites, fail_late)

        world.wait_for_version(3, 200)

        assert len(list_abort_reasons(world)) <= len(failing_sites)
        assert len(world.checker.survivor_sets[-1]) == expected_count
        assert Exclusion.MISSED_DEADLINE not in world.checker.attempts[-1].exclusions


@contextlib.contextmanager
def open_world_with_aborted_vector(layout=LAYOUT):
    """All sites vanished in the phase `publish` of attempt 2, and are still down."""
    with open_world(0, layout) as world:
        world.wait_for_version(1, 100)
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        world.is_refusal_allowed = False
        assert world.run_for(100, lambda: world.phase == "publish")
        for site in world.sites:
            site.crash()
        assert world.run_for(100, lambda: list_abort_reasons(world))
        yield world


def change_results(world, indexes):
    create_result = world.workload.create_result

    def create_changed_result(index, version, base_values):
        return create_result(index, version + 100 * (index in indexes), base_values)

    world.workload.create_result = create_changed_result


@pytest.mark.parametrize(
    "has_records",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, reason="SEC-11: no copy of the set exists")
        ),
    ],
)
def test_leader_learns_a_forgotten_sum_from_the_sites(monkeypatch, has_records):
    if not has_records:  # As for a sum from before release 0.3.0, or beyond the last 256 bases.
        monkeypatch.setattr("secagg.site.guard.insert_record", lambda records, record: ())
    with open_world_with_aborted_vector() as world:
        state = world.checker.state.replace_known_sums(KnownSums())
        world.commit_entry(world.leader, state)
        faults.crash(world, world.leader, 10)
        for site in world.sites[1:]:
            site.boot()

        world.wait_for_version(2, 200)

        assert len(world.checker.survivor_sets[-1]) == 5


@pytest.mark.parametrize(("changed_sites", "expected_count"), [({3}, 5), (ALL_SITES, 8)])
def test_equal_set_does_not_show_the_change_of_one_retrained_site(changed_sites, expected_count):
    with open_world_with_aborted_vector() as world:
        change_results(world, changed_sites)
        for site in world.sites:
            site.boot()

        world.wait_for_version(2, 200)

        assert len(world.checker.survivor_sets[-1]) == expected_count
        exclusions = world.checker.attempts[2].exclusions
        assert set(parse_indexes(exclusions[Exclusion.RESULT_CHANGED])) == changed_sites


@pytest.mark.parametrize("repeated_count", [0, 1])
def test_result_that_no_opened_vector_holds_may_change_after_a_revert(repeated_count):
    with open_reverted_world(2 + repeated_count, Layout(back_to_back=False)) as world:
        world.wait_for_version(2 + 2 * repeated_count, 200)
        world.sites[0].crash()
        assert world.run_for(200, lambda: AbortReason.RETRY_RULE in list_abort_reasons(world))
        world.sites[1].crash()
        change_results(world, {1})
        for site in world.sites[:2]:
            site.boot()

        world.wait_for_version(3 + 2 * repeated_count, 200)

        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}


def test_result_must_not_change_after_a_vector_that_only_the_sites_remember(monkeypatch):
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(1, 100)
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        plan_step = RevealPlanner.plan_step

        def abort_and_forget(planner, view, now):
            step = plan_step(planner, view, now)
            if step is None or view.run.state.phase != "publish" or view.state.abort_count:
                return step
            proposal = abort_for_deadline(view.state, view.run, now)
            state = replace(proposal.state.replace_known_sums(KnownSums()), opened_base=None)
            return dataclasses.replace(proposal, state=state)

        monkeypatch.setattr(RevealPlanner, "plan_step", abort_and_forget)
        assert world.run_for(200, lambda: list_abort_reasons(world))
        world.sites[3].crash()
        change_results(world, {3})
        world.sites[3].boot()

        world.wait_for_version(2, 200)

        assert len(world.checker.survivor_sets[-1]) == 5


def test_changed_result_of_a_late_site_is_accepted_with_the_others():
    with open_world_with_aborted_vector(Layout(back_to_back=False)) as world:
        change_results(world, {0, 1, 2, 3})
        for site in world.sites[1:]:
            site.boot()
        assert world.run_for(300, lambda: AbortReason.RETRY_RULE in list_abort_reasons(world))
        world.sites[0].boot()

        world.wait_for_version(2, 300)

        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}


def test_refusal_names_no_missing_site_if_a_result_has_changed():
    with open_world_with_aborted_vector(Layout(back_to_back=False)) as world:
        change_results(world, {0})
        for site in world.sites:
            site.boot()

        assert world.run_for(300, lambda: AbortReason.RETRY_RULE in list_abort_reasons(world))

        assert "have trained again" in world.checker.attempts[-1].abort_message


def test_sites_honor_the_waiver_of_the_authority():
    with open_world_with_aborted_vector(Layout(back_to_back=False)) as world:
        world.checker._check_retry_rule = lambda run: None
        for site in world.sites[1:]:
            site.boot()
        assert world.run_for(100, lambda: AbortReason.RETRY_RULE in list_abort_reasons(world))
        assert world.run_for(100, lambda: world.phase == "upload")

        lines = call_client(world, lambda client: waive_known_sums(client, world.federation))
        world.wait_for_version(2, 100)

        assert "site_ids=['site-1']" in lines[1]
        assert world.checker.survivor_sets[-1] == {1, 2, 3}


@pytest.mark.parametrize("is_history_lost", [False, True])
def test_waiver_during_the_lookup_of_the_history_waives_only_its_sets(monkeypatch, is_history_lost):
    find_known_sums, is_released = SumHistory.find_known_sums, False

    async def find_when_released(history, view):
        while not is_released:
            await asyncio.sleep(0.1)
        if is_history_lost:
            raise UnavailableError("no replica has the evidence")
        return await find_known_sums(history, view)

    monkeypatch.setattr(SumHistory, "find_known_sums", find_when_released)
    with open_reverted_world() as world:
        lines = call_client(world, lambda client: waive_known_sums(client, world.federation))
        is_released = True

        assert "the 0 survivor set(s)" in lines[0]
        assert world.run_for(5, lambda: not world.checker.state.needs_known_sums)
        assert len(world.checker.state.revealed_sets) == (not is_history_lost)
        world.wait_for_version(3, 200)


def test_history_does_not_permit_a_set_that_only_an_equivalent_model_has():
    with open_reverted_world(3) as world:
        world.wait_for_version(4, 100)
        digest, trailer_set = get_manifest(world, 4).model.digest, pack_indexes(range(7))
        key = get_revealed_set_key(digest, 1) + TRAILER_KEY_SUFFIX
        world.commit_entry(world.leader, records={key: trailer_set})
        set_base(world, 0)
        set_base(world, 4)

        world.wait_for_version(5, 200)

        assert len(world.checker.survivor_sets[-1]) == 5


@pytest.mark.parametrize("repeated_count", [0, 1])
def test_nearly_equal_replacement_counts_the_sums_on_its_original(repeated_count):
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(2 + repeated_count, 200 + 100 * repeated_count)
        path = world.federation.path / "downloaded.safetensors"
        call_client(world, lambda client: client.download_model(path, 1))
        save_file({"weight": np.nextafter(load_file(path)["weight"], np.float32(0))}, path)
        world.checker.is_exclusion_allowed = True
        if repeated_count:
            set_base(world, path)
            world.wait_for_version(4, 200)
            world.sites[0].crash()
        else:
            world.sites[0].crash()
            set_base(world, path)

        world.wait_for_version(3 + 2 * repeated_count, 200)

        assert len(world.checker.survivor_sets[-1]) == 5


@pytest.mark.parametrize("reason", [AbortReason.DEADLINE_PASSED, AbortReason.UPDATE_SCALE_CHANGED])
def test_retry_with_another_sample_compares_the_replacement(monkeypatch, reason):
    """Sites 0 to 7 hold the earlier sum. Only sites 8 to 15 are in the aborted attempt."""

    def select_sample(view, *arguments):
        is_first_attempt = view.state.signed_base and not view.state.abort_count
        return list(range(8, 16) if is_first_attempt else range(8))

    main_run_sizes = []

    def abort_first_main_run(state, view, *arguments):
        if state.signed_base and view.context.descriptor.kind is RunKind.MAIN:
            main_run_sizes.append((state.scales, state.typical_sizes))
        if view.context.sample[0] == 8 and view.context.descriptor.kind is RunKind.MAIN:
            return abort_attempt(state, view, reason, "injected abort", arguments[-1])
        return certify_survivors(state, view, *arguments)

    monkeypatch.setattr("secagg.protocol.rounds.scheduling.select_permitted_sample", select_sample)
    monkeypatch.setattr(
        "secagg.protocol.rounds.transitions.certify_survivors", abort_first_main_run
    )
    with open_world(0, dataclasses.replace(LAYOUT, site_count=16)) as world:
        world.wait_for_version(2, 200)
        path = world.federation.path / "downloaded.safetensors"
        call_client(world, lambda client: client.download_model(path, 1))
        save_file({"weight": np.nextafter(load_file(path)["weight"], np.float32(0))}, path)
        world.checker.is_exclusion_allowed = True
        world.sites[0].crash()
        set_base(world, path)

        world.wait_for_version(3, 300)

        assert list_abort_reasons(world) == [reason]
        assert main_run_sizes[0] == main_run_sizes[1]
        assert len(world.checker.survivor_sets[-1]) == 5


def replace_by_edited_version(world, version, edit_values):
    path = world.federation.path / "downloaded.safetensors"
    call_client(world, lambda client: client.download_model(path, version))
    save_file({"weight": edit_values(load_file(path)["weight"])}, path)
    world.checker.is_exclusion_allowed = True
    set_base(world, path)


@pytest.mark.parametrize("has_records", [True, False])
def test_survivors_on_an_unrecognized_replacement_differ_from_every_earlier_set(
    monkeypatch, has_records
):
    if not has_records:  # As after an upgrade.
        monkeypatch.setattr("secagg.site.base_records._MAX_RECORD_COUNT", 1)
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(2, 200)
        world.checker.is_exclusion_allowed = True
        world.sites[1].crash()
        world.wait_for_version(3, 200)
        world.sites[1].boot()
        world.sites[0].crash()
        replace_by_edited_version(world, 1, lambda values: 0.3 * values[1:] + 100)

        world.wait_for_version(4, 200)

        *earlier_sets, survivors = world.checker.survivor_sets
        assert min(len(item ^ survivors) for item in earlier_sets if item) == 3


@pytest.mark.parametrize("restarts_leader", [False, True])
@pytest.mark.parametrize(("failing_sites", "expected_count"), [([], 8), ([0], 5), ([0, 1], 5)])
def test_dropout_after_an_early_release_exposes_no_site(
    monkeypatch, failing_sites, expected_count, restarts_leader
):
    monkeypatch.setattr(Staging, "get_free_size", get_limited_free_size)
    with open_world(0, SMALL_STAGING_LAYOUT) as world:
        world.wait_for_version(2, 200)
        world.workload.bugs_by_site = dict.fromkeys(failing_sites, fail_late)
        replace_by_edited_version(world, 1, lambda values: 0.3 * values[1:] + 100)
        if restarts_leader:
            wait_for_deferred_sites(world)
            world.run_for(5)
            faults.crash(world, world.leader, 1)

        world.wait_for_version(3, 300)

        assert len(world.checker.survivor_sets[-1]) == expected_count
        assert list_abort_reasons(world) == [AbortReason.RETRY_RULE] * bool(failing_sites)


@pytest.mark.parametrize(("repeated_count", "extends_head"), [(0, False), (1, False), (1, True)])
def test_small_federation_waits_for_a_dropout_after_reset_rows(repeated_count, extends_head):
    with open_world(0, Layout(back_to_back=False, parameter_count=1000)) as world:
        create_result = world.workload.create_result
        world.workload.create_result = lambda index, version, values: create_result(
            index, {3: 1, 4: 2}.get(version, version), values
        )
        world.wait_for_version(3, 300)
        replace_by_edited_version(
            world, 1, lambda values: np.pad(values[300:990], (300, 0), constant_values=-50)
        )
        world.wait_for_version(3 + repeated_count, 200)
        if extends_head:
            replace_by_edited_version(world, 4, lambda values: np.pad(values, (0, 5)))
        world.sites[0].crash()
        assert world.run_for(200, lambda: AbortReason.RETRY_RULE in list_abort_reasons(world))
        world.sites[0].boot()

        world.wait_for_version(4 + repeated_count, 200)

        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}


@pytest.mark.parametrize("appended_count", [0, 100])
def test_extension_of_the_head_does_not_wait_for_a_dropout(appended_count):
    with open_world(0, Layout(back_to_back=False, parameter_count=1000)) as world:
        world.wait_for_version(3, 300)
        world.sites[0].crash()
        replace_by_edited_version(world, 3, lambda values: np.pad(values, (0, appended_count)))

        world.wait_for_version(5, 300)

        assert AbortReason.RETRY_RULE not in list_abort_reasons(world)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SEC-11: no site can rank a model without a record"
)
def test_edit_without_records_exposes_no_site_that_also_missed_the_newest_version(monkeypatch):
    monkeypatch.setattr("secagg.site.base_records._MAX_RECORD_COUNT", 1)
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(2, 200)
        world.checker.is_exclusion_allowed = True
        world.sites[0].crash()
        world.wait_for_version(3, 200)
        replace_by_edited_version(world, 1, lambda values: np.pad(values, (0, 1)))

        world.wait_for_version(4, 200)

        assert world.checker.survivor_sets[-1] != ALL_SITES - {0}


def test_leader_avoids_an_equal_set_that_the_members_refuse(monkeypatch):
    """The leader's history holds all sites as revealed. Only the sites know a close trailer."""
    monkeypatch.setattr(
        "secagg.site.base_records.find_known_sums",
        lambda records, context, base: KnownSums(
            (), (pack_indexes(range(7)),) if context.descriptor.signed_base else ()
        ),
    )
    with open_reverted_world() as world:
        world.wait_for_version(3, 200)

        assert len(world.checker.survivor_sets[-1]) == 5
        assert AbortReason.TOO_FEW_MEMBERS not in list_abort_reasons(world)


def test_reported_sum_outlasts_the_records_of_the_sites(monkeypatch):
    with open_world(0, LAYOUT) as world:
        world.wait_for_version(1, 100)
        world.checker.is_exclusion_allowed = True
        lost_set = pack_indexes(range(5))
        with monkeypatch.context() as patch:
            patch.setattr(
                "secagg.site.base_records.find_known_sums", lambda *_: KnownSums((lost_set,))
            )
            world.wait_for_version(2, 100)

        set_base(world, 1)

        assert world.run_for(100, lambda: lost_set in world.checker.state.revealed_sets)


@pytest.mark.xfail(strict=True, reason="SEC-12: a site compares its results only under one head")
def test_equal_set_after_a_revert_does_not_show_one_changed_site():
    with open_reverted_world() as world:
        create_result = world.workload.create_result
        world.workload.create_result = lambda index, _, base_values: create_result(
            index, 100 if index == 3 else 1, base_values
        )

        world.wait_for_version(3, 200)

        assert world.checker.survivor_sets[-1] != ALL_SITES


def test_retry_covers_a_failing_site_that_a_combination_of_sums_isolates():
    async def fail_training(result):
        raise RuntimeError("injected training failure")

    layout = dataclasses.replace(LAYOUT, site_count=15, sample_size=15, min_survivors=8)
    with open_reverted_world(layout=layout) as world:
        for version, absent in enumerate(([2, 3, 6], [0, 1, 5]), 3):
            for index in absent:
                world.sites[index].crash()
            world.wait_for_version(version, 200)
            for index in absent:
                world.sites[index].boot()
            set_base(world, 1)
        for index in (0, 2, 3, 4, 5):
            world.sites[index].crash()
        world.workload.bugs_by_site[1] = fail_training

        world.wait_for_version(5, 300)

        assert list_abort_reasons(world).count(AbortReason.RETRY_RULE) == 1
        assert len(world.checker.survivor_sets[-1]) == 8
