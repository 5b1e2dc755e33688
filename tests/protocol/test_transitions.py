"""Checkpoint rules, the retry rule, and the answers that a node refuses."""

import random

import pytest
from msgspec.structs import replace

from secagg.errors import ConfigurationError, ProtocolError
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import Confirmation, RevealAnswer, SumRefusal
from secagg.protocol.operations import AbortReason, AllowRetry, ChangeMembership
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.commands import apply_command, change_base
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.requests import accept_answer
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.scheduling import get_opening_time
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import CheckpointRejectedError
from secagg.protocol.rounds.waivers import create_waiver, sign_waiver
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.signatures import sign_payload
from secagg.protocol.signed_base import sign_base
from secagg.protocol.wire import create_blob_ref, encode, pack_indexes, pack_positions
from tests.protocol.membership_fixtures import derive_signing_key, get_membership
from tests.protocol.memory_run import MemoryCoordinator, create_checkpoint


@pytest.fixture
def coordinator():
    return MemoryCoordinator(get_membership(5, 3))


def test_checkpoints_are_disjoint_idempotent_and_only_grow(coordinator):
    coordinator.advance_to_phase(Phase.UPLOAD)
    uploads = coordinator.create_uploads()

    def propose_checkpoint(source, sequence_number, positions):
        members = {position: uploads[position] for position in positions}
        checkpoint = create_checkpoint(
            coordinator.run, coordinator.blobs, members, source, sequence_number
        )
        return transitions.commit_checkpoint(coordinator.view, checkpoint)

    coordinator.commit(propose_checkpoint("first", 2, [0, 1, 2]))
    assert propose_checkpoint("first", 1, [0]) is None
    with pytest.raises(ProtocolError, match="omits a committed upload"):
        propose_checkpoint("first", 3, [0, 1, 3])
    with pytest.raises(CheckpointRejectedError) as rejection:
        propose_checkpoint("second", 1, [2, 3])
    assert rejection.value.duplicates == [2]
    coordinator.commit(
        transitions.freeze_survivors(coordinator.state, coordinator.run, {}, None, 0.0)
    )
    assert propose_checkpoint("first", 2, [0, 1, 2]) is None
    with pytest.raises(CheckpointRejectedError):
        propose_checkpoint("second", 2, [3])


def create_waiver_command(coordinator, signing_key=None):
    waiver = create_waiver(coordinator.state.base_id, coordinator.state.known_sums)
    return AllowRetry(sign_waiver(signing_key or coordinator.membership.signing_key, waiver))


def test_waiver_needs_the_authority_and_clears_only_its_own_sets_and_base(coordinator):
    coordinator.advance_to_reveal([0, 1, 2])
    coordinator.open_vector()
    coordinator.commit(transitions.abort_for_deadline(coordinator.state, coordinator.run, 1.0))
    command = create_waiver_command(coordinator)
    with pytest.raises(ProtocolError, match="invalid waiver signature"):
        apply_command(coordinator.view, create_waiver_command(coordinator, derive_signing_key("x")))
    coordinator.open_attempt()
    coordinator.advance_to_reveal([2, 3, 4])
    coordinator.open_vector()
    coordinator.commit(transitions.abort_for_deadline(coordinator.state, coordinator.run, 1.0))

    coordinator.commit(apply_command(coordinator.view, command))

    assert coordinator.state.revealed_sets == (pack_indexes([2, 3, 4]),)
    coordinator.open_attempt()
    coordinator.complete_round()
    with pytest.raises(ProtocolError, match="signed for another base"):
        apply_command(coordinator.view, command)


