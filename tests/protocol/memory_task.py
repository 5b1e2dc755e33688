"""One task in memory: the leader's state machine, and sites that a test can make fail."""

import random
from collections import deque

import numpy as np
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.messages import RevealRequest
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.privacy.clip_norms import parse_clip_norms
from secagg.protocol.signatures import sign_payload
from secagg.protocol.task_values import decode_sums, encode_values
from secagg.protocol.tasks import participant
from secagg.protocol.tasks.checkpoint import TaskCheckpoint
from secagg.protocol.tasks.context import TaskContext, TaskDescriptor
from secagg.protocol.tasks.groups import extend_groups
from secagg.protocol.tasks.leader import TaskLeader
from secagg.protocol.tasks.messages import (
    ComputeRequest,
    LayoutAnswer,
    LeaderMessage,
    TaskAcceptance,
    TaskAnswer,
    TaskDismissal,
    TaskKeysRequest,
    TaskWithdrawal,
    UploadReceipt,
)
from secagg.protocol.tasks.participant import MaskingError, TaskParticipant
from secagg.protocol.tasks.privacy import clip_values
from secagg.protocol.tasks.records import TaskExclusion, TaskRecord, verify_task_evidence
from secagg.protocol.tasks.request import AuthorizedTask, OpenTask, TaskPrivacy, TaskRequest
from secagg.protocol.wire import compute_digest, decode, encode, pack_indexes, unpack_indexes
from tests.protocol.membership_fixtures import get_membership

ANSWER_TIMEOUT_SECONDS = 10.0


def create_request(**changes):
    request = TaskRequest(
        federation_id="federation",
        task_id=bytes(range(16)),
        job="default",
        name="statistics",
        timeout_seconds=60.0,
        min_organizations=3,
        max_colluding_sites=0,
        threat_model="malicious",
    )
    return replace(request, **changes)


def create_privacy(clip_norms, noise_multiplier=1.0, max_rho=1.0):
    return TaskPrivacy(
        clip_norms=parse_clip_norms(clip_norms),
        noise_multiplier=noise_multiplier,
        max_epsilon=8.0,
        delta=1e-6,
        max_rho=max_rho,
    )


def sign_request(signing_key, request):
    return AuthorizedTask(encode(request), sign_payload(signing_key, "task", encode(request)))


def create_arrays(index, value_count=3):
    generator = np.random.default_rng(index)
    return {
        "counts": generator.integers(-(2**55), 2**55, value_count),
        "sales": generator.normal(size=2) * 10.0 ** generator.integers(-30, 30, 2),
    }


def assert_sums(sums, inputs):
    """Compare with the plaintext sum of `inputs`, one dictionary for each site."""
    assert sums["counts"].tolist() == sum(item["counts"].astype(object) for item in inputs).tolist()
    sales = np.array([item["sales"] for item in inputs])
    assert (abs(sums["sales"] - sales.sum(axis=0)) <= 1e-9 * abs(sales).sum(axis=0)).all()


def disable_mask_checks(monkeypatch):
    """As if the site were dishonest, or had a defect that its own tests miss."""
    monkeypatch.setattr(participant, "_verify_known_masks", lambda: None)
    monkeypatch.setattr(TaskParticipant, "_verify_upload", lambda *arguments: None)


