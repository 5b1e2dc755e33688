"""Retries after an opened vector, and rounds on a repeated base, on a running federation."""

import asyncio
import contextlib
import dataclasses
import functools

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from secagg.administration.control.base_change import change_base
from secagg.administration.control.waivers import waive_known_sums
from secagg.coordinator.ingest.staging import Staging
from secagg.errors import ConfigurationError
from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.rounds.phases.reveal import RevealPlanner
from secagg.protocol.rounds.transitions import abort_for_deadline
from tests.deterministic import faults
from tests.deterministic.checker import parse_bitmap, parse_indexes
from tests.deterministic.federation import Layout
from tests.deterministic.test_base_changes import call_client, list_abort_reasons, set_base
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


def write_edited_version(world, version, edit_values):
    path = world.federation.path / "downloaded.safetensors"
    call_client(world, lambda client: client.download_model(path, version))
    save_file({"weight": edit_values(load_file(path)["weight"])}, path)
    return path


EDITS = {
    "revert": None,
    "copy": lambda values: values,
    "nearly_equal": lambda values: np.nextafter(values, np.float32(0)),
    "unrecognizable": lambda values: 0.3 * values[1:] + 100,
    "extension": lambda values: np.pad(values, (0, 5)),
}


def create_source(world, version, edit_name):
    edit_values = EDITS[edit_name]
    return write_edited_version(world, version, edit_values) if edit_values else version


@pytest.mark.parametrize("edit_name", EDITS)
def test_repeated_base_is_refused_unless_the_authority_accepts_the_disclosure(edit_name):
    async def expect_refusal(client):
        with pytest.raises(ConfigurationError, match="--accept-disclosure"):
            await change_base(client, world.federation, source)

    with open_world(0, LAYOUT) as world:
        world.wait_for_version(2, 200)
        source = create_source(world, 1, edit_name)

        call_client(world, expect_refusal)

        assert world.checker.state.signed_base is None
        world.wait_for_version(3, 100)


@pytest.mark.parametrize("edit_name", EDITS)
@pytest.mark.parametrize("layout", [LAYOUT, Layout(back_to_back=False)], ids=["8_sites", "4_sites"])
def test_dropout_after_an_accepted_base_costs_no_attempt_and_no_other_site(layout, edit_name):
    with open_world(0, layout) as world:
        world.wait_for_version(2, 200)
        world.checker.faulty_sites = {0}
        world.sites[0].crash()
        set_base(world, create_source(world, 1, edit_name))

        world.wait_for_version(4, 200)

        assert list_abort_reasons(world) == []
        assert world.checker.survivor_sets[-2:] == [set(range(1, layout.site_count))] * 2


@pytest.mark.parametrize("edit_name", ["revert", "nearly_equal"])
def test_all_sites_count_after_a_return_to_a_version_that_two_sites_missed(edit_name):
    with open_world(0, dataclasses.replace(LAYOUT, min_survivors=6)) as world:
        world.wait_for_version(1, 100)
        world.checker.faulty_sites = {0, 1}
        world.workload.bugs_by_site = dict.fromkeys((0, 1), faults.raise_error)
        world.wait_for_version(2, 100)
        world.workload.bugs_by_site.clear()
        set_base(world, create_source(world, 1, edit_name))

        world.wait_for_version(3, 100)

        assert list_abort_reasons(world) == []
        assert world.checker.survivor_sets[-1] == ALL_SITES


def test_upload_after_a_replacement_outlasts_its_site_and_its_node():
    def is_committed():
        run = world.checker.state.attempt and world.checker.state.attempt.run
        return run and any(7 in parse_bitmap(item.members) for item in run.checkpoints)

    with open_world(0, dataclasses.replace(LAYOUT, parameter_count=2**15)) as world:
        world.checker.max_error = 2e-4
        world.wait_for_version(2, 200)
        world.sites[0].uplink.bytes_per_second = 10_000
        set_base(world, create_source(world, 1, "unrecognizable"))
        assert world.run_for(100, is_committed)
        assert world.phase == "upload"

        world.sites[7].crash()
        faults.replace_disk(world, world.nodes_by_site[world.sites[7]], 1000)
        world.wait_for_version(3, 100)

        assert world.checker.survivor_sets[-1] == ALL_SITES


SMALL_STAGING_LAYOUT = dataclasses.replace(LAYOUT, replica_count=1, parameter_count=2**14)


def get_limited_free_size(staging):
    sizes = (path.stat().st_size for path in staging._directory.rglob("*.part"))
    return 10 * SMALL_STAGING_LAYOUT.parameter_count - sum(sizes)  # The budget holds one upload.