def test_abort_after_an_opened_vector_restricts_later_survivor_sets(coordinator):
    coordinator.advance_to_reveal([0, 1, 2])
    coordinator.open_vector()
    coordinator.commit(transitions.abort_for_deadline(coordinator.state, coordinator.run, 1.0))

    context = coordinator.membership.create_context()
    rule = RetryRule(context, coordinator.state.known_sums)
    assert rule.is_permitted({0, 1, 2})
    assert rule.list_exposed_sites({0, 1, 2, 4}) == ["site-4"]
    assert rule.is_permitted({0, 1, 3, 4})
    coordinator.commit(apply_command(coordinator.view, create_waiver_command(coordinator)))
    assert RetryRule(context, coordinator.state.known_sums).is_permitted({0, 1, 2, 4})


@pytest.mark.parametrize("opens_vector", [False, True])
def test_abort_records_what_was_opened(coordinator, opens_vector):
    coordinator.advance_to_reveal([0, 1, 2])
    if opens_vector:
        coordinator.open_vector()

    proposal = transitions.abort_for_deadline(coordinator.state, coordinator.run, 1.0)

    survivors = pack_indexes([0, 1, 2])
    assert proposal.state.revealed_sets == (survivors,) * opens_vector


def test_open_attempt_keeps_its_retry_rule_after_a_policy_change():
    coordinator = MemoryCoordinator(get_membership(9, 5, min_organizations=4))
    membership = coordinator.membership
    state = replace(coordinator.state, revealed_sets=(pack_indexes(range(9)),))
    coordinator.commit(transitions.Proposal(state))
    coordinator.close_keys()
    coordinator.advance_to_phase(Phase.UPLOAD, range(6))
    policy = replace(membership.policy, serial=1, min_organizations=3)
    command = ChangeMembership(signed_policy=sign_document(membership.signing_key, policy))
    coordinator.commit(apply_command(coordinator.view, command))
    checkpoint = create_checkpoint(coordinator.run, coordinator.blobs, coordinator.create_uploads())
    coordinator.commit(transitions.commit_checkpoint(coordinator.view, checkpoint))

    proposal = Leader(coordinator.view, random.Random(0), 0.0).plan_step(590.0)

    assert proposal.state.last_attempt.abort_reason is AbortReason.RETRY_RULE


def test_header_is_kept_only_along_a_known_line_of_training(coordinator):
    states = [coordinator.state]
    for _ in range(2):
        coordinator.complete_round()
        states.append(coordinator.state)
    first, second, third = states
    model = create_blob_ref(0, b"other tensors")
    base = sign_base(coordinator.membership.signing_key, first.head_digest, model, None)
    pending = replace(first, signed_base=base)
    trained = replace(second, head=encode(replace(second.head_manifest, signed_base=base)))

    assert first.keeps_header(first) and second.keeps_header(first)
    assert trained.keeps_header(pending)
    assert not pending.keeps_header(first)
    assert not trained.keeps_header(first) and not third.keeps_header(first)


def test_waiver_after_a_publication_keeps_the_cadence(coordinator):
    coordinator.advance_to_reveal()
    coordinator.open_vector()
    coordinator.publish_version(coordinator.collect_reveals())

    coordinator.commit(apply_command(coordinator.view, create_waiver_command(coordinator)))

    assert get_opening_time(coordinator.state) == coordinator.state.settings.round_seconds


def test_upload_from_outside_the_bound_set_is_refused(coordinator):
    coordinator.advance_to_phase(Phase.REPORT)
    coordinator.close_reports(range(4))
    coordinator.advance_to_phase(Phase.UPLOAD)
    checkpoint = create_checkpoint(coordinator.run, coordinator.blobs, coordinator.create_uploads())

    with pytest.raises(CheckpointRejectedError) as rejection:
        forged = replace(checkpoint, members=pack_positions(range(5), 5))
        transitions.commit_checkpoint(coordinator.view, forged)
    assert rejection.value.duplicates == [4]
    assert transitions.commit_checkpoint(coordinator.view, checkpoint) is not None


