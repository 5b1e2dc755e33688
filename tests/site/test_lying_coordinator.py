"""The production site against a mock coordinator that deviates from the protocol.

tests/protocol/test_participant.py covers the deviations that need several cooperating sites.
"""

import os

import pytest
from msgspec.structs import replace

from secagg.protocol.manifest import Evidence
from secagg.protocol.membership import sign_document
from secagg.protocol.messages import (
    ConfirmRequest,
    KeysAnswer,
    KeysRequest,
    ReportRequest,
    RevealRequest,
    SharesRequest,
    UploadRequest,
    WithdrawalReason,
)
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import Phase
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.sharing.shares import CIPHERTEXT_BYTES, ShareTable
from secagg.protocol.signed_base import sign_base
from secagg.protocol.vector.delta import Delta, DeltaBlock
from secagg.protocol.wire import decode, encode, pack_indexes, pack_positions
from tests.protocol.membership_fixtures import derive_signing_key
from tests.protocol.memory_run import MemoryCoordinator, compute_mean, store_blob
from tests.site.mock_coordinator import OTHER_SITES
from tests.support.polling import wait_until

AUDIT_EVENTS = ["keys", "report", "size_sum", "bound_sum", "upload", "confirm", "reveal"]


def test_honest_round_counts_the_site(scenario):
    async def script():
        rounds = scenario.rounds
        await scenario.close_upload()
        await scenario.exchange_phase()
        rounds.close_confirm(OTHER_SITES)
        await scenario.exchange_phase()
        rounds.open_vector()
        reveals = rounds.collect_reveals([1, 2])
        member_index = rounds.run.context.topology.get_member_index(0)
        reveals[member_index] = (await scenario.exchange_phase()).shares
        rounds.publish_version(reveals)

    scenario.run_script(script)

    expected = compute_mean(range(4), 0, scenario.membership.model.get_values(0))
    assert scenario.rounds.view.base_model.get_values(0) == pytest.approx(expected, abs=2e-5)
    assert scenario.list_audit_events() == AUDIT_EVENTS


OTHER_KEY = derive_signing_key("coordinator")


@pytest.mark.parametrize(
    ("changes", "expected_log"),
    [
        ({"policy": {"min_organizations": 1}, "key": OTHER_KEY}, "invalid policy signature"),
        ({"roster": {"serial": 9}, "key": OTHER_KEY}, "invalid roster signature"),
        ({"policy_digest": bytes(32)}, "policy does not match"),
        ({"federation_id": "other"}, "another federation"),
        ({"sample": pack_indexes([0, 1, 1, 2])}, "3 distinct sites"),
        ({"base_digest": bytes(32)}, "not the initial model"),
    ],
    ids=["lowered_policy", "forged_roster", "policy_digest", "federation", "sample", "genesis"],
)
def test_invalid_descriptor_is_refused(scenario, changes, expected_log):
    request = scenario.create_keys_request(**changes)

    scenario.run_script(lambda: scenario.assert_refused(request, expected_log))


@pytest.mark.parametrize("is_revoked", [False, True])
def test_later_roster_of_another_job_excludes_only_its_revoked_keys(scenario, is_revoked):
    membership = scenario.membership
    *sites, last_site = membership.roster.sites
    sites.append(replace(last_site, is_revoked=is_revoked))
    roster = replace(membership.roster, serial=5, sites=tuple(sites))
    (path := scenario.data_directory / "jobs/other").mkdir(parents=True)
    (path / "roster.bin").write_bytes(sign_document(membership.signing_key, roster))

    if is_revoked:
        request = scenario.create_keys_request()
        scenario.run_script(lambda: scenario.assert_refused(request, "has revoked"))
    else:
        scenario.run_script(scenario.close_keys)


@pytest.mark.parametrize("job_directory", [".", "jobs/other"])
def test_lost_roster_with_a_higher_serial_undoes_no_revocation(scenario, job_directory):
    membership = scenario.membership
    *sites, last_site = membership.roster.sites
    roster = replace(membership.roster, sites=(*sites, replace(last_site, is_revoked=True)))
    (path := scenario.data_directory / job_directory).mkdir(parents=True, exist_ok=True)
    (path / "roster.bin").write_bytes(sign_document(membership.signing_key, roster))
    request = scenario.create_keys_request(roster={"serial": 5})

    scenario.run_script(lambda: scenario.assert_refused(request, "has revoked"))


