"""The upload window ends early enough for a publication as slow as the latest ones."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.publication_reserve import (
    get_extra_reserve_seconds,
    get_failover_deadline,
)
from secagg.protocol.rounds.state import SUM_CONFIRM_PHASES, SUM_REVEAL_PHASES
from secagg.protocol.settings import Settings
from secagg.protocol.vector.decoding import DecodedVersion
from tests.protocol.membership_fixtures import Membership
from tests.protocol.memory_cluster import MemoryCluster
from tests.protocol.memory_run import MemoryCoordinator, propose_publication, unmask_sum


@pytest.mark.parametrize(
    ("durations", "expected_seconds"),
    [
        pytest.param((), 0, id="unmeasured"),
        pytest.param((3, 12, 12), 0, id="within_the_default"),
        pytest.param((3, 3, 90), 0, id="one_failover"),
        pytest.param((50,), 95, id="slow"),
        pytest.param((500, 500), 170, id="limited"),
    ],
)
def test_reserve_follows_the_median_duration(durations, expected_seconds):
    state = replace(MemoryCoordinator(Membership(5, 3)).state, attempt=None)

    seconds = get_extra_reserve_seconds(replace(state, publication_seconds=durations))

    assert seconds == pytest.approx(expected_seconds)


def test_first_reserve_grows_with_the_sample():
    state = replace(MemoryCoordinator(Membership(5, 3)).state, attempt=None)

    assert get_extra_reserve_seconds(state, 600) == 0
    assert get_extra_reserve_seconds(state, 12_000) >= 30


def test_failover_leaves_a_distant_majority_more_time_than_the_measured_publications():
    state = replace(MemoryCoordinator(Membership(5, 3)).state, publication_seconds=(0.3,))
    attempt = SimpleNamespace(deadline=120.0, settings=Settings(round_seconds=120))

    assert get_failover_deadline(state, attempt, 5, 0.0) > 118
    assert get_failover_deadline(state, attempt, 5, 0.08) < 116


def test_first_reserve_grows_with_the_distance_until_a_publication_is_measured():
    state = replace(MemoryCoordinator(Membership(5, 3)).state, attempt=None)

    assert get_extra_reserve_seconds(state, 6000, 0.2) >= get_extra_reserve_seconds(state, 6000) + 9
    assert get_extra_reserve_seconds(replace(state, publication_seconds=(3,)), 6000, 0.2) == 0


@pytest.mark.parametrize("forces_early_plan", [False, True], ids=["measured", "early"])
def test_hung_trainer_is_awaited_only_while_slow_small_sums_still_fit(forces_early_plan):
    cluster = MemoryCluster(Membership(5, 3))

    def delay_small_sums(phase):
        cluster.now += 9 * (phase in (*SUM_CONFIRM_PHASES.values(), *SUM_REVEAL_PHASES.values()))

    cluster.on_phase = delay_small_sums
    cluster.run_round()
    cluster.training_seconds, cluster.forces_early_plan = {0: 10**4}, forces_early_plan

    assert cluster.run_attempt().version == 2


def test_slow_publication_fits_after_the_next_extended_upload_deadline():
    rounds = MemoryCoordinator(Membership(5, 3))
    rounds.advance_to_reveal()
    rounds.open_vector()
    version = unmask_sum(rounds.view, rounds.collect_reveals())
    assert isinstance(version, DecodedVersion)

    rounds.commit(propose_publication(rounds.view, rounds.blobs, version, 50.0))
    rounds.open_attempt()

    attempt = rounds.state.attempt
    assert (attempt.deadline - attempt.upload_deadline) / 2 > 50
    assert rounds.view.pacing.window_seconds == attempt.upload_deadline - attempt.opened_at


@pytest.mark.parametrize("is_frozen", [True, False])
def test_missed_deadline_counts_only_after_the_uploads(is_frozen):
    rounds = MemoryCoordinator(Membership(5, 3))
    if is_frozen:
        rounds.advance_to_reveal()

    proposal = transitions.abort_for_deadline(rounds.state, rounds.run, 600.0)

    assert proposal.state.publication_seconds == ((600.0,) if is_frozen else ())