async def fail_late(result):
    await asyncio.sleep(30)
    return await faults.raise_error(result)


@pytest.mark.parametrize("failing_sites", [[], [0], [0, 1]])
@pytest.mark.parametrize("restarts_leader", [False, True])
def test_small_staging_area_counts_every_upload(monkeypatch, failing_sites, restarts_leader):
    monkeypatch.setattr(Staging, "get_free_size", get_limited_free_size)
    with open_reverted_world(layout=SMALL_STAGING_LAYOUT) as world:
        world.workload.bugs_by_site = dict.fromkeys(failing_sites, fail_late)
        if restarts_leader:
            assert world.run_for(200, lambda: world.phase == "upload")
            faults.crash(world, world.leader, 1)

        world.wait_for_version(3, 200)

        assert list_abort_reasons(world) == []
        assert world.checker.survivor_sets[-1] == ALL_SITES - set(failing_sites)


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


@contextlib.contextmanager
def open_world_with_forgotten_vector(monkeypatch):
    """The members opened the vector of attempt 2, and the state lost that, as in a restore."""
    plan_step = RevealPlanner.plan_step

    def abort_and_forget(planner, view, now):
        step = plan_step(planner, view, now)
        if step is None or view.run.state.phase != "publish" or view.state.abort_count:
            return step
        proposal = abort_for_deadline(view.state, view.run, now)
        return dataclasses.replace(proposal, state=replace(proposal.state, revealed_sets=()))

    with open_world(0, LAYOUT) as world:
        world.wait_for_version(1, 100)
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        monkeypatch.setattr(RevealPlanner, "plan_step", abort_and_forget)
        assert world.run_for(200, lambda: list_abort_reasons(world))
        yield world


def test_leader_learns_a_forgotten_sum_from_the_sites(monkeypatch):
    with open_world_with_forgotten_vector(monkeypatch) as world:
        world.sites[0].crash()
        faults.crash(world, world.leader, 10)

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


@pytest.mark.parametrize("loses_leader", [False, True])
@pytest.mark.parametrize("absent_count", [0, 1, 2, 3])
def test_retry_repeats_the_opened_set_or_differs_by_three_sites(absent_count, loses_leader):
    with open_world_with_aborted_vector() as world:
        if loses_leader:
            faults.crash(world, world.leader, 1000)
        for site in world.sites[absent_count:]:
            site.boot()

        world.wait_for_version(2, 200)

        assert len(list_abort_reasons(world)) == 1
        assert len(world.checker.survivor_sets[-1]) == (5 if absent_count else 8)


def test_retry_leaves_out_sites_before_the_size_sum():
    with open_world_with_aborted_vector() as world:
        for site in world.sites[1:]:
            site.boot()
        assert world.run_for(200, lambda: world.phase == "size_confirm")

        assert len(parse_bitmap(world.checker.state.attempt.run.sum_statement.reporters)) == 5


def test_result_that_no_opened_vector_holds_may_change():
    with open_world(0, Layout(back_to_back=False)) as world:
        world.wait_for_version(1, 100)
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        assert world.run_for(100, lambda: world.phase == "upload")
        for site in world.sites[:2]:
            site.crash()
        assert world.run_for(100, lambda: list_abort_reasons(world))
        change_results(world, {1})
        for site in world.sites[:2]:
            site.boot()

        world.wait_for_version(2, 200)

        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}


def test_result_must_not_change_after_a_vector_that_only_the_sites_remember(monkeypatch):
    with open_world_with_forgotten_vector(monkeypatch) as world:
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


@pytest.mark.parametrize("lost_sites", [{0}, {0, 1, 2}])
def test_site_without_its_record_repeats_no_opened_set(lost_sites):
    """Only one result has changed, so the other sites without a record would not hide it."""
    with open_world_with_aborted_vector(Layout(back_to_back=False)) as world:
        change_results(world, {0})
        for index in lost_sites:
            (world.sites[index].directory.data_directory / "guard.bin").unlink()
        for site in world.sites:
            site.boot()

        assert world.run_for(300, lambda: len(list_abort_reasons(world)) >= 4)

        exclusions = world.checker.attempts[-1].exclusions
        assert set(parse_indexes(exclusions[Exclusion.RESULT_UNKNOWN])) == lost_sites
        assert world.checker.state.head_manifest.version == 1
        world.checker._record_opened_vector = lambda run: None
        call_client(world, lambda client: waive_known_sums(client, world.federation))
        world.wait_for_version(2, 200)


