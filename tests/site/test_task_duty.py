"""A mock lying coordinator against the sites of a task: groups, replays and signatures."""

import asyncio
import time
import types

import pytest
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.chain import create_certificate, verify_certificate
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.manifest import Manifest, Statement
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import ConfirmRequest, KeysAnswer, MemberKeys, RevealRequest
from secagg.protocol.sharing.key_table import create_shares_request, encode_key_table
from secagg.protocol.signatures import sign_payload, verify_signature
from secagg.protocol.task_values import encode_values
from secagg.protocol.tasks.context import MAX_ATTEMPT_COUNT
from secagg.protocol.tasks.messages import (
    ComputeRequest,
    LayoutAnswer,
    PartRequest,
    TaskAcceptance,
    TaskInvitation,
    TaskKeysRequest,
    TaskWithdrawal,
)
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.tasks.request import (
    AuthorizedTask,
    create_scheduled_request,
    create_task_id,
    verify_task,
)
from secagg.protocol.wire import (
    compute_digest,
    create_blob_ref,
    encode,
    pack_indexes,
    pack_positions,
)
from secagg.site.rounds.audit import AuditLog
from secagg.site.rounds.guard import GuardState
from secagg.site.tasks import guard
from secagg.site.tasks.duty import TaskDuty, TaskServices
from secagg.site.tasks.guard import RepeatedTaskError, TaskGuard
from tests.protocol.membership_fixtures import derive_signing_key
from tests.protocol.memory_task import MemoryTask, create_request, sign_request

SITE_COUNT = 12
EVERY_SITE = pack_positions(range(SITE_COUNT), SITE_COUNT)
REFUSAL = TaskWithdrawal(TaskExclusion.REFUSED_REQUEST)
REPETITION = TaskWithdrawal(TaskExclusion.RESTARTED)


class SharedRun:
    """Twelve sites in four groups, which have shared their mask keys."""

    def __init__(self, **request_changes):
        self.task = task = MemoryTask(SITE_COUNT, **request_changes)
        self.context = context = task.create_context(range(SITE_COUNT))
        self.sites = [task.create_participant(context, index) for index in range(SITE_COUNT)]
        keys = {index: site.answer_keys() for index, site in enumerate(self.sites)}
        self.key_table = encode_key_table(context, keys)
        for index, site in enumerate(self.sites):
            holders = context.unpack(EVERY_SITE)
            site.answer_request(create_shares_request(context, self.key_table, holders, index))

    def create_statement(self, omitted):
        survivors = pack_positions(set(range(SITE_COUNT)) - set(omitted), SITE_COUNT)
        digests = (self.context.digest, self.context.descriptor.layout_digest)
        return Statement(digests[0], EVERY_SITE, digests[1], survivors)

    def forge_certificate(self, statement):
        """As if every other member had signed anything."""
        keys = (self.task.membership.identity_keys[item] for item in self.context.committee)
        signatures = [sign_payload(key, "statement", statement.payload) for key in keys]
        return create_certificate(self.context, dict(enumerate(signatures)))


def test_no_member_confirms_or_opens_a_set_that_splits_a_group():
    run = SharedRun()
    statement, digest = run.create_statement([0]), run.context.digest
    reveal = RevealRequest(digest, statement, run.forge_certificate(statement), bytes(52 * 12))

    for site in run.sites:
        site.answer_request(MemberKeys(digest, EVERY_SITE, run.key_table))
        for request in (ConfirmRequest(digest, statement), reveal):
            with pytest.raises(ProtocolError, match="without its complete fixed group"):
                site.answer_request(request)


def test_signed_acceptance_permits_that_set():
    run = SharedRun(accepts_disclosure=True)

    assert run.sites[1].answer_request(
        ConfirmRequest(run.context.digest, run.create_statement([0]))
    )


def test_member_confirms_one_union_of_groups_and_no_second():
    run = SharedRun()
    first, second = (run.create_statement(group) for group in run.task.roster.groups[:2])
    digest, site = run.context.digest, run.sites[0]
    site.answer_request(ConfirmRequest(digest, first))

    with pytest.raises(ProtocolError, match="differs from the one accepted"):
        site.answer_request(RevealRequest(digest, second, run.forge_certificate(second), b""))