@pytest.mark.parametrize(
    ("forgery", "expected_log"),
    [
        ("key", "invalid base signature"),
        ("model", "invalid base signature"),
        ("head", "the base is signed for head_digest=00"),
    ],
)
def test_base_without_a_valid_signature_is_refused(scenario, forgery, expected_log):
    key = OTHER_KEY if forgery == "key" else scenario.membership.signing_key
    head_digest = bytes(32) if forgery == "head" else scenario.rounds.state.head_digest
    base = sign_base(key, head_digest, scenario.head_manifest.model, None)
    if forgery == "model":
        base = replace(base, model_digest=bytes(32))
    request = scenario.create_keys_request(signed_base=base)

    scenario.run_script(lambda: scenario.assert_refused(request, expected_log))


def test_roster_with_another_identity_key_is_refused(scenario):
    first, *others = scenario.membership.roster.sites
    sites = (replace(first, identity_key=OTHER_KEY.public_key().public_bytes_raw()), *others)
    request = scenario.create_keys_request(roster={"serial": 1, "sites": sites})

    scenario.run_script(lambda: scenario.assert_refused(request, "with its identity key"))


def test_site_trains_again_only_under_another_signed_configuration(scenario):
    async def script():
        for attempt, (rate, call_count) in enumerate([(1, 1), (1, 1), (2, 2), (2, 2)], 1):
            policy = {"serial": attempt, "trainer_config": {"rate": rate}}
            await scenario.exchange(scenario.create_keys_request(policy=policy, attempt=attempt))
            await wait_until(lambda count=call_count: len(scenario.trained_models) >= count)

    scenario.run_script(script)

    assert len(scenario.trained_models) == 2


def test_roster_that_differs_from_its_digest_is_refused(scenario):
    request = scenario.create_keys_request(roster={"serial": 1})
    blobs = scenario.rounds.blobs
    blobs[next(reversed(blobs))] = scenario.membership.signed_roster

    scenario.run_script(lambda: scenario.assert_refused(request, "roster does not match digest"))


@pytest.mark.parametrize("document", ["policy", "roster"])
def test_replayed_document_is_refused_after_restart(scenario, document):
    async def script():
        answer = await scenario.exchange(scenario.create_keys_request(**{document: {"serial": 1}}))
        assert isinstance(answer, KeysAnswer)
        await scenario.restart_site()
        await scenario.assert_refused(
            scenario.create_keys_request(attempt=2), f"{document} serial is 0, expected at least 1"
        )

    scenario.run_script(script)


def test_descriptor_gets_one_set_of_keys_across_restart(scenario):
    async def script():
        request = scenario.create_keys_request(attempt=5)
        answer = await scenario.exchange(request)
        assert isinstance(answer, KeysAnswer) and await scenario.exchange(request) == answer
        await scenario.restart_site()
        for repeated in (request, scenario.create_keys_request(attempt=5, roster={"serial": 1})):
            assert (await scenario.exchange(repeated)).reason is WithdrawalReason.RESTARTED
        await scenario.assert_refused(scenario.create_keys_request(attempt=4), "sequence number")

    scenario.run_script(script)
    assert scenario.list_audit_events() == ["keys"]


def test_substituted_key_is_refused(scenario):
    async def script():
        await scenario.close_keys()
        request = scenario.get_request(SharesRequest)
        keys = request.signed_keys
        forged = replace(request, signed_keys=keys[:128] + keys[256:288] + keys[160:])
        await scenario.assert_refused(forged, "invalid keys signature")

    scenario.run_script(script)


def test_withheld_key_stops_the_report(scenario):
    async def script():
        await scenario.close_keys()
        request = scenario.get_request(SharesRequest)
        positions, signed_keys = pack_positions([0, 1, 2], 4), request.signed_keys[: 3 * 128]
        answer = await scenario.exchange(SharesRequest(request.run, positions, signed_keys))
        scenario.rounds.close_shares(OTHER_SITES, extra_answers={0: answer})
        await scenario.assert_refused(scenario.get_request(ReportRequest), "no signed key")

    scenario.run_script(script)
    assert scenario.uploads == []