def test_sites_honor_the_waiver_of_the_authority():
    with open_world_with_aborted_vector(Layout(back_to_back=False)) as world:
        world.checker._record_opened_vector = lambda run: None
        for site in world.sites[1:]:
            site.boot()
        assert world.run_for(100, lambda: AbortReason.RETRY_RULE in list_abort_reasons(world))
        assert world.run_for(100, lambda: world.phase == "report")

        lines = call_client(world, lambda client: waive_known_sums(client, world.federation))
        world.wait_for_version(2, 100)

        assert "site_ids=['site-1']" in lines[1]
        assert world.checker.survivor_sets[-1] == {1, 2, 3}


@pytest.mark.xfail(strict=True, reason="SEC-12: a site compares its results only under one head")
def test_equal_set_after_a_revert_does_not_show_one_changed_site():
    with open_reverted_world() as world:
        create_result = world.workload.create_result
        world.workload.create_result = lambda index, _, base_values: create_result(
            index, 100 if index == 3 else 1, base_values
        )

        world.wait_for_version(3, 200)

        assert world.checker.survivor_sets[-1] != ALL_SITES


@pytest.mark.parametrize("seed", range(3))
def test_retry_samples_the_only_permitted_set(monkeypatch, seed):
    abort_first_publication(monkeypatch)
    layout = Layout(site_count=8, sample_size=6, min_survivors=6, back_to_back=False)
    with open_world(seed, layout) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True

        world.wait_for_version(1, 200)

        assert list_abort_reasons(world) == [AbortReason.DEADLINE_PASSED]


def abort_first_publication(monkeypatch):
    plan_step = RevealPlanner.plan_step

    def plan_abort(planner, view, now):
        step = plan_step(planner, view, now)
        if step is None or view.run.state.phase != "publish" or view.state.abort_count:
            return step
        return abort_for_deadline(view.state, view.run, now)

    monkeypatch.setattr(RevealPlanner, "plan_step", plan_abort)


@pytest.mark.parametrize("site_count", [5, 6])
@pytest.mark.parametrize("fault", ["changed_result", "lost_guard", "failing_trainer", "crash"])
def test_retry_samples_spare_sites_if_the_opened_set_cannot_repeat(monkeypatch, fault, site_count):
    abort_first_publication(monkeypatch)
    layout = Layout(site_count=site_count, sample_size=4, min_survivors=3, back_to_back=False)
    with open_world(0, layout) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        assert world.run_for(100, lambda: list_abort_reasons(world))
        index = min(parse_indexes(world.checker.state.revealed_sets[-1]))
        world.sites[index].crash()
        if fault == "changed_result":
            change_results(world, {index})
        elif fault == "lost_guard":
            (world.sites[index].directory.data_directory / "guard.bin").unlink()
        elif fault == "failing_trainer":
            world.workload.bugs_by_site[index] = faults.raise_error
        if fault != "crash":
            world.sites[index].boot()

        world.wait_for_version(1, 200)

        assert index not in world.checker.survivor_sets[-1]
        assert len(list_abort_reasons(world)) <= 3


def test_repeated_update_keeps_the_metrics_of_its_first_report(monkeypatch):
    abort_first_publication(monkeypatch)

    def set_losses(losses):
        async def add_loss(loss, result):
            return dataclasses.replace(result, metrics={"loss": loss})

        for index, loss in enumerate(losses):
            world.workload.bugs_by_site[index] = functools.partial(add_loss, loss)

    with open_world(0, Layout(back_to_back=False)) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        set_losses([1.0] * 4)
        assert world.run_for(100, lambda: list_abort_reasons(world))
        world.sites[0].crash()
        set_losses([9.0])
        world.sites[0].boot()

        world.wait_for_version(1, 200)

        assert world.checker.survivor_sets[-1] == {0, 1, 2, 3}
        assert world.checker.state.head_manifest.metrics["loss"] == pytest.approx(1.0)


def test_repeated_update_has_its_new_metrics_if_no_vector_was_opened():
    async def add_loss(result):
        return dataclasses.replace(result, metrics={"loss": loss})

    with open_world(0, Layout(back_to_back=False)) as world:
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        loss, world.workload.bugs_by_site = 1000.0, dict.fromkeys(range(4), add_loss)
        assert world.run_for(100, lambda: world.phase == "size_confirm")
        for site in world.sites:
            site.crash()
        assert world.run_for(100, lambda: list_abort_reasons(world))
        loss = 2.0
        for site in world.sites:
            site.boot()

        world.wait_for_version(1, 200)

        assert world.checker.state.head_manifest.metrics["loss"] == pytest.approx(2.0)
