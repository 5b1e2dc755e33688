"""Seeded fault schedules of the round state machine, and planted bugs that they must find."""

from collections import Counter

import pytest
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import RunContext
from secagg.protocol.participant import Participant
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.wire import encode
from tests.protocol.schedules.checker import ViolationError
from tests.protocol.schedules.simulated_node import Node, Term
from tests.protocol.schedules.world import World

SHARD_COUNT, SHARD_SIZE = 30, 100


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
def test_schedules_keep_every_promise(shard):
    for seed in range(shard * SHARD_SIZE, (shard + 1) * SHARD_SIZE):
        try:
            World(seed).run_schedule()
        except Exception as error:
            error.add_note(f"replay with: python -m tests.protocol.schedules.world {seed}")
            raise


def test_schedule_replays_bit_for_bit():
    for seed in range(6):
        first, second = World(seed).run_schedule(), World(seed).run_schedule()

        assert (first.state, first.now, first.blobs) == (second.state, second.now, second.blobs)


def test_schedules_reach_every_fault_in_every_phase():
    counts = sum((World(seed).run_schedule().event_counts for seed in range(200)), Counter())

    for kind in ("crash", "wipe", "pause", "isolate", "rival_leader", "site_restart"):
        assert [phase for phase in Phase if not counts[kind, phase.value]] == [], kind
    assert counts["rejected_commit"] and counts["subtracted_duplicate"]


def plant_state_change(monkeypatch, transition_name, change_state):
    transition = getattr(transitions, transition_name)

    def propose_changed_state(*arguments, **options):
        proposal = transition(*arguments, **options)
        return Proposal(change_state(proposal.state), proposal.blobs, proposal.records)

    monkeypatch.setattr(transitions, transition_name, propose_changed_state)


def plant_double_count(monkeypatch):
    monkeypatch.setattr(transitions, "list_positions", lambda flags: [])


def plant_unconditional_commit(monkeypatch):
    monkeypatch.setattr(World, "is_current", lambda *_: True)


def plant_version_gap(monkeypatch):
    def skip_version(state):
        manifest = replace(state.head_manifest, version=state.head_manifest.version + 1)
        return replace(state, head=encode(manifest))

    plant_state_change(monkeypatch, "publish_version", skip_version)


def plant_publication_before_storage(monkeypatch):
    def drop_model(state):
        model = replace(state.head_manifest.model, digest=bytes(32))
        return replace(state, head=encode(replace(state.head_manifest, model=model)))

    plant_state_change(monkeypatch, "publish_version", drop_model)


def plant_wrong_weights(monkeypatch):
    monkeypatch.setattr("secagg.site.training._validate_sample_count", lambda _: 100)


def plant_lost_checkpoints(monkeypatch):
    def drop_checkpoints(state):
        if state.attempt is None:
            return state
        run = replace(state.attempt.run, checkpoints=())
        return replace(state, attempt=replace(state.attempt, run=run))

    plant_state_change(monkeypatch, "claim_leadership", drop_checkpoints)


def plant_abort_on_failover(monkeypatch):
    receive_sessions = Term.receive_sessions

    def abort_inherited_attempt(term, *arguments):
        view = term.leader.view
        if view.run and not term.links and not term.is_committing:
            term._commit(transitions.abort_for_deadline(view.state, view.run, term.world.now))
        receive_sessions(term, *arguments)

    monkeypatch.setattr(Term, "receive_sessions", abort_inherited_attempt)


def plant_second_share_kind(monkeypatch):
    """A member that is asked again also returns the mask key shares of the survivors."""
    answer_reveal = Participant.answer_reveal

    def reveal_both_kinds(participant, request):
        answer = answer_reveal(participant, request)
        run = runs[participant.context.digest]
        member_index = participant.context.topology.get_member_index(participant.position)
        entries = run._load_table(run.run.mask_key_shares).entries[member_index]
        statement = replace(request.statement, survivors=bytes(len(request.statement.survivors)))
        request = replace(request, statement=statement, ciphertexts=entries[:, :-8].tobytes())
        participant._reveal, participant.accepted_statement = None, statement
        is_repeated = participant in asked_members
        asked_members.add(participant)
        return answer_reveal(participant, request) if is_repeated else answer

    def record_run(node, sender, epoch, view):
        if view.run:
            runs[view.run.run.digest] = view.run
        receive_state(node, sender, epoch, view)

    runs, asked_members, receive_state = {}, set(), Node.receive_state
    monkeypatch.setattr(Node, "receive_state", record_run)
    monkeypatch.setattr(Participant, "answer_reveal", reveal_both_kinds)
    monkeypatch.setattr(Participant, "_accept_statement", lambda *_: None)
    monkeypatch.setattr("secagg.protocol.participant.verify_certificate", lambda *_: None)


def plant_missing_threshold(monkeypatch):
    monkeypatch.setattr(RunContext, "find_survivor_defect", lambda *_: None)
    plan_upload = Leader._plan_upload

    def freeze_early(leader, collection, now):
        if collection.view.committed.sum() == 2:
            return transitions.freeze_survivors(leader.view.state, collection.view, {}, None, now)
        return plan_upload(leader, collection, now)

    monkeypatch.setattr(Leader, "_plan_upload", freeze_early)


def plant_stale_read(monkeypatch):
    monkeypatch.setattr(Node, "is_later_state", lambda *_: True)


def plant_missing_failover(monkeypatch):
    claim_leadership = Node.claim_leadership
    monkeypatch.setattr(
        Node, "claim_leadership", lambda node: node.world.state.epoch or claim_leadership(node)
    )


@pytest.mark.parametrize(
    ("plant_bug", "expected_message"),
    [
        (plant_version_gap, "P1: a version is skipped"),
        (plant_publication_before_storage, "P1: a version was published before"),
        (plant_unconditional_commit, "P1: a version is skipped or replaced"),
        (plant_double_count, "P2: an upload is counted twice"),
        (plant_wrong_weights, "P2: the mean is wrong"),
        (plant_second_share_kind, "P3"),
        (plant_missing_threshold, "P4: too few survivors"),
        (plant_stale_read, "P5"),
        (plant_lost_checkpoints, "P6: a committed upload was lost"),
        (plant_abort_on_failover, "P6: a minority fault"),
        (plant_missing_failover, "liveness"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_schedules_find_planted_bug(monkeypatch, plant_bug, expected_message):
    plant_bug(monkeypatch)

    for seed in range(500):
        try:
            World(seed).run_schedule()
        except (ViolationError, ProtocolError) as error:
            if str(error).startswith(expected_message):
                return
    pytest.fail(f"no schedule reported {expected_message!r}")
