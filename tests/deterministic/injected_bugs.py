"""Bugs in the production code. Each function applies one with pytest's `monkeypatch`."""

import dataclasses

from msgspec.structs import replace

from secagg.concurrency import wait_until_cancelled
from secagg.coordinator.leader import leadership, publication
from secagg.coordinator.leader.state_store import StateRecord
from secagg.coordinator.ledger import writer
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.replica_links import ReplicaLinks
from secagg.errors import ProtocolError
from secagg.protocol import member
from secagg.protocol.descriptor import RunContext
from secagg.protocol.member import CommitteeMember
from secagg.protocol.participant import Participant
from secagg.protocol.rounds import leader, requests, transitions
from secagg.protocol.rounds.phases import small_sums
from secagg.protocol.rounds.reporter_selection import ReporterSelection
from secagg.protocol.rounds.retry_rule import RetryRule
from secagg.protocol.rounds.state import Phase
from secagg.protocol.sharing import shares
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.vector import decoding
from secagg.protocol.wire import encode, pack_positions
from secagg.storage.ledger.directory import LedgerDirectory, open_node_ledger
from tests.deterministic import checker
from tests.deterministic.environment import get_process_loop
from tests.deterministic.store import StoreCluster


def _change_proposed_state(monkeypatch, module, transition_name, change_state):
    transition = getattr(module, transition_name)

    def propose_changed_state(*arguments, **options):
        proposal = transition(*arguments, **options)
        return dataclasses.replace(proposal, state=change_state(proposal.state))

    monkeypatch.setattr(module, transition_name, propose_changed_state)


def _change_published_manifest(monkeypatch, change_manifest):
    def change_head(state):
        return replace(state, head=encode(change_manifest(state.head_manifest)))

    _change_proposed_state(monkeypatch, transitions, "publish_version", change_head)


def _change_inherited_attempt(monkeypatch, change_attempt):
    def change_state(state):
        return replace(state, attempt=state.attempt and change_attempt(state.attempt))

    _change_proposed_state(monkeypatch, leadership, "claim_leadership", change_state)


def skip_version(monkeypatch):
    _change_published_manifest(monkeypatch, lambda item: replace(item, version=item.version + 1))


def publish_unstored_model(monkeypatch):
    _change_published_manifest(
        monkeypatch, lambda item: replace(item, model=replace(item.model, digest=bytes(32)))
    )


def omit_directory_fsync(monkeypatch):
    monkeypatch.setattr("secagg.storage.blobs.sync_directory", lambda path: None)


def ignore_store_revision(monkeypatch):
    is_current = StoreCluster.is_current
    monkeypatch.setattr(
        StoreCluster,
        "is_current",
        lambda store, key, revision: revision > 0 or is_current(store, key, revision),
    )


def release_without_majority(monkeypatch):
    monkeypatch.setattr(writer.LedgerWriter, "_has_majority", lambda *_: True)


def replicate_before_commit(monkeypatch):
    commit_tail = writer.commit_tail

    async def write_then_commit(store, revision, entry):
        open_node_ledger(get_process_loop().machine.directory).write_entries([entry])
        return await commit_tail(store, revision, entry)

    monkeypatch.setattr(writer, "commit_tail", write_then_commit)


def claim_without_completing_tail(monkeypatch):
    initialize = writer.LedgerWriter.__init__

    def initialize_as_released(instance, ledger, store, peers, tail):
        initialize(instance, ledger, store, peers, tail)
        instance._released_id = tail.entry.id

    monkeypatch.setattr(writer.LedgerWriter, "__init__", initialize_as_released)


def broadcast_unreleased_tail(monkeypatch):
    wait_for_chain = leadership.Leadership._wait_for_chain

    async def broadcast_then_wait(replica, tail):
        replica._hub.set_state(tail.entry.job_id, tail.entry.state)
        return await wait_for_chain(replica, tail)

    monkeypatch.setattr(leadership.Leadership, "_wait_for_chain", broadcast_then_wait)


def omit_entry_directory_fsync(monkeypatch):
    monkeypatch.setattr("secagg.storage.files.sync_directory", lambda path: None)


def acknowledge_without_chain(monkeypatch):
    async def fetch_nothing(replica, entry):
        pass

    monkeypatch.setattr(LedgerReplica, "_fetch_chain", fetch_nothing)