def test_second_key_list_is_refused(scenario):
    """A second bundle of the mask key would reuse the nonce."""

    async def script():
        await scenario.close_keys()
        request = scenario.get_request(SharesRequest)
        assert await scenario.exchange(request) == await scenario.exchange(request)
        second = SharesRequest(request.run, pack_positions(range(3), 4), request.signed_keys[:384])
        await scenario.assert_refused(second, "key list differs")

    scenario.run_script(script)


def test_key_list_with_too_few_members_is_refused(scenario):
    async def script():
        await scenario.close_keys()
        request = scenario.get_request(SharesRequest)
        short = SharesRequest(request.run, pack_positions([0, 1], 4), request.signed_keys[:256])
        await scenario.assert_refused(short, "key list holds 2 committee members")

    scenario.run_script(script)


@pytest.mark.parametrize(
    ("changes", "expected_log"),
    [
        ({"group_key_offset": bytes(range(16))}, "does not match group_key_digest"),
        ({"encoding": b"\x04\x80"}, "refuses the upload"),
    ],
    ids=["group_key", "encoding"],
)
def test_invalid_plan_stops_the_upload(scenario, caplog, changes, expected_log):
    async def script():
        await scenario.advance_to_phase(Phase.UPLOAD)
        answer = await scenario.exchange(replace(scenario.get_request(UploadRequest), **changes))
        assert answer.reason is WithdrawalReason.REFUSED_REQUEST

    scenario.run_script(script)
    assert expected_log in caplog.text
    assert scenario.uploads == []


@pytest.mark.parametrize(
    ("changes", "expected_log"),
    [
        ({"descriptor_digest": bytes(32)}, "names another descriptor"),
        ({"participants": pack_positions([0, 1, 2], 4)}, "not within the participant list"),
        ({"survivors": pack_positions([0, 1], 4)}, "survivor_count=2"),
    ],
    ids=["other_run", "beyond_the_bound_set", "too_few"],
)
def test_invalid_survivor_set_is_not_signed(scenario, changes, expected_log):
    async def script():
        await scenario.close_upload()
        request = scenario.get_request(ConfirmRequest)
        statement = replace(request.statement, **changes)
        await scenario.assert_refused(replace(request, statement=statement), expected_log)

    scenario.run_script(script)


@pytest.mark.parametrize(
    ("phase", "request_type"), [(Phase.REPORT, ReportRequest), (Phase.UPLOAD, UploadRequest)]
)
def test_isolated_site_neither_reports_nor_uploads(scenario, phase, request_type):
    async def script():
        await scenario.advance_to_phase(phase)
        request = replace(scenario.get_request(request_type), participants=pack_positions([0], 4))
        await scenario.assert_refused(request, "survivor_count=1")

    scenario.run_script(script)
    assert scenario.uploads == []


def test_second_participant_list_is_refused(scenario):
    async def script():
        await scenario.close_upload()
        run = scenario.rounds.run.state
        request = UploadRequest(run.digest, pack_positions([0, 1, 2], 4), run.encoding)
        await scenario.assert_refused(request, "differs from the accepted one")

    scenario.run_script(script)
    assert len(set(map(bytes, scenario.uploads))) == 1


@pytest.mark.parametrize("should_restart", [False, True])
def test_second_survivor_set_is_refused(scenario, should_restart):
    async def script():
        await scenario.close_upload()
        await scenario.exchange_phase()
        request = scenario.get_request(ConfirmRequest)
        statement = replace(request.statement, survivors=pack_positions([0, 1, 2], 4))
        request = replace(request, statement=statement)
        if should_restart:
            await scenario.restart_site()
            assert (await scenario.exchange(request)).reason is WithdrawalReason.RESTARTED
        else:
            await scenario.assert_refused(request, "statement differs")

    scenario.run_script(script)


