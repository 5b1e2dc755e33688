"""The real leader and real participants on a simulated clock, with faults that a test injects.

Every commit is checked: the state survives its serialization, no committed decision changes, and
each version is the weighted mean of its survivors.
"""

import itertools
import random
from unittest import mock

import numpy as np
from msgspec.structs import replace

from secagg.protocol.messages import (
    LimitsAnswer,
    ReportRequest,
    UploadRequest,
    Withdrawal,
    WithdrawalReason,
)
from secagg.protocol.operations import AbortReason
from secagg.protocol.participant import Participant
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.early_plan_timing import EarlyPlanTiming
from secagg.protocol.rounds.leader import Leader
from secagg.protocol.rounds.phases.planner import UnmaskJob
from secagg.protocol.rounds.presence import Departure
from secagg.protocol.rounds.requests import accept_answer, build_requests
from secagg.protocol.rounds.state import ClusterState, Phase
from secagg.protocol.rounds.view import StateView, list_required_blobs
from secagg.protocol.settings import Settings
from secagg.protocol.vector.decoding import DecodingFailure
from secagg.protocol.wire import decode, encode, list_positions, unpack_indexes
from secagg.site.training import TrainedUpdate
from tests.protocol.aggregation import read_upload
from tests.protocol.memory_run import (
    MemorySite,
    create_checkpoint,
    create_initial_state,
    create_result,
    propose_publication,
    unmask_sum,
)

STEP_SECONDS = 0.5
_LINK = "link"
_FINAL_FIELDS = ("key_table", "early_limits", "sizes", "encoding", "statement", "certificate")


def get_exclusions(record):
    """Return the reason by roster index."""
    return {
        index: reason
        for reason, indexes in record.exclusions.items()
        for index in unpack_indexes(indexes)
    }


