"""An honest coordinator and real participants, connected by function calls."""

import io
import random

import numpy as np
from msgspec.structs import replace

from secagg.protocol.kernel import add_masks
from secagg.protocol.messages import (
    ConfirmRequest,
    KeysRequest,
    LimitsAnswer,
    LimitsRequest,
    MemberKeys,
    ReportRequest,
    RevealRequest,
    SharesRequest,
    SumConfirmRequest,
    SumRefusal,
    SumRevealRequest,
    UploadRequest,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.operations import Exclusion
from secagg.protocol.participant import Participant
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.requests import accept_answer, build_requests
from secagg.protocol.rounds.state import Checkpoint, Phase, ShareTableRef
from secagg.protocol.rounds.view import StateView
from secagg.protocol.self_check import SelfCheckError
from secagg.protocol.settings import Settings
from secagg.protocol.sharing.keys import join_seeds
from secagg.protocol.sharing.recovery import (
    derive_pairwise_mask_removal,
    derive_self_mask_removal,
    derive_trailer_secrets,
    list_dropped_sites,
    restore_secrets,
)
from secagg.protocol.sharing.reports import SumKind, UndecryptableShareError
from secagg.protocol.sharing.shares import encode_share_table
from secagg.protocol.vector.decoding import DecodedVersion, plan_decoding
from secagg.protocol.vector.outliers import OutlierError
from secagg.protocol.vector.summation import PartialSum
from secagg.protocol.wire import (
    compute_digest,
    create_blob_ref,
    list_positions,
    pack_positions,
)
from secagg.site.training import TrainedUpdate, TrainResult
from tests.protocol.aggregation import read_upload
from tests.support.decoding import decode_version


def create_result(site_index, version, base_values):
    """Return what the site trains from `base_values`. Every site and version has its own change."""
    change = np.sin(np.arange(1, 5) * (1 + site_index + 0.37 * version)) + 1
    return TrainResult({"weight": (base_values + change).astype(np.float32)}, 100 + 7 * site_index)


def create_update(site_index, version, base_model):
    return TrainedUpdate(base_model, create_result(site_index, version, base_model.get_values(0)))


def compute_mean(site_indexes, version, base_values):
    results = [create_result(index, version, base_values) for index in site_indexes]
    values = np.array([result.model["weight"] for result in results], np.float64)
    return np.average(values, axis=0, weights=[result.sample_count for result in results])


def create_initial_state(membership, settings):
    """Return the state and its blobs."""
    state = transitions.create_initial_state(
        membership.manifest, membership.signed_policy, membership.signed_roster, settings
    ).state
    blobs = (membership.signed_roster, bytes(membership.model.data))
    return state, {compute_digest(data): data for data in blobs}


class MemorySite:
    """Answers the requests of one run as a site's agent does, and repeats its report."""

    def __init__(self, participant, base_model, update):
        self.participant = participant
        self.base_model = base_model
        self.update = update
        self.report = None

    def answer_request(self, request):
        """Return None for a request that has no answer on the control connection."""
        try:
            return self._dispatch_request(request)
        except OutlierError as error:
            return Withdrawal(request.run, WithdrawalReason.OUTLIER, error.size)
        except SelfCheckError:
            return Withdrawal(request.run, WithdrawalReason.SELF_CHECK_FAILED)
        except UndecryptableShareError as error:
            return SumRefusal(request.run, error.kind, error.senders)

    def _dispatch_request(self, request):
        participant = self.participant
        match request:
            case KeysRequest():
                return participant.answer_keys()
            case SharesRequest():
                return participant.answer_shares(request)
            case ReportRequest():
                participant.accept_report_request(request)
                self.report = self.report or participant.create_report(self.base_model, self.update)
                return self.report
            case LimitsRequest():
                return participant.answer_limits(request)
            case UploadRequest() if participant.is_upload_withheld:
                return None
            case UploadRequest():
                return participant.accept_upload_request(request)
        member = participant.get_member()
        handlers = {
            MemberKeys: member.accept_keys,
            SumConfirmRequest: member.answer_sum_confirm,
            SumRevealRequest: member.answer_sum_reveal,
            ConfirmRequest: member.answer_confirm,
            RevealRequest: member.answer_reveal,
        }
        return handlers[type(request)](request)


def store_blob(blobs, attempt, data):
    blob = create_blob_ref(attempt, data)
    blobs[blob.digest] = bytes(data)
    return blob


def create_checkpoint(run, blobs, uploads, source="node", sequence_number=1):
    total, positions = PartialSum(run.upload_format), sorted(uploads)
    bundles = [total.add_upload(item, io.BytesIO(uploads[item]).read) for item in positions]
    senders, attempt = pack_positions(positions, run.context.size), run.attempt.number
    table = store_blob(blobs, attempt, encode_share_table(bundles))
    return Checkpoint(
        source=source,
        sequence_number=sequence_number,
        run=run.state.digest,
        members=pack_positions(positions, run.context.size),
        partial_sum=store_blob(blobs, attempt, total.pack()),
        self_mask_shares=(ShareTableRef(senders, table),),
    )


def unmask_sum(view, reveals):
    """Return the decoder's outcome, or None if `reveals` hold too few correct shares."""
    run = view.run
    secrets = restore_secrets(run.context, run.state.statement, run.reveal_tables, reveals)
    if secrets is None:
        return None
    total, digest, survivors = PartialSum(run.upload_format), run.state.digest, run.committed
    total.add_partial_sums(
        memoryview(view.blobs[item.partial_sum.digest]) for item in run.state.checkpoints
    )
    dropped_sites = list_dropped_sites(run.context, survivors, secrets, run.key_table)
    pairwise_seeds = [derive_pairwise_mask_removal(digest, site) for site in dropped_sites]
    opens_vector = run.state.phase is Phase.PUBLISH
    seeds, trailer_seeds = (
        join_seeds([derive_self_mask_removal(digest, survivors, item), *pairwise_seeds])
        for item in (
            secrets,
            derive_trailer_secrets(survivors, secrets) if opens_vector else secrets,
        )
    )
    add_masks(total.words, 0, seeds.added, seeds.subtracted)
    trailer = run.upload_format.trailer.apply_masks(total.trailer, trailer_seeds)
    arguments = (trailer, run.base_model, run.context.policy)
    options = {"survivor_positions": list_positions(survivors), "has_slow_downloads": False}
    if opens_vector:
        self_seeds = derive_self_mask_removal(digest, survivors, secrets).subtracted
        return decode_version(
            run.upload_format, total.words, *arguments, self_seeds=self_seeds, **options
        )
    return plan_decoding(run.upload_format, *arguments, **options)


def propose_publication(view, blobs, version, now):
    run = view.run
    parts = (version.model.data, version.delta, transitions.encode_evidence(run))
    references = tuple(store_blob(blobs, run.attempt.number, data) for data in parts)
    return transitions.publish_version(view.state, run, references, version=version, now=now)


class MemoryCoordinator:
    """Each `close_*` method ends one phase with the answers of `positions` (default: all)."""

    def __init__(self, membership, settings=None):
        self.membership, self.view = membership, None
        self.manifests = [membership.manifest]
        state, self.blobs = create_initial_state(membership, settings or Settings())
        self.commit(transitions.Proposal(state))
        self.open_attempt()

    @property
    def state(self):
        return self.view.state

    @property
    def run(self):
        return self.view.run

    def commit(self, proposal):
        self.blobs.update((blob.digest, bytes(data)) for blob, data in proposal.blobs)
        self.view = StateView(proposal.state, self.blobs, self.membership.authority_key, self.view)

    def open_attempt(self):
        policy = self.membership.policy
        sample = list(range(policy.sample_size))
        report_deadline = self.state.settings.upload_window_seconds / 2
        self.commit(
            transitions.open_attempt(self.state, policy.federation_id, sample, 0.0, report_deadline)
        )
        keys = self.membership.identity_keys
        self.participants = [Participant(self.run.context, item, keys[item]) for item in sample]
        base, version = self.run.base_model, self.state.head_manifest.version
        self.sites = [
            MemorySite(participant, base, create_update(index, version, base))
            for index, participant in enumerate(self.participants)
        ]

    def get_request(self, position, request_type):
        requests = build_requests(self.run, position, 0.0)
        return next(request for request in requests if isinstance(request, request_type))

    def collect_answers(self, positions=None):
        answers = {}
        for position in range(len(self.participants)) if positions is None else positions:
            for request in build_requests(self.run, position, 0.0):
                if answer := self.sites[position].answer_request(request):
                    assert accept_answer(self.run, position, answer)
                    answers[position] = answer
        return answers

    def collect_member_answers(self, positions=None):
        get_member_index = self.run.context.topology.get_member_index
        answers = self.collect_answers(positions)
        return {get_member_index(position): answer for position, answer in answers.items()}

    def close_keys(self, positions=None, *, extra_answers=()):
        answers = {**self.collect_answers(positions), **dict(extra_answers)}
        self.commit(transitions.close_keys(self.state, self.run, answers, {}, 0.0))

    def close_shares(self, positions=None, *, extra_answers=()):
        answers = {**self.collect_answers(positions), **dict(extra_answers)}
        self.commit(transitions.close_shares(self.state, self.run, answers, {}, 0.0))

    def close_reports(self, positions=None, *, extra_answers=()):
        answers = {**self.collect_answers(positions), **dict(extra_answers)}
        bundles = {position: answer.bundle for position, answer in answers.items()}
        self.commit(transitions.close_reports(self.state, self.run, bundles, {}, {}, 0.0))

    def close_committee_phase(self, positions=None, *, extra_answers=()):
        """For a confirm phase, or the reveal phase of a small sum. The real planner decides."""
        leader = Leader(self.view, random.Random(0), 0.0)
        for position, answer in {**self.collect_answers(positions), **dict(extra_answers)}.items():
            leader.receive_message(self.run.context.sample[position], answer)
        self.commit(leader.plan_step(0.0))

    def close_limits(self, positions=None, *, extra_answers=()):
        answers = {**self.collect_answers(positions), **dict(extra_answers)}
        exclusions = {
            position: Exclusion.OUTLIER if position in answers else Exclusion.MISSED_DEADLINE
            for position in list_positions(self.run.reporters)
            if not isinstance(answers.get(position), LimitsAnswer)
        }
        self.commit(transitions.close_limits(self.state, self.run, exclusions, {}, 0.0))

    def require_limits(self):
        """Enter the limits phase, which the size sum of healthy sites has skipped."""
        reporters = replace(self.run.sum_statement, kind=SumKind.SIZE)
        run = replace(self.run.state, phase=Phase.LIMITS, sum_statement=reporters)
        run = replace(run, phase_start_times={**run.phase_start_times, Phase.LIMITS: 0.0})
        attempt = replace(self.run.attempt, run=run)
        self.commit(transitions.Proposal(replace(self.state, attempt=attempt)))

    def close_phase(self, positions=None, **options):
        """End the current phase, which must precede `Phase.REVEAL`."""
        closers = {
            Phase.KEYS: self.close_keys,
            Phase.SHARES: self.close_shares,
            Phase.REPORT: self.close_reports,
            Phase.LIMITS: self.close_limits,
            Phase.UPLOAD: self.close_upload,
        }
        closers.get(self.run.state.phase, self.close_committee_phase)(positions, **options)

    def advance_to_phase(self, phase, positions=None):
        while self.run.state.phase.precedes(phase):
            self.close_phase(positions)

    def create_uploads(self, positions=None):
        positions = list_positions(self.run.uploaders) if positions is None else positions
        self.collect_answers(positions)
        return {item: read_upload(self.participants[item].create_upload()) for item in positions}

    def close_upload(self, positions=None, *, extra_uploads=()):
        uploads = {**self.create_uploads(positions), **dict(extra_uploads)}
        checkpoint = create_checkpoint(self.run, self.blobs, uploads)
        self.commit(transitions.commit_checkpoint(self.view, checkpoint))
        self.commit(transitions.freeze_survivors(self.state, self.run, {}, None, 0.0))

    def close_confirm(self, positions=None):
        answers = self.collect_member_answers(positions)
        signatures = {index: answer.signature for index, answer in answers.items()}
        self.commit(transitions.certify_survivors(self.state, self.run, signatures, 0.0))

    def collect_reveals(self, positions=None):
        answers = self.collect_member_answers(positions)
        return {index: answer.shares for index, answer in answers.items()}

    def open_vector(self):
        self.commit(transitions.open_vector(self.state, self.run, 0.0))

    def publish_version(self, reveals):
        outcome = unmask_sum(self.view, reveals)
        assert isinstance(outcome, DecodedVersion), outcome
        self.commit(propose_publication(self.view, self.blobs, outcome, 0.0))
        self.manifests.append(self.state.head)

    def advance_to_reveal(self, survivors=None):
        self.advance_to_phase(Phase.UPLOAD)
        self.close_upload(survivors)
        self.close_confirm()

    def complete_round(self, survivors=None):
        self.advance_to_reveal(survivors)
        self.open_vector()
        self.publish_version(self.collect_reveals())
        self.open_attempt()
