"""The production site as a committee member of the small sums, against a mock coordinator."""

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.protocol.manifest import Certificate, Statement
from secagg.protocol.messages import (
    ConfirmRequest,
    MemberKeys,
    SumAnswer,
    SumConfirmRequest,
    SumRefusal,
    SumRevealRequest,
    WithdrawalReason,
)
from secagg.protocol.rounds.requests import build_requests
from secagg.protocol.rounds.state import SUM_CONFIRM_PHASES, SUM_REVEAL_PHASES, Phase
from secagg.protocol.sharing.keys import SIGNED_KEYS_BYTES, PrivateKey, split_rows
from secagg.protocol.sharing.reports import SumKind
from secagg.protocol.sharing.shares import TAG_BYTES, ShareCipher, ShareKind
from secagg.protocol.signatures import sign_payload
from secagg.protocol.wire import pack_positions
from tests.protocol.memory_run import compute_mean
from tests.site.mock_coordinator import OTHER_SITES

for_each_kind = pytest.mark.parametrize("kind", SumKind)


def pack(*positions):
    return pack_positions(positions, 4)


def split_ciphertexts(request):
    return split_rows(request.ciphertexts, 4, len(request.ciphertexts) // 4, "ciphertexts")


def create_certificate(scenario, statement, member_count=3):
    """Return what colluding members could sign."""
    keys, committee = scenario.membership.identity_keys, scenario.rounds.run.context.committee
    signatures = (sign_payload(keys[item], "sum", statement.payload) for item in committee)
    return Certificate(pack(*range(member_count)), b"".join(list(signatures)[:member_count]))


def create_subset_request(scenario):
    """Return a certified request for the sum without site 3."""
    request = scenario.get_request(SumRevealRequest)
    statement = replace(request.statement, reporters=pack(0, 1, 2))
    ciphertexts = b"".join(split_ciphertexts(request)[:3])
    return SumRevealRequest(
        request.run, statement, create_certificate(scenario, statement), ciphertexts
    )


def test_substituted_keys_cannot_replace_other_reports_by_zeros(scenario):
    async def script():
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        keys, request = scenario.get_request(MemberKeys), scenario.get_request(SumRevealRequest)
        key_rows = split_rows(keys.signed_keys, 4, SIGNED_KEYS_BYTES, "keys")
        ciphertexts, own_key = split_ciphertexts(request), PrivateKey(bytes(range(32)))
        secret = own_key.exchange(key_rows[0][32:64])
        for sender in (2, 3):
            key_rows[sender] = key_rows[sender][:32] + own_key.public_key + key_rows[sender][64:]
            cipher = ShareCipher(secret, request.run, ShareKind.SIZE_REPORT, sender, 0)
            ciphertexts[sender] = cipher.encrypt_share(bytes(len(ciphertexts[0]) - TAG_BYTES))

        await scenario.assert_refused(
            replace(keys, signed_keys=b"".join(key_rows)), "invalid keys signature of site-3"
        )
        answer = await scenario.exchange(replace(request, ciphertexts=b"".join(ciphertexts)))

        assert answer == SumRefusal(request.run, SumKind.SIZE, pack(2, 3))

    scenario.run_script(script)


def test_withheld_key_of_a_reporter_is_refused(scenario):
    async def script():
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        keys = scenario.get_request(MemberKeys)
        signed_keys = keys.signed_keys[:-SIGNED_KEYS_BYTES]
        await scenario.send_requests(MemberKeys(keys.run, pack(0, 1, 2), signed_keys))
        await scenario.assert_refused(
            scenario.get_request(SumRevealRequest), "no signed key for site_ids=['site-4']"
        )

    scenario.run_script(script)


@for_each_kind
@pytest.mark.parametrize("forgery", ["flipped_bit", "zeros", "other_sender", "other_member"])
def test_undecryptable_share_refuses_the_whole_sum(scenario, caplog, kind, forgery):
    async def script():
        await scenario.advance_to_phase(SUM_REVEAL_PHASES[kind])
        request = scenario.get_request(SumRevealRequest)
        rows = split_ciphertexts(request)
        rows[2] = {
            "flipped_bit": bytes([rows[2][0] ^ 1]) + rows[2][1:],
            "zeros": bytes(len(rows[2])),
            "other_sender": rows[1],
            "other_member": split_ciphertexts(scenario.rounds.get_request(1, SumRevealRequest))[2],
        }[forgery]

        answer = await scenario.exchange(replace(request, ciphertexts=b"".join(rows)))

        assert answer == SumRefusal(request.run, kind, pack(2))
        assert "site_ids=['site-3']" in caplog.text
        assert isinstance(await scenario.exchange(request), SumAnswer)

    scenario.run_script(script)


@for_each_kind
@pytest.mark.parametrize(
    ("changes", "expected_log"),
    [
        ({"reporters": pack(0, 1)}, "survivor_count=2"),
        ({"reporters": b"\xff"}, "does not encode 4 positions"),
        ({"descriptor_digest": bytes(32)}, "names another descriptor"),
    ],
    ids=["too_few", "padding", "other_run"],
)
def test_invalid_set_is_neither_signed_nor_added(scenario, kind, changes, expected_log):
    async def script():
        await scenario.advance_to_phase(SUM_CONFIRM_PHASES[kind])
        request = scenario.get_request(SumConfirmRequest)
        statement = replace(request.statement, **changes)
        certificate = create_certificate(scenario, statement)
        await scenario.assert_refused(SumConfirmRequest(request.run, statement), expected_log)
        await scenario.assert_refused(
            SumRevealRequest(request.run, statement, certificate, bytes(40)), expected_log
        )

    scenario.run_script(script)


@for_each_kind
@pytest.mark.parametrize("has_added", [False, True])
@pytest.mark.parametrize("should_restart", [False, True])
def test_second_set_is_refused_even_if_certified(scenario, kind, has_added, should_restart):
    async def script():
        await scenario.advance_to_phase(SUM_REVEAL_PHASES[kind])
        if has_added:
            await scenario.exchange_phase()
        reveal = create_subset_request(scenario)
        if should_restart:
            await scenario.restart_site()
        for request in (SumConfirmRequest(reveal.run, reveal.statement), reveal):
            if should_restart:
                assert (await scenario.exchange(request)).reason is WithdrawalReason.RESTARTED
            else:
                await scenario.assert_refused(request, f"{kind} statement differs")

    scenario.run_script(script)


@for_each_kind
@pytest.mark.parametrize(
    ("forgery", "expected_log"),
    [
        ("below_threshold", "2 signers, expected threshold=3"),
        ("other_set", "invalid sum signature"),
        ("other_kind", "invalid sum signature"),
    ],
)
def test_sum_needs_a_certificate_of_its_set_and_kind(scenario, kind, forgery, expected_log):
    async def script():
        await scenario.advance_to_phase(SUM_REVEAL_PHASES[kind])
        request = scenario.get_request(SumRevealRequest)
        [other_kind] = set(SumKind) - {kind}
        changes = {"other_set": {"reporters": pack(0, 1, 2)}, "other_kind": {"kind": other_kind}}
        statement = replace(request.statement, **changes.get(forgery, {}))
        certificate = create_certificate(scenario, statement, 3 if forgery in changes else 2)
        await scenario.assert_refused(replace(request, certificate=certificate), expected_log)

    scenario.run_script(script)


@pytest.mark.parametrize("size", [0, 64, 81])
def test_malformed_share_list_is_refused(scenario, size):
    async def script():
        await scenario.advance_to_phase(Phase.SIZE_REVEAL)
        request = replace(scenario.get_request(SumRevealRequest), ciphertexts=bytes(size))
        await scenario.assert_refused(request, "expected 4 equal ciphertexts")

    scenario.run_script(script)


def test_bound_set_beyond_the_reporters_is_refused(scenario):
    async def script():
        await scenario.close_shares()
        scenario.rounds.close_reports([1, 2], extra_answers={0: await scenario.exchange_phase()})
        await scenario.advance_to_phase(Phase.BOUND_CONFIRM)
        request = scenario.get_request(SumConfirmRequest)
        statement = replace(request.statement, reporters=pack(0, 1, 3))
        await scenario.assert_refused(
            replace(request, statement=statement), "not within the accepted reporter set"
        )

    scenario.run_script(script)


def test_survivor_outside_the_bound_set_is_refused(scenario):
    async def script():
        await scenario.close_shares()
        scenario.rounds.close_reports([1, 2], extra_answers={0: await scenario.exchange_phase()})
        await scenario.advance_to_phase(Phase.UPLOAD)
        run = scenario.rounds.run.state.digest
        statement = Statement(run, pack(0, 1, 2, 3), bytes(32), pack(0, 1, 3))
        await scenario.assert_refused(
            ConfirmRequest(run, statement), "not within the accepted bound set"
        )

    scenario.run_script(script)


def test_survivors_of_another_list_than_the_bound_set_are_refused(scenario):
    async def script():
        await scenario.close_upload()
        request = scenario.get_request(ConfirmRequest)
        statement = replace(request.statement, participants=pack(0, 1, 2), survivors=pack(0, 1, 2))
        await scenario.assert_refused(replace(request, statement=statement), "not the bound set")

    scenario.run_script(script)


@for_each_kind
def test_member_that_missed_the_confirmation_adds_the_set_and_repeats_its_answer(scenario, kind):
    """A new leader asks again for the answers that its predecessor collected."""

    async def script():
        await scenario.advance_to_phase(SUM_CONFIRM_PHASES[kind])
        scenario.rounds.close_phase(OTHER_SITES)
        answer = await scenario.exchange_phase()
        assert await scenario.exchange_phase() == answer
        await scenario.assert_refused(create_subset_request(scenario), "statement differs")
        scenario.rounds.close_phase([1, 2], extra_answers={0: answer})
        assert SUM_REVEAL_PHASES[kind].precedes(scenario.rounds.run.state.phase)

    scenario.run_script(script)
    assert scenario.list_audit_events().count(f"{kind}_sum") == 1


def test_site_whose_trainer_is_still_running_serves_every_sum(scenario):
    rounds = scenario.rounds

    async def script():
        await scenario.close_shares()
        await scenario.send_requests(*build_requests(rounds.run, 0, 0.0))
        rounds.close_reports(OTHER_SITES)
        while rounds.run.state.phase is not Phase.UPLOAD:
            rounds.close_phase([1, 2], extra_answers={0: await scenario.exchange_phase()})
        rounds.close_upload(OTHER_SITES)
        rounds.close_phase([1, 2], extra_answers={0: await scenario.exchange_phase()})
        rounds.open_vector()
        member_index = rounds.run.context.topology.get_member_index(0)
        reveal = await scenario.exchange_phase()
        rounds.publish_version(rounds.collect_reveals([1, 2]) | {member_index: reveal.shares})

    scenario.training_allowed.clear()
    scenario.run_script(script)

    expected = compute_mean(OTHER_SITES, 0, np.zeros(4, np.float32))
    assert rounds.view.base_model.get_values(0) == pytest.approx(expected, abs=2e-5)