def test_reveal_needs_certificate_and_opens_no_relabelled_or_reflected_share(scenario):
    async def script():
        rounds = scenario.rounds
        await scenario.close_upload()
        await scenario.exchange_phase()
        rounds.close_confirm(OTHER_SITES)
        request = scenario.get_request(RevealRequest)
        get_member_index = rounds.run.context.topology.get_member_index
        table = ShareTable(rounds.blobs[rounds.run.state.mask_key_shares.blob.digest], range(4))
        relabelled = table.entries[get_member_index(0), 1, :CIPHERTEXT_BYTES].tobytes()
        reflected = rounds.get_request(2, RevealRequest).ciphertexts[:CIPHERTEXT_BYTES]
        first, last = (
            request.ciphertexts[:CIPHERTEXT_BYTES],
            request.ciphertexts[-CIPHERTEXT_BYTES:],
        )

        answer = await scenario.exchange(
            replace(request, ciphertexts=first + relabelled + reflected + last)
        )

        assert answer.shares[SHARE_BYTES:-SHARE_BYTES] == bytes(2 * SHARE_BYTES)
        assert any(answer.shares[:SHARE_BYTES]) and any(answer.shares[-SHARE_BYTES:])
        statement = replace(request.statement, survivors=pack_positions([0, 2, 3], 4))
        await scenario.assert_refused(replace(request, statement=statement), "invalid statement")

    scenario.run_script(script)


@pytest.mark.parametrize("fork_length", [1, 2, 6])
def test_forked_version_is_refused_after_restart(scenario, fork_length):
    scenario.rounds.complete_round()
    fork = MemoryCoordinator(scenario.membership)
    fork.open_attempt()
    for _ in range(fork_length):
        fork.complete_round(OTHER_SITES)

    async def script():
        await scenario.exchange_phase()
        await scenario.stop_site()
        scenario.rounds, scenario.heartbeat_seconds = fork, 0.5
        await scenario.start_site()
        await scenario.assert_refused(scenario.get_request(KeysRequest), "chain is forked")

    scenario.run_script(script)


def test_request_of_an_ended_attempt_is_ignored(scenario, caplog):
    """It can wait in the site's queue while the next version is published."""
    outdated_request = scenario.get_request(KeysRequest)
    scenario.rounds.complete_round()
    scenario.status_changes = {"ended_attempt": 1}

    async def script():
        await scenario.exchange_phase()
        await scenario.send_requests(outdated_request)
        await scenario.close_shares()

    scenario.run_script(script)

    assert "refuses" not in caplog.text


def test_older_version_is_refused_after_restart(scenario):
    scenario.rounds.complete_round()

    async def script():
        await scenario.exchange_phase()
        await scenario.restart_site()
        request = scenario.create_keys_request(attempt=9)
        await scenario.assert_refused(request, "version 0 is older than version 1")

    scenario.run_script(script)


@pytest.mark.parametrize(
    ("forgery", "expected_log"),
    [
        ("survivor_count", "not the certified one"),
        ("trainer_config", "not the signed one"),
        ("signed_base", "signed_base of version 2 is not the certified one"),
        ("frozen", "frozen part of version 2 is not that of its base"),
        ("survivors", "invalid statement signature"),
        ("earlier_evidence", "chain is forked"),
        ("evidence_digest", "evidence does not match"),
    ],
)
def test_version_without_valid_certificate_is_refused(scenario, forgery, expected_log):
    rounds, scenario.heartbeat_seconds = scenario.rounds, 0.5
    rounds.complete_round()
    earlier_evidence = rounds.state.head_manifest.evidence
    rounds.complete_round()
    evidence = decode(rounds.blobs[rounds.state.head_manifest.evidence.digest], Evidence)
    if forgery == "survivor_count":
        scenario.change_head(survivor_count=3)
    elif forgery == "trainer_config":
        scenario.change_head(trainer_config={"rate": 1})
    elif forgery == "signed_base":
        head, key = scenario.head_manifest, scenario.membership.signing_key
        scenario.change_head(signed_base=sign_base(key, head.previous_digest, head.model, None))
    elif forgery == "frozen":
        scenario.change_head(frozen=scenario.head_manifest.model)
    elif forgery == "survivors":
        statement = replace(evidence.statement, survivors=pack_positions(OTHER_SITES, 4))
        blob = store_blob(rounds.blobs, 2, encode(replace(evidence, statement=statement)))
        scenario.change_head(survivor_count=3, evidence=blob)
    elif forgery == "earlier_evidence":
        scenario.change_head(evidence=earlier_evidence)
    else:
        scenario.transform_blob = lambda part, data: rounds.blobs[earlier_evidence.digest]
    request = scenario.get_request(KeysRequest)

    scenario.run_script(lambda: scenario.assert_refused(request, expected_log))

    assert scenario.trained_models == []


