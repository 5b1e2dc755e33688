"""Whole runs in memory: dropouts in every phase, and wrong revealed shares."""

import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from secagg.protocol.rounds.state import Phase
from secagg.protocol.sharing.shamir import SHARE_BYTES
from tests.protocol.membership_fixtures import get_membership, seed_urandom
from tests.protocol.memory_run import MemoryCoordinator, compute_mean, unmask_sum


def assert_mean_is_published(coordinator, reveals, survivors):
    version = unmask_sum(coordinator.view, reveals)
    expected = compute_mean(survivors, 0, coordinator.run.base_model.get_values(0))
    assert version.model.get_values(0) == pytest.approx(expected, abs=2e-5)


def run_with_dropouts(size, min_survivors, seed):
    generator = random.Random(seed)
    order = generator.sample(range(size), size)
    counts = sorted((generator.randint(min_survivors, size) for _ in range(11)), reverse=True)
    *earlier_sets, survivors, signers, members = (order[:count] for count in counts)
    has_limits = False
    with seed_urandom(seed):
        coordinator = MemoryCoordinator(get_membership(size, min_survivors))
        for positions in earlier_sets:  # One for each phase from the keys to the bound sum.
            if coordinator.run.state.phase is Phase.BOUND_CONFIRM and not has_limits:
                coordinator.require_limits()
                has_limits = True
            coordinator.close_phase(positions)
        coordinator.close_upload(survivors)
        coordinator.close_confirm(signers)
        coordinator.open_vector()
    assert_mean_is_published(coordinator, coordinator.collect_reveals(members), survivors)


@settings(derandomize=True, deadline=None, max_examples=40)
@given(size=st.integers(4, 10), seed=st.integers(0, 2**32))
def test_dropouts_in_every_phase_give_mean_of_survivors(size, seed):
    run_with_dropouts(size, size // 2 + 1, seed)


def test_dropouts_on_sparse_ring_with_partial_committee_give_mean_of_survivors():
    parameters = get_membership(64, 52).policy.parameters
    assert not parameters.is_complete_graph and parameters.committee_size < 64

    run_with_dropouts(64, 52, 1)


@pytest.fixture(scope="module")
def revealed_run():
    with seed_urandom(0):
        coordinator = MemoryCoordinator(get_membership(7, 4))
        coordinator.advance_to_reveal([0, 1, 2, 3, 4])
        coordinator.open_vector()
    return coordinator, coordinator.collect_reveals()


@settings(derandomize=True, deadline=None)
@given(
    wrong_members=st.lists(st.sets(st.integers(0, 6), max_size=4), min_size=7, max_size=7),
    seed=st.integers(0, 2**32),
)
def test_each_secret_needs_threshold_correct_shares(revealed_run, wrong_members, seed):
    coordinator, reveals = revealed_run
    generator, shares = random.Random(seed), {key: bytearray(reveals[key]) for key in reveals}
    for sender, members in enumerate(wrong_members):
        for member in members:
            wrong_share = generator.choice([bytes(SHARE_BYTES), generator.randbytes(SHARE_BYTES)])
            shares[member][sender * SHARE_BYTES : (sender + 1) * SHARE_BYTES] = wrong_share

    if max(map(len, wrong_members)) <= 3:
        assert_mean_is_published(coordinator, shares, range(5))
    else:
        assert unmask_sum(coordinator.view, shares) is None


def test_every_bit_flip_in_one_share_is_survived(revealed_run):
    coordinator, reveals = revealed_run
    member = next(iter(reveals))
    for bit_index in range(8 * SHARE_BYTES):
        shares = bytearray(reveals[member])
        shares[6 * SHARE_BYTES + bit_index // 8] ^= 1 << bit_index % 8

        assert_mean_is_published(coordinator, {**reveals, member: shares}, range(5))
