"""The production site applies the retry rule against a mock coordinator that skips it."""

import pytest
from msgspec.structs import replace

from secagg.protocol.messages import Confirmation, ConfirmRequest, RevealRequest
from secagg.protocol.rounds import transitions
from secagg.protocol.rounds.known_sums import KnownSums
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.waivers import create_waiver, sign_waiver
from secagg.protocol.wire import pack_indexes
from tests.protocol.membership_fixtures import derive_signing_key
from tests.site.mock_coordinator import OTHER_SITES


async def freeze_second_set(scenario, *, opens_vector=True):
    """Open the sum of all four sites. After a restart, freeze the set of the other three."""
    rounds = scenario.rounds
    await scenario.close_upload()
    rounds.close_confirm(OTHER_SITES)
    if opens_vector:
        rounds.open_vector()
    await scenario.exchange_phase()
    rounds.commit(transitions.abort_for_deadline(rounds.state, rounds.run, 1.0))
    rounds.open_attempt()
    await scenario.restart_site()
    await scenario.advance_to_phase(Phase.UPLOAD)
    rounds.close_upload(OTHER_SITES)


def test_attempt_that_opened_only_its_trailer_restricts_no_retry(scenario):
    async def script():
        await freeze_second_set(scenario, opens_vector=False)
        assert isinstance(await scenario.exchange_phase(), Confirmation)

    scenario.run_script(script)


def test_restarted_site_reports_the_sums_of_this_round_and_no_others(scenario):
    async def script():
        rounds = scenario.rounds
        await freeze_second_set(scenario)
        rounds.commit(transitions.abort_for_deadline(rounds.state, rounds.run, 1.0))
        rounds.open_attempt()
        assert (await scenario.exchange_phase()).known_sums == KnownSums((pack_indexes(range(4)),))
        rounds.complete_round()
        assert not (await scenario.exchange_phase()).known_sums

    scenario.run_script(script)


@pytest.mark.parametrize("request_type", [ConfirmRequest, RevealRequest])
def test_second_sum_without_one_site_is_refused(scenario, request_type):
    async def script():
        await freeze_second_set(scenario)
        if request_type is RevealRequest:
            scenario.rounds.close_confirm(OTHER_SITES)
        for _ in range(2):
            await scenario.assert_refused(scenario.get_request(request_type), "the retry rule")

    scenario.run_script(script)


@pytest.mark.parametrize(
    ("forgery", "expected_log"),
    [
        (None, None),
        ("key", "invalid waiver signature"),
        ("base", "signed for another base"),
        ("set", "breaks the retry rule"),
    ],
)
def test_only_the_authority_waives_one_set_on_one_base(scenario, forgery, expected_log):
    async def script():
        await freeze_second_set(scenario)
        state = scenario.rounds.state
        base = replace(state.base_id, head_digest=bytes(32)) if forgery == "base" else state.base_id
        sums = KnownSums((pack_indexes([0, 1, 2]),)) if forgery == "set" else state.known_sums
        key = derive_signing_key("node") if forgery == "key" else scenario.membership.signing_key
        waivers = (sign_waiver(key, create_waiver(base, sums)),)
        request = replace(scenario.get_request(ConfirmRequest), signed_waivers=waivers)
        if forgery:
            await scenario.assert_refused(request, expected_log)
        else:
            assert isinstance(await scenario.exchange(request), Confirmation)

    scenario.run_script(script)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="SEC-10: no certificate covers the published model"
)
def test_second_sum_on_an_unchanged_model_is_refused(scenario):
    answers = []

    async def script():
        rounds, model = scenario.rounds, scenario.head_manifest.model
        await scenario.close_upload()
        rounds.close_confirm(OTHER_SITES)
        rounds.open_vector()
        await scenario.exchange_phase()
        rounds.publish_version(rounds.collect_reveals(OTHER_SITES))
        scenario.change_head(model=model, delta=None)
        await scenario.advance_to_phase(Phase.UPLOAD)
        rounds.close_upload(OTHER_SITES)
        answers.append(await scenario.exchange(scenario.get_request(ConfirmRequest)))

    scenario.run_script(script)

    assert not isinstance(answers[0], Confirmation)