class MemoryTask:
    def __init__(self, site_count, *, value_count=3, seed=0, **request_changes):
        self.membership = membership = get_membership(site_count, site_count)
        self.roster = replace(membership.roster, groups=extend_groups(membership.roster))
        self.task = sign_request(membership.signing_key, create_request(**request_changes))
        self.arrays = [create_arrays(index, value_count) for index in range(site_count)]
        self.present_sites = set(range(site_count))
        self.intercept_answer = lambda index, request, answer: answer
        """Returns the answer that the leader gets, or None to lose it."""
        self.generator = random.Random(seed)
        self.now = 0.0
        self.epoch = 0
        self.computing_sites = set()
        self.dismissals = {}
        self.statements_by_run = {}
        """Every statement for which any member has revealed shares."""
        self.participants = {}
        self._contexts = {}
        self.spending_records = []
        self.encoded_checkpoint = None
        self.receipts = {}
        """By run: the sites that were told that their uploads are stored."""
        self.replace_leader()

    def replace_leader(self):
        self.epoch += 1
        self.leader = TaskLeader(
            OpenTask(self.task, 0.0),
            self.roster,
            compute_digest(encode(self.roster)),
            epoch=self.epoch,
            answer_timeout_seconds=ANSWER_TIMEOUT_SECONDS,
            now=self.now,
            spending=SpendingAccount(self.spending_records, self.epoch),
            is_inherited=self.encoded_checkpoint is not None,
        )
        if self.encoded_checkpoint is not None:
            checkpoint = decode(self.encoded_checkpoint, TaskCheckpoint)
            self.leader.restore_checkpoint(checkpoint, self.now)
        self._answers = deque((index, TaskAcceptance()) for index in sorted(self.present_sites))

    def create_context(self, sample):
        layout = self.create_values(0).layout
        descriptor = TaskDescriptor(
            request_digest=compute_digest(self.task.encoded_request),
            roster_digest=compute_digest(encode(self.roster)),
            layout_digest=compute_digest(encode(layout)),
            epoch=1,
            attempt=1,
            sample=pack_indexes(sample),
        )
        return TaskContext(encode(descriptor), self.task, self.roster)

    def create_values(self, index):
        values, request = encode_values(self.arrays[index]), self.task.request
        return clip_values(request, values) if request.privacy else values

    def create_participant(self, context, index):
        key, values = self.membership.identity_keys[index], self.create_values(index)
        return TaskParticipant(context, context.position_by_index[index], key, values)

    def _answer_request(self, index, request):
        if isinstance(request, TaskDismissal):
            self.dismissals[index] = request
            return None
        if isinstance(request, UploadReceipt):
            self.receipts.setdefault(request.run, set()).add(index)
            return None
        if isinstance(request, ComputeRequest):
            self.computing_sites.add(index)
            return LayoutAnswer(encode(self.create_values(index).layout))
        if isinstance(request, TaskKeysRequest):
            if (context := self._contexts.get(request.descriptor)) is None:
                context = TaskContext(request.descriptor, self.task, self.roster)
                self._contexts[request.descriptor] = context
            if index not in self.participants or self.participants[index].context is not context:
                self.participants[index] = self.create_participant(context, index)
            return self.participants[index].answer_keys()
        try:
            answer = self.participants[index].answer_request(request)
        except MaskingError:
            return TaskWithdrawal(TaskExclusion.MASKING_FAILED)
        if isinstance(request, RevealRequest):
            self.statements_by_run.setdefault(request.run, set()).add(request.statement)
        return answer

    def reconnect_site(self, index):
        self.present_sites.add(index)
        self._answers.append((index, TaskAcceptance()))

    def run_step(self):
        """Deliver some of the pending answers in a random order. Return the outcome, if any."""
        leader = self.leader
        self.generator.shuffle(self._answers)
        if not self._answers:
            self.now += 1.0
        for _ in range(self.generator.randint(len(self._answers) // 2, len(self._answers))):
            index, answer = self._answers.popleft()
            try:
                leader.receive_answer(index, decode(encode(answer), TaskAnswer), self.now)
            except ProtocolError:
                leader.exclude_site(index, TaskExclusion.INVALID_ANSWER)
        if outcome := leader.plan_step(self.present_sites, self.now):
            return outcome
        if record := leader.charge_attempt():
            self.spending_records.append(record)
        if checkpoint := leader.take_checkpoint(includes_new_uploads=self.now % 2 == 0):
            self.encoded_checkpoint = encode(checkpoint)
        for index in sorted(leader.take_due_sites()):
            for request in leader.build_requests(index):
                if index in self.present_sites:
                    answer = self._answer_request(index, decode(encode(request), LeaderMessage))
                    if answer := answer and self.intercept_answer(index, request, answer):
                        self._answers.append((index, answer))
        return None

    def run(self):
        while (outcome := self.run_step()) is None:
            assert self.now < 2000, "the task has not ended"
        return outcome

    def check_outcome(self, outcome):
        """Verify the result as a client does, and compare it. Return the survivors' indexes."""
        assert outcome.failure is None
        record = TaskRecord(task=self.task, opened_at=0, ended_at=0, site_count=outcome.site_count)
        evidence = outcome.evidence
        site_ids = verify_task_evidence(
            self.membership.authority_key, record, evidence, self.roster
        )
        survivors = {self.roster.index_by_site_id[site_id] for site_id in site_ids}
        assert survivors >= self.receipts.get(self._contexts[evidence.descriptor].digest, set())
        sums = decode_sums(evidence.layout, evidence.total)
        assert_sums(sums, [self.arrays[index] for index in survivors])
        excluded = [index for data in outcome.exclusions.values() for index in unpack_indexes(data)]
        assert sorted([*survivors, *excluded]) == list(range(len(self.arrays)))
        return survivors

    def find_group(self, index):
        return set(next(group for group in self.roster.groups if index in group))