def test_site_masks_only_with_complete_groups_and_only_once():
    run = SharedRun()
    digest, site = run.context.digest, run.sites[5]

    with pytest.raises(ProtocolError, match="without its complete fixed group"):
        site.answer_request(PartRequest(digest, run.create_statement([0]).survivors, 0))
    answer = site.answer_request(PartRequest(digest, EVERY_SITE, 0))
    assert site.answer_request(PartRequest(digest, EVERY_SITE, 0)) == answer
    other_groups = run.create_statement(run.task.find_group(0)).survivors
    with pytest.raises(ProtocolError, match="differs from the accepted one"):
        site.answer_request(PartRequest(digest, other_groups, 0))


@pytest.mark.parametrize(
    ("changes", "sample", "expected_message"),
    [
        pytest.param({}, range(11), "without its complete fixed group", id="split_group"),
        pytest.param({}, [0, 4, 8], "without its complete fixed group", id="own_choice"),
        pytest.param({"max_colluding_sites": 2}, [0, 1, 2], "expected 4 to", id="colluders"),
        pytest.param({"min_site_count": 6}, [0, 1, 2], "expected 6 to", id="signed_minimum"),
        pytest.param({"min_roster_serial": 1}, range(12), "roster serial is 0", id="old_roster"),
    ],
)
def test_descriptor_is_refused(changes, sample, expected_message):
    with pytest.raises(ProtocolError, match=expected_message):
        MemoryTask(SITE_COUNT, **changes).create_context(sample)


def test_signatures_of_a_task_are_invalid_for_a_round_with_the_same_descriptor_bytes():
    run = SharedRun()
    context, statement = run.context, run.create_statement([])
    round_digest = compute_digest(encode(context.descriptor))
    other = SampleContext(round_digest, 1, context.sample, context.policy, context.roster)
    keys, identity_key = run.sites[0].answer_keys(), context.sites[0].identity_key
    payload = keys.mask_key + keys.share_key

    verify_signature(identity_key, "keys", context.digest + payload, keys.signature, signer="")
    with pytest.raises(ProtocolError, match="invalid keys signature"):
        verify_signature(identity_key, "keys", round_digest + payload, keys.signature, signer="")
    certificate = run.forge_certificate(statement)
    verify_certificate(context, statement, certificate)
    with pytest.raises(ProtocolError, match="invalid statement signature"):
        verify_certificate(other, replace(statement, descriptor_digest=round_digest), certificate)


class MockSite:
    """Site 0 with its real guard and audit log. Each `start_duty` is a new process."""

    def __init__(self, path):
        self.path, self.call_count = path, 0
        self.duty = None
        self.memory = MemoryTask(SITE_COUNT)
        self.signing_key = self.memory.membership.signing_key
        self.manifests = [self.memory.membership.manifest]
        for version in range(1, 5):
            previous_digest, model = (
                compute_digest(self.manifests[-1]),
                create_blob_ref(version, b""),
            )
            self.manifests.append(
                encode(Manifest(version=version, previous_digest=previous_digest, model=model))
            )
        self.guard_state = GuardState(version=4, version_digest=compute_digest(self.manifests[4]))

    def has_function(self, request):
        return request.name != "unnamed"

    async def compute_values(self, call):
        self.call_count += 1
        return encode_values(self.memory.arrays[0])

    async def _get_roster(self, digest):
        return self.memory.roster

    async def _list_manifests(self, endpoint, method, path, params):
        return encode(self.manifests[params["start"] :][: params["limit"]])

    def sign_task(self, issued_at=None, **changes):
        task_id = create_task_id(issued_at or time.time(), bytes(16))
        return sign_request(self.signing_key, create_request(task_id=task_id, **changes))

    def schedule_task(self, version, policy_changes=(), **changes):
        policy_changes = {"evaluate_every": 2, **dict(policy_changes)}
        policy = replace(self.memory.membership.policy, **policy_changes)
        request = replace(
            create_scheduled_request(policy, self.manifests[version], 60.0), **changes
        )
        return AuthorizedTask(
            encode(request), signed_policy=sign_document(self.signing_key, policy)
        )

    def start_duty(self, task, *, is_concurrent=False):
        """Return the answer to the compute request, or an earlier withdrawal."""
        if self.duty is not None and not is_concurrent:
            self.duty._services.guard.release_task_names()
        space = types.SimpleNamespace
        job = space(
            link=space(clock=space(is_open=True, open_seconds=float("inf"))),
            versions=space(get_roster=self._get_roster, verify=verify_signature, parse_roster=None),
            guard=space(state=self.guard_state),
            connection=space(
                status=None,
                call=lambda send: send(None),
                client=space(request=self._list_manifests),
            ),
        )
        authority_key = self.memory.membership.authority_key
        config = space(name="site-0", federation_id="federation", authority_key=authority_key)
        directory = space(
            config=config, data_directory=self.path, get_job_directory=lambda job: self.path
        )
        services = TaskServices(
            directory,
            derive_signing_key("site-0"),
            {"default": job},
            self,
            TaskGuard(self.path),
            AuditLog(self.path / "audit.jsonl"),
            None,
        )
        self.memory.task, self.duty = task, TaskDuty(services, task.request.task_id)
        answer = self.ask(TaskInvitation(task))
        return self.ask(ComputeRequest()) if answer == TaskAcceptance() else answer

    def ask(self, request):
        return asyncio.run(self.duty.answer_request(request))

    def join_attempt(self, **changes):
        descriptor = self.memory.create_context(range(SITE_COUNT)).descriptor
        return self.ask(TaskKeysRequest(encode(replace(descriptor, **changes))))