class MemoryCluster:
    """Sites are identified by roster index. The public attributes configure their behavior."""

    def __init__(self, membership, *, seed=0, **settings):
        self.train = create_result
        self.training_seconds = {}
        self.forces_early_plan = False
        """These sites have no links, so no wait would otherwise make an early plan necessary."""
        self.hung_from = {}
        """The phase of each attempt from which a connected site no longer answers."""
        self.vanishes_at = {}
        """The phase of each attempt at which a site stops. It returns for the next attempt."""
        self.changed_sites = set()
        """They cannot repeat their earlier result."""
        self.alter_answer = lambda index, answer: answer
        self.on_phase = lambda phase: None
        self.failed_publication_count = 0
        """The number of attempts that still abort after their vector is opened."""

        self.records = []
        self.spending_records = []
        self.unmask_jobs = []
        self.opened_sets = []
        """Of the current round."""
        self.now = 0.0
        self._membership, self._generator = membership, random.Random(seed)
        self._sites, self._results, self._uploads = {}, {}, {}
        self._answered_steps = {}
        state, self._blobs = create_initial_state(
            membership, Settings(back_to_back=True, **settings)
        )
        self.view = StateView(state, self._blobs, membership.authority_key, None)
        self._worker_view = self.view
        self._connected = set(range(len(membership.roster.sites)))
        self.replace_leader()

    def replace_leader(self):
        """Everything that is not committed is lost, and the nodes repeat the phase's requests."""
        self.spending = SpendingAccount(self.spending_records)
        self.leader = Leader(self.view, self._generator, self.now, spending=self.spending)
        self._answered_steps.clear()
        for index in self._connected:
            self.leader.presence.connect_site(_LINK, index, self.now)

    def disconnect_site(self, index, departure=Departure.STOPPED):
        self._connected.discard(index)
        self.leader.presence.disconnect_site(_LINK, index, departure, self.now)

    def run_attempt(self):
        record_count = len(self.records)
        while len(self.records) == record_count:
            self.run_step()
        return self.records[-1]

    def run_round(self, max_attempt_count=10):
        """Return the records of the attempts up to the next version, or to the limit."""
        records = [self.run_attempt()]
        while records[-1].version is None and len(records) < max_attempt_count:
            records.append(self.run_attempt())
        return records

    def run_step(self):
        assert self.now < 10**4, self.leader.scheduler.waiting_reason
        if self.view.run is not None:
            self.deliver_requests()
        step = self._plan_step()
        if isinstance(step, UnmaskJob):
            step = self._unmask(step)
        if step is None:
            self.now += STEP_SECONDS
        else:
            self.commit(step)

    def _plan_step(self):
        if not self.forces_early_plan:
            return self.leader.plan_step(self.now)
        with mock.patch.object(EarlyPlanTiming, "is_plan_due", lambda _: True):
            return self.leader.plan_step(self.now)

    def commit(self, proposal):
        previous, key = self.view, self._membership.authority_key
        if proposal.spending is not None:
            record = self.spending.charge_attempt(proposal.spending, previous.run.context.policy)
            assert record is not None
            self.spending_records.append(record)
        state = decode(encode(proposal.state), ClusterState)
        assert state == proposal.state
        self._blobs.update((blob.digest, bytes(data)) for blob, data in proposal.blobs)
        self.view = StateView(state, self._blobs, key, previous)
        required = {blob.digest: self._blobs[blob.digest] for blob in list_required_blobs(state)}
        self._worker_view = StateView(state, required, key, self.view)
        self.leader.adopt_view(self.view, self.now)
        run = self.view.run
        if previous.run is not None and run is None:
            self.records.append(state.last_attempt)
            for index in self.vanishes_at.keys() - self._connected:
                self._connected.add(index)
                self.leader.presence.connect_site(_LINK, index, self.now)
        elif previous.run is not None:
            _assert_decisions_are_kept(previous.run, run)
        elif run is not None:
            self._create_sites(run)
        if run is not None and (previous.run is None or previous.run.step != run.step):
            for index, phase in self.vanishes_at.items():
                if not run.state.phase.precedes(phase):
                    self.disconnect_site(index)
            self.on_phase(run.state.phase)

    def _create_sites(self, run):
        base, version = run.base_model, run.context.descriptor.base_version
        self._uploads.clear()
        for position, index in enumerate(run.context.sample):
            participant = Participant(run.context, position, self._membership.identity_keys[index])
            result = self._results[index] = self.train(index, version, base.get_values(0))
            self._sites[index] = MemorySite(participant, base, TrainedUpdate(base, result))

    def _is_ready(self, index, run):
        phase = run.state.phase
        is_hung = index in self.hung_from and not phase.precedes(self.hung_from[index])
        trained_at = run.attempt.opened_at + self.training_seconds.get(index, 0)
        is_training = phase is Phase.REPORT and self.now < trained_at
        return index in self._connected and not is_hung and not is_training

    def deliver_requests(self):
        run, uploads = self._worker_view.run, {}
        for position, index in enumerate(run.context.sample):
            step = run.get_site_step(position)
            if self._answered_steps.get(index) == step or not self._is_ready(index, run):
                continue
            self._answered_steps[index] = step
            for request in build_requests(run, position, self.now):
                answer = self.alter_answer(index, self._answer_request(index, request))
                if isinstance(answer, LimitsAnswer) and run.state.phase is not Phase.LIMITS:
                    assert run.is_early
                elif answer is not None:
                    assert accept_answer(run, position, answer)
                    self.leader.receive_message(index, answer)
                elif isinstance(request, UploadRequest) and position not in self._uploads:
                    if (participant := self._sites[index].participant).is_upload_withheld:
                        continue
                    upload = read_upload(participant.create_upload())
                    uploads[position] = self._uploads[position] = upload
        if uploads:
            checkpoint = create_checkpoint(run, self._blobs, uploads, f"node-{min(uploads)}")
            self.commit(transitions.commit_checkpoint(self.view, checkpoint))

    def _answer_request(self, index, request):
        is_strict = isinstance(request, ReportRequest) and request.requires_same_result
        if is_strict and index in self.changed_sites:
            return Withdrawal(request.run, WithdrawalReason.RESULT_CHANGED)
        return self._sites[index].answer_request(request)

    def _unmask(self, job):
        self.unmask_jobs.append(job)
        state, run = job.view.state, job.run
        outcome = unmask_sum(job.view, job.reveals)
        if outcome is None:
            self.leader.planner.wait_for_more_reveals()
            return None
        if isinstance(outcome, DecodingFailure):
            return transitions.abort_attempt(
                state, run, outcome.reason, outcome.message, self.now, magnitudes=outcome.magnitudes
            )
        if run.state.phase is Phase.REVEAL:
            return transitions.open_vector(
                state, run, self.now, has_slow_downloads=job.has_slow_downloads
            )
        survivors = [run.context.sample[item] for item in list_positions(run.committed)]
        self.opened_sets.append(frozenset(survivors))
        if self.failed_publication_count:
            self.failed_publication_count -= 1
            return transitions.abort_attempt(state, run, AbortReason.DEADLINE_PASSED, "", self.now)
        self._assert_mean(run, survivors, outcome.model.get_values(0))
        self.opened_sets = []
        return propose_publication(job.view, self._blobs, outcome, self.now)

    def _assert_mean(self, run, survivors, actual):
        results = [self._results[index] for index in survivors]
        values = np.array([result.model["weight"] for result in results], np.float64)
        counts = [result.sample_count for result in results]
        magnitude = np.average(np.abs(values - run.base_model.get_values(0)).max(1), weights=counts)
        errors = np.abs(actual - np.average(values, axis=0, weights=counts))
        assert (errors <= 1e-5 * magnitude + np.spacing(np.abs(actual))).all()


def _assert_decisions_are_kept(previous, run):
    assert not run.state.phase.precedes(previous.state.phase)
    assert replace(run.attempt, run=None) == replace(previous.attempt, run=None)
    for name in _FINAL_FIELDS:
        value = getattr(previous.state, name)
        assert not value or getattr(run.state, name) == value, name
    tables = previous.state.report_tables
    assert run.state.report_tables[: len(tables)] == tables
    assert previous.state.phase.precedes(Phase.SIZE_CONFIRM) or run.state.report_tables == tables
    if not previous.state.phase.precedes(Phase.BOUND_CONFIRM):
        assert (run.uploaders == previous.uploaders).all()
    # Under an early plan, the slots of all participants are open during the report phase.
    uploaders = run.reporters if run.state.phase is Phase.REPORT else run.uploaders
    chain = (run.key_holders, run.participants, run.reporters, uploaders, run.committed)
    for outer, inner in itertools.pairwise(chain):
        assert not (inner & ~outer).any()