@pytest.mark.parametrize("corrupt_part", ["model", "delta"])
def test_corrupt_download_is_discarded_and_fetched_again(scenario, corrupt_part):
    rounds, scenario.heartbeat_seconds = scenario.rounds, 0.5
    models = [bytes(rounds.view.base_model.data)]

    def flip_last_bit(part, data):
        return data[:-1] + bytes([data[-1] ^ 1]) if part == corrupt_part else data

    async def script():
        if corrupt_part == "delta":
            await scenario.exchange_phase()
            await wait_until(lambda: scenario.trained_models)
            rounds.complete_round()
            models.append(bytes(rounds.view.base_model.data))
        scenario.transform_blob = flip_last_bit
        await scenario.exchange_phase()
        await scenario.wait_for_log(f"{corrupt_part} of version {len(models) - 1} does not match")
        assert scenario.trained_models == models[:-1]
        scenario.transform_blob = lambda part, data: data
        await wait_until(lambda: len(scenario.trained_models) == len(models))

    scenario.run_script(script)
    assert scenario.trained_models == models


def test_delta_that_rebuilds_another_model_is_refused(scenario):
    rounds, scenario.heartbeat_seconds = scenario.rounds, 0.5

    async def script():
        await scenario.exchange_phase()
        await wait_until(lambda: scenario.trained_models)
        rounds.complete_round()
        empty_delta = Delta(((),), (DeltaBlock((), ()),))
        scenario.change_head(delta=store_blob(rounds.blobs, 1, encode(empty_delta)))
        await scenario.exchange_phase()
        await scenario.wait_for_log("rebuilt model of version 1 does not match")

    scenario.run_script(script)
    assert len(scenario.trained_models) == 1


@pytest.mark.parametrize("event", AUDIT_EVENTS)
def test_release_waits_for_a_durable_audit_record(scenario, monkeypatch, event):
    def fail_audit_fsync(descriptor):
        if os.path.samestat(os.fstat(descriptor), audit_path.stat()):
            raise OSError("fsync failed")

    async def script():
        if event in phases:
            await scenario.advance_to_phase(phases[event])
        else:
            await scenario.close_upload()
        if event == "reveal":
            await scenario.exchange_phase()
            scenario.rounds.close_confirm(OTHER_SITES)
        audit_path.parent.mkdir(exist_ok=True)
        audit_path.touch()
        monkeypatch.setattr("os.fsync", fail_audit_fsync)
        answer = await scenario.exchange(*build_requests(scenario.rounds.run, 0, 0.0))
        assert answer.reason is WithdrawalReason.REFUSED_REQUEST

    phases = {
        "keys": Phase.KEYS,
        "report": Phase.REPORT,
        "size_sum": Phase.SIZE_CONFIRM,
        "bound_sum": Phase.BOUND_CONFIRM,
        "upload": Phase.UPLOAD,
    }
    audit_path = scenario.data_directory / "audit.jsonl"
    scenario.run_script(script)
    assert scenario.list_audit_events()[-1] == event
    assert bool(scenario.uploads) == (event in ("confirm", "reveal"))


def test_repeated_confirmation_is_recorded_after_a_failed_audit_write(scenario, monkeypatch):
    def fail_record(*_, **__):
        raise OSError("disk is full")

    async def script():
        await scenario.close_upload()
        with monkeypatch.context() as patch:
            patch.setattr("secagg.site.rounds.audit.AuditLog.record_event", fail_record)
            await scenario.assert_refused(scenario.get_request(ConfirmRequest), "disk is full")
        await scenario.exchange_phase()

    scenario.run_script(script)
    assert scenario.list_audit_events() == AUDIT_EVENTS[:-1]
