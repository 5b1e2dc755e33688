"""Cases in which a promise holds only in a narrower form than its wording."""

import contextlib
import dataclasses

import numpy as np
import pytest

from secagg.protocol.operations import AbortReason, Exclusion
from secagg.protocol.vector import masking, quantization
from tests.deterministic.checker import parse_indexes
from tests.deterministic.environment import get_process_loop
from tests.deterministic.test_retries import LAYOUT
from tests.deterministic.world import open_world
from tests.protocol.aggregation import Aggregation, create_gaussian_results


def mark_known_failure(reason):
    """A failed precondition raises AssertionError, which is no expected failure."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


@contextlib.contextmanager
def open_world_at_version_1(layout=LAYOUT):
    with open_world(0, layout) as world:
        world.wait_for_version(1, 100)
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        yield world


@pytest.mark.parametrize(
    "index",
    [0, pytest.param(7, marks=mark_known_failure("PROM-25: the retry check ends the search"))],
)
def test_retries_omit_and_name_a_site_that_masks_incorrectly(monkeypatch, index):
    """Its own check misses the fault, so each retry omits the next three of the eight."""
    add_masks, records = quantization.add_masks, []

    def add_corrupt_masks(words, *arguments, **options):
        add_masks(words, *arguments, **options)
        if get_process_loop().machine is world.sites[index]:
            words[0] ^= 1 << 10

    with open_world_at_version_1() as world:
        world.checker._check_outcome = lambda _, record: records.append(record)
        monkeypatch.setattr(quantization, "add_masks", add_corrupt_masks)
        monkeypatch.setattr(quantization, "verify_masks", lambda *_: None)
        assert world.run_for(1000, lambda: len(records) == 5 or world.checker.head_version == 2)

    assert all(record.ended_at - record.opened_at < LAYOUT.round_seconds for record in records)
    assert {record.abort_reason for record in records[:-1]} == {AbortReason.CHECKSUM_MISMATCH}
    if records[-1].version is None:
        pytest.fail(f"no attempt omits site {index}")
    assert index in parse_indexes(records[-1].exclusions[Exclusion.FAULT_ISOLATION])


@pytest.mark.parametrize(
    ("index", "module", "function_name"),
    [
        (0, quantization, "add_masks"),
        (7, quantization, "add_masks"),
        (7, quantization, "compute_checksum"),
        (7, masking, "pack_words"),
    ],
)
def test_site_with_a_faulty_kernel_names_itself(monkeypatch, index, module, function_name):
    """The second abort is the retry check's, because the site leaves an opened set."""
    function, records = getattr(module, function_name), []

    def compute_incorrectly(values, *arguments):
        result = function(values, *arguments)
        if get_process_loop().machine is not world.sites[index]:
            return result
        if result is None:
            values[0] ^= 1 << 10
            return None
        return result + 1 if isinstance(result, int) else bytes([result[0] ^ 4]) + result[1:]

    with open_world_at_version_1() as world:
        world.checker._check_outcome = lambda _, record: records.append(record)
        monkeypatch.setattr(module, function_name, compute_incorrectly)
        assert world.run_for(1000, lambda: len(records) == 5)

    reasons = [record.abort_reason for record in records]
    assert reasons == [AbortReason.CHECKSUM_MISMATCH, AbortReason.RETRY_RULE, None, None, None]
    for record in records[1:]:
        assert list(parse_indexes(record.exclusions[Exclusion.SELF_CHECK_FAILED])) == [index]
    assert records[-1].survivor_count == 7


@mark_known_failure("PROM-25: P3 covers one run, not a round")
def test_round_reveals_one_kind_of_share_of_each_site():
    with open_world_at_version_1(dataclasses.replace(LAYOUT, parameter_count=2**16)) as world:
        revealed_shares = world.checker.shares.revealed_shares
        earlier_runs = {run for _, run, _ in revealed_shares}
        world.workload.scales_by_site[0], world.workload.sample_counts_by_site[0] = 1000, 50_000
        assert world.run_for(300, lambda: world.phase == "upload")
        world.sites[0].crash()
        assert world.run_for(300, lambda: len(world.checker.attempts) == 2)
        assert world.checker.head_version == 1
        world.workload.scales_by_site.clear()
        world.sites[1].crash()  # Without a spare site, the retry cannot omit site 0.
        world.sites[2].crash()
        world.sites[3].crash()
        world.sites[0].boot()
        world.wait_for_version(2, 600)

    kinds = {
        is_mask_key
        for site, run, is_mask_key in revealed_shares
        if site is world.sites[0] and run not in earlier_runs
    }
    if len(kinds) > 1:
        pytest.fail("the runs for version 2 revealed both kinds of share of site 0")


@mark_known_failure("PROM-25: error_bound is the worst case, and the floor is statistical")
def test_error_bound_is_within_the_accuracy_floor():
    base = {"weight": np.zeros(2**16, np.float32)}
    results = create_gaussian_results(base, 600, 0.01, 0)
    magnitude = np.average(
        [np.abs(result.model["weight"]).max() for result in results],
        weights=[result.sample_count for result in results],
    )
    aggregation = Aggregation(base, results)

    version = aggregation.aggregate()

    aggregation.assert_accurate(version, 1e-5)
    if (relative_bound := version.error_bounds.overall / magnitude) > 1e-5:
        pytest.fail(f"{relative_bound=:.1e}, expected at most 1e-5")