def count_acknowledgement_of_non_member(monkeypatch):
    def has_any_majority(instance, entry):
        offsets = [item.stored_offset for item in instance._progress.values()]
        return 2 * offsets.count(entry.offset) > len(offsets)

    monkeypatch.setattr(writer.LedgerWriter, "_has_majority", has_any_majority)


def delete_entries_with_records(monkeypatch):
    write_released = LedgerDirectory.write_released

    def write_and_delete(directory, entry_id):
        write_released(directory, entry_id)
        directory.delete_entries(item for item in directory.list_ids() if item < entry_id)

    monkeypatch.setattr(LedgerDirectory, "write_released", write_and_delete)


def accept_duplicate_upload(monkeypatch):
    commit_checkpoint = leader.commit_checkpoint

    def commit_without_check(view, checkpoint):
        with monkeypatch.context() as patch:
            patch.setattr(transitions, "list_positions", lambda flags: [])
            return commit_checkpoint(view, checkpoint)

    monkeypatch.setattr(leader, "commit_checkpoint", commit_without_check)


def ignore_sample_counts(monkeypatch):
    monkeypatch.setattr("secagg.site.training._validate_sample_count", lambda _: 100)


def reveal_mask_key_of_survivor(monkeypatch):
    """The first member opens its own mask key share, while the others open its self mask."""
    answer_shares, answer_reveal = Participant.answer_shares, CommitteeMember.answer_reveal
    bundles = {}

    def record_bundle(participant, request):
        answer = answer_shares(participant, request)
        bundles[answer.run, participant.position] = answer.bundle
        return answer

    def reveal_wrong_kind(site, request):
        answer, context = answer_reveal(site, request), site._context
        if (position := site._position) != context.committee[0]:
            return answer
        ciphertext = bundles[context.digest, position][shares.COMMITMENT_BYTES :]
        secret, kind = site._sender_secrets[position], shares.ShareKind.MASK_KEY
        cipher = shares.ShareCipher(secret, context.digest, kind, position, position)
        share = cipher.decrypt_share(ciphertext[: shares.CIPHERTEXT_BYTES])
        return replace(answer, shares=share + answer.shares[len(share) :])

    monkeypatch.setattr(Participant, "answer_shares", record_bundle)
    monkeypatch.setattr(CommitteeMember, "answer_reveal", reveal_wrong_kind)