@pytest.fixture
def site(tmp_path):
    yield (site := MockSite(tmp_path))
    site.duty._services.guard.release_task_names()


def test_signed_request_runs_once_even_across_a_restart(site):
    task = site.sign_task()

    assert isinstance(answer := site.start_duty(task), LayoutAnswer)
    assert site.ask(ComputeRequest()) == answer
    assert site.start_duty(task) == REPETITION
    assert site.call_count == 1


def test_second_process_that_names_the_task_leaves_it_to_the_first(site):
    site.start_duty(task := site.sign_task())
    first_duty = site.duty

    assert site.start_duty(task, is_concurrent=True).reason is TaskExclusion.NOT_OFFERED
    site.duty = first_duty
    assert isinstance(site.join_attempt(), KeysAnswer)


def test_restarted_site_joins_no_attempt_of_its_earlier_task(site):
    site.start_duty(task := site.sign_task())
    assert isinstance(site.join_attempt(), KeysAnswer)

    site.duty = TaskDuty(site.duty._services, task.request.task_id)
    site.ask(TaskInvitation(task))

    assert site.join_attempt() == REPETITION


def test_unauthorized_requests_run_no_function(site):
    task = site.sign_task()
    altered = encode(replace(task.request, accepts_disclosure=True))

    assert site.start_duty(replace(task, encoded_request=altered)) == REFUSAL
    assert site.start_duty(sign_request(derive_signing_key("site-1"), task.request)) == REFUSAL
    assert site.start_duty(site.sign_task(federation_id="other")) == REFUSAL
    assert site.start_duty(site.sign_task(issued_at=time.time() - 2 * 86_400)) == REFUSAL
    assert site.start_duty(site.sign_task(name="unnamed")).reason is TaskExclusion.NOT_OFFERED
    assert site.call_count == 0


def test_site_never_returns_to_an_attempt_and_joins_a_limited_number(site):
    site.start_duty(site.sign_task())
    first = site.join_attempt()
    assert site.join_attempt() == first
    assert site.join_attempt(attempt=2).mask_key != first.mask_key
    assert site.join_attempt() == REFUSAL

    site.start_duty(site.sign_task(issued_at=time.time() + 1))
    answers = [site.join_attempt(epoch=epoch) for epoch in range(MAX_ATTEMPT_COUNT + 1)]
    assert [item == REFUSAL for item in answers] == [False] * MAX_ATTEMPT_COUNT + [True]


@pytest.mark.parametrize(
    "changes",
    [
        pytest.param({"layout_digest": bytes(32)}, id="other_layout"),
        pytest.param({"request_digest": bytes(32)}, id="other_request"),
        pytest.param({"sample": pack_indexes([3, 4, 5])}, id="without_this_site"),
    ],
)
def test_site_refuses_an_attempt_that_is_not_for_its_values(site, changes):
    site.start_duty(site.sign_task())

    assert site.join_attempt(**changes) == REFUSAL