@pytest.mark.parametrize("source_version", [None, 0], ids=["replacement", "revert"])
def test_new_base_needs_accepted_disclosure_and_starts_a_new_round(coordinator, source_version):
    coordinator.complete_round()  # A revert needs an earlier version.
    coordinator.advance_to_reveal()
    coordinator.open_vector()

    def propose_base(**options):
        key, state = coordinator.membership.signing_key, coordinator.state
        model = state.head_manifest.model
        base = sign_base(key, state.head_digest, model, source_version, **options)
        return change_base(coordinator.view, base, 1.0)

    with pytest.raises(ConfigurationError, match="--accept-disclosure"):
        propose_base()
    state = propose_base(accepts_disclosure=True).state
    assert state.last_attempt.abort_reason is AbortReason.BASE_CHANGED
    assert not state.known_sums


def test_publication_after_deadline_becomes_abort(coordinator):
    coordinator.advance_to_reveal()
    state, run = coordinator.state, coordinator.run

    proposal = transitions.publish_version(
        state,
        run,
        (state.head_manifest.model,) * 3,
        version=None,
        now=run.attempt.deadline,
    )

    assert proposal.state.head == state.head
    assert proposal.state.last_attempt.abort_reason is AbortReason.DEADLINE_PASSED


def test_membership_change_needs_authority_later_serial_and_same_indexes(coordinator):
    membership = coordinator.membership
    roster = replace(membership.roster, serial=1)
    for key, document, expected_message in [
        (derive_signing_key("other"), roster, "invalid roster signature"),
        (membership.signing_key, replace(roster, serial=0, sites=roster.sites * 2), "serial=0"),
        (membership.signing_key, replace(roster, sites=roster.sites[::-1]), "at its index"),
    ]:
        command = ChangeMembership(signed_roster=sign_document(key, document))
        with pytest.raises((ProtocolError, ConfigurationError), match=expected_message):
            apply_command(coordinator.view, command)


def test_node_refuses_invalid_answers_and_ignores_late_ones(coordinator):
    def assert_refused(position, answer, expected_message):
        with pytest.raises(ProtocolError, match=expected_message):
            accept_answer(coordinator.run, position, answer)

    keys = coordinator.collect_answers([0])[0]
    assert_refused(1, keys, "invalid keys signature")
    payload = keys.run + bytes(32) + keys.share_key
    signature = sign_payload(coordinator.membership.identity_keys[0], "keys", payload)
    assert_refused(0, replace(keys, mask_key=bytes(32), signature=signature), "low order")
    assert not accept_answer(coordinator.run, 0, replace(keys, run=bytes(32)))
    coordinator.close_keys([0, 1, 2, 3])
    assert not accept_answer(coordinator.run, 0, keys)
    shares = coordinator.collect_answers([0])[0]
    assert_refused(4, shares, "without posting keys")
    assert_refused(1, shares, "does not commit to its mask key")
    assert_refused(0, replace(shares, bundle=shares.bundle[:-1]), "bundle has")
    coordinator.close_shares()
    report = coordinator.collect_answers([0])[0]
    assert_refused(1, report, "does not match its digest")
    assert_refused(0, replace(report, bundle=report.bundle[:-1]), "report bundle has")
    coordinator.close_reports([0, 1, 2])
    size_confirmation = coordinator.collect_answers([0])[0]
    assert_refused(1, size_confirmation, "invalid sum signature")
    assert not accept_answer(coordinator.run, 0, replace(size_confirmation, kind=SumKind.BOUND))
    coordinator.close_phase()
    assert_refused(0, replace(coordinator.collect_answers([0])[0], share=b""), "share has 0 bytes")
    for senders in ([], [3]):
        refusal = SumRefusal(keys.run, SumKind.SIZE, pack_positions(senders, 5))
        assert_refused(0, refusal, "must name senders of the size sum")
    coordinator.close_phase()
    assert_refused(0, replace(size_confirmation, kind=SumKind.BOUND), "invalid sum signature")
    coordinator.advance_to_phase(Phase.CONFIRM)
    assert_refused(0, Confirmation(keys.run, bytes(64)), "invalid statement signature")
    coordinator.close_confirm()
    assert_refused(0, RevealAnswer(keys.run, b""), "shares has 0 bytes")