def open_sum_without_one_site(monkeypatch):
    """The first member adds the shares of another set, which isolates the omitted report."""
    add_report_shares = member.add_report_shares

    def add_all_but_last(context, statement, recipient, ciphertexts, secrets):
        if recipient == context.committee[0] and statement.kind is SumKind.BOUND:
            *senders, _ = context.list_positions(statement.reporters)
            statement = replace(statement, reporters=pack_positions(senders, context.size))
            ciphertexts = ciphertexts[: len(ciphertexts) // (len(senders) + 1) * len(senders)]
        return add_report_shares(context, statement, recipient, ciphertexts, secrets)

    monkeypatch.setattr(member, "add_report_shares", add_all_but_last)


def shrink_sum_set_on_failover(monkeypatch):
    def remove_first_site(attempt):
        if (statement := attempt.run.sum_statement) is None:
            return attempt
        bits = int.from_bytes(statement.reporters, "little")
        reporters = (bits & (bits - 1)).to_bytes(len(statement.reporters), "little")
        run = replace(attempt.run, sum_statement=replace(statement, reporters=reporters))
        return replace(attempt, run=run)

    _change_inherited_attempt(monkeypatch, remove_first_site)


def discard_plan_on_failover(monkeypatch):
    _change_inherited_attempt(
        monkeypatch, lambda attempt: replace(attempt, run=replace(attempt.run, encoding=b""))
    )


def ignore_early_limits(monkeypatch):
    """Under an early plan, an outlier gets the plan without the limits."""
    build_requests = requests._build_participant_requests

    def omit_limits(view, position):
        items = build_requests(view, position)
        return items[-1:] if view.is_early else items

    monkeypatch.setattr(requests, "_build_participant_requests", omit_limits)


def skip_early_plan_check(monkeypatch):
    monkeypatch.setattr(small_sums, "find_early_plan_error", lambda *_: None)


def ignore_min_survivors(monkeypatch):
    monkeypatch.setattr(RunContext, "find_survivor_error", lambda *_: None)


def publish_too_few_survivors(monkeypatch):
    """The earlier checks are off too, which would otherwise stop the run before its version."""
    ignore_min_survivors(monkeypatch)
    ignore_changed_site_count(monkeypatch)
    create_checker = checker.SumChecker
    monkeypatch.setattr(checker, "SumChecker", lambda min_survivors: create_checker(0))


def refuse_valid_statement(monkeypatch):
    """One member refuses, which the other members' quorum hides from every other check."""
    accept_statement = CommitteeMember._accept_statement

    def refuse_as_first_member(site, statement):
        if site._position == site._context.committee[0]:
            raise ProtocolError("the statement is invalid")
        accept_statement(site, statement)

    monkeypatch.setattr(CommitteeMember, "_accept_statement", refuse_as_first_member)


def adopt_older_state(monkeypatch):
    adopt_state = ReplicaLinks._adopt_state

    def adopt_any_state(links, link, encoded_state):
        links.states.clear()
        links.federation = None
        adopt_state(links, link, encoded_state)

    monkeypatch.setattr(ReplicaLinks, "_adopt_state", adopt_any_state)


def drop_checkpoints_on_failover(monkeypatch):
    _change_inherited_attempt(
        monkeypatch, lambda attempt: replace(attempt, run=replace(attempt.run, checkpoints=()))
    )


def abort_on_failover(monkeypatch):
    _change_inherited_attempt(monkeypatch, lambda attempt: replace(attempt, opened_at=0.0))


def disable_failover(monkeypatch):
    lead = leadership.Leadership._lead

    async def lead_first_epoch(replica, tail, writer):
        epoch = StateRecord(tail.entry.state).state.epoch
        await (wait_until_cancelled() if epoch else lead(replica, tail, writer))

    monkeypatch.setattr(leadership.Leadership, "_lead", lead_first_epoch)


def exclude_no_reporter(monkeypatch):
    """A retry then commits every upload, and cannot return to a revealed set."""
    monkeypatch.setattr(ReporterSelection, "_select_permitted_set", lambda _, available: available)


def ignore_retry_rule(monkeypatch):
    exclude_no_reporter(monkeypatch)
    monkeypatch.setattr(RetryRule, "is_permitted", lambda *_: True)


def ignore_missed_floor(monkeypatch):
    plan_rounding = decoding.plan_rounding
    monkeypatch.setattr(
        decoding,
        "plan_rounding",
        lambda *arguments, **options: dataclasses.replace(
            plan_rounding(*arguments, **options), coarse_tensor_names=()
        ),
    )


def check_trailer_after_vector(monkeypatch):
    def abort_after_opening(run, failure):
        if run.state.phase is Phase.PUBLISH:
            return create_abort(run, failure)
        return lambda leader, now: transitions.open_vector(leader.view.state, run, now)

    create_abort = publication._create_abort
    monkeypatch.setattr(publication, "_create_abort", abort_after_opening)


def ignore_changed_site_count(monkeypatch):
    def plan_without_minimum(upload_format, trailer, base, policy, **options):
        policy = replace(policy, min_changed_sites=1)
        return decoding.plan_decoding(upload_format, trailer, base, policy, **options)

    monkeypatch.setattr(publication, "plan_decoding", plan_without_minimum)


def accept_outliers(monkeypatch):
    monkeypatch.setattr("secagg.protocol.participant.validate_sizes", lambda *_: None)


def omit_exclusions(monkeypatch):
    create_record = transitions._create_record
    monkeypatch.setattr(
        transitions, "_create_record", lambda *items: replace(create_record(*items), exclusions={})
    )


def ignore_slow_replicas(monkeypatch):
    monkeypatch.setattr("secagg.protocol.health.PeerComparison.find_slow_nodes", lambda *_: {})


def ignore_slow_cpus(monkeypatch):
    monkeypatch.setattr("secagg.protocol.health.CPU_STEP_SECONDS", 1e9)


def ignore_completed_work(monkeypatch):
    monkeypatch.setattr("secagg.protocol.health.NodeSample.total_rate", 0.0)


def keep_clock_offsets_forever(monkeypatch):
    monkeypatch.setattr("secagg.coordinator.clock._WINDOW_UPDATE_COUNT", None)