@pytest.mark.parametrize(("regrouping_serial", "is_accepted"), [(0, False), (1, True)])
def test_site_accepts_another_group_only_after_a_signed_regrouping(
    site, regrouping_serial, is_accepted
):
    site.start_duty(site.sign_task())
    site.join_attempt()
    first_roster = site.memory.roster
    groups = tuple(tuple(range(start, SITE_COUNT, 4)) for start in range(4))
    site.memory.roster = replace(first_roster, groups=groups, regrouping_serial=regrouping_serial)

    site.start_duty(site.sign_task(issued_at=time.time() + 1))

    assert isinstance(site.join_attempt(), KeysAnswer) == is_accepted
    site.memory.roster = first_roster
    site.start_duty(site.sign_task(issued_at=time.time() + 2))
    assert isinstance(site.join_attempt(), KeysAnswer) != is_accepted


def test_policy_authorizes_each_due_version_once_and_in_order(site):
    assert isinstance(site.start_duty(site.schedule_task(4)), LayoutAnswer)
    assert site.start_duty(site.schedule_task(4, timeout_seconds=161.0)) == REPETITION
    assert site.start_duty(site.schedule_task(2)) == REPETITION
    assert isinstance(site.start_duty(site.schedule_task(2, {"serial": 1})), LayoutAnswer)


def test_only_a_later_policy_supersedes_an_accepted_evaluation(site):
    site.start_duty(task := site.schedule_task(2, {"serial": 5}))
    later_task = site.schedule_task(2, {"serial": 6})

    assert site.duty.is_superseded_by(later_task)
    for other_task in (
        task,
        site.schedule_task(2, {"serial": 5}, timeout_seconds=161.0),
        site.schedule_task(2, {"serial": 4}),
        site.schedule_task(4, {"serial": 6}),
        site.schedule_task(2, {"serial": 6}, accepts_disclosure=True),
        replace(later_task, signed_policy=later_task.signed_policy[:-1]),
        sign_request(site.signing_key, later_task.request),
    ):
        assert not site.duty.is_superseded_by(other_task)


def test_policy_authorizes_nothing_else(site):
    [model] = site.schedule_task(2).request.models
    crafted = (replace(model, model=create_blob_ref(2, b"crafted")),)
    tasks = [
        site.schedule_task(3),
        site.schedule_task(2, timeout_seconds=1.0),
        site.schedule_task(2, {"evaluate_every": None}),
        site.schedule_task(2, accepts_disclosure=True),
        site.schedule_task(2, name="statistics", models=()),
        site.schedule_task(2, models=crafted),
        site.schedule_task(2, task_id=bytes(16)),
    ]
    assert [site.start_duty(task) for task in tasks] == [REFUSAL] * len(tasks)

    site.manifests[2] = encode(Manifest(version=2, model=crafted[0].model))
    assert site.start_duty(site.schedule_task(2)) == REFUSAL
    site.guard_state = replace(site.guard_state, policy_serial=1)
    assert site.start_duty(site.schedule_task(4)) == REFUSAL
    assert site.call_count == 0


def test_scheduled_evaluation_must_cover_the_organizations_that_its_policy_covers(site):
    changes = {"max_colluding_sites": 1, "max_sites_per_organization": 1}
    earlier_format_task = site.schedule_task(2, changes, covers_organizations=False)

    verify_task(site.memory.membership.authority_key, earlier_format_task)
    assert site.start_duty(earlier_format_task) == REFUSAL
    assert isinstance(site.start_duty(site.schedule_task(2, changes)), LayoutAnswer)


def test_guard_refuses_the_ids_that_it_has_forgotten(tmp_path, monkeypatch):
    monkeypatch.setattr(guard, "MAX_TASK_ID_COUNT", 2)
    task_ids = [create_task_id(seconds, bytes(16)) for seconds in (9e9, 1, 3, 2, 4)]

    for task_id in task_ids:  # One request from a wrong clock blocks no later one.
        asyncio.run(TaskGuard(tmp_path).claim_task(task_id))

    for task_id in task_ids:
        with pytest.raises(RepeatedTaskError):
            asyncio.run(TaskGuard(tmp_path).claim_task(task_id))
