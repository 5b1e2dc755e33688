"""What a participant refuses, and what it withholds, when the coordinator deviates."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from secagg.errors import ProtocolError
from secagg.protocol.kernel import add_masks
from secagg.protocol.manifest import Certificate, Statement
from secagg.protocol.messages import (
    ConfirmRequest,
    LimitsRequest,
    MemberKeys,
    ReportRequest,
    RevealRequest,
    SharesRequest,
    SumConfirmRequest,
    UploadRequest,
)
from secagg.protocol.participant import DuplicateIdentityError, Participant
from secagg.protocol.rounds.state import Phase
from secagg.protocol.sharing.keys import SIGNED_KEYS_BYTES, split_rows
from secagg.protocol.sharing.recovery import derive_self_mask_removal, restore_secrets
from secagg.protocol.sharing.reports import SumKind, SumStatement, restore_report_sum
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.sharing.shares import CIPHERTEXT_BYTES, ShareTable
from secagg.protocol.signatures import sign_payload
from secagg.protocol.vector.bound_report import decode_bounds
from secagg.protocol.vector.decoding import CHECKSUM_FAILURE, VersionDecoder
from secagg.protocol.vector.encoding import UPLOAD_DIGEST_BYTES, Encoding
from secagg.protocol.vector.outliers import OutlierError, Size
from secagg.protocol.wire import compute_digest, decode, encode, pack_positions
from tests.protocol.aggregation import read_upload
from tests.protocol.membership_fixtures import get_membership, seed_urandom
from tests.protocol.memory_run import MemoryCoordinator, create_result, create_update, unmask_sum

SIZE = 5


@pytest.fixture
def coordinator():
    with seed_urandom(0):
        yield MemoryCoordinator(get_membership(SIZE, 3))


def pack(*positions):
    return pack_positions(positions, SIZE)


def select_keys(request, positions):
    rows = split_rows(request.signed_keys, SIZE, SIGNED_KEYS_BYTES, "keys")
    signed_keys = b"".join(rows[position] for position in positions)
    return replace(request, positions=pack(*positions), signed_keys=signed_keys)


def list_opened_senders(answer):
    shares = split_rows(answer.shares, SIZE, SHARE_BYTES, "shares")
    return [sender for sender, share in enumerate(shares) if any(share)]


def create_certificate(coordinator, statement, member_indexes, purpose="statement"):
    committee, keys = coordinator.run.context.committee, coordinator.membership.identity_keys
    signatures = (
        sign_payload(keys[committee[index]], purpose, statement.payload) for index in member_indexes
    )
    return Certificate(pack(*member_indexes), b"".join(signatures))


@pytest.mark.parametrize("forgery", ["mask_key", "share_key", "other_signer", "other_run"])
def test_substituted_key_is_refused(coordinator, forgery):
    membership, answer = coordinator.membership, coordinator.participants[1].answer_keys()
    context = membership.create_context(attempt=2 if forgery == "other_run" else 1)
    signer = membership.identity_keys[2 if forgery == "other_signer" else 1]
    forged = Participant(context, 1, signer).answer_keys()
    if forgery.endswith("key"):
        forged = replace(answer, **{forgery: getattr(forged, forgery)})
    coordinator.close_keys(extra_answers={1: forged})

    with pytest.raises(ProtocolError, match="invalid keys signature of site-1"):
        coordinator.collect_answers([0])


def test_key_list_below_committee_threshold_is_refused(coordinator):
    coordinator.close_keys([0, 1])

    with pytest.raises(ProtocolError, match="2 committee members, expected at least threshold=3"):
        coordinator.collect_answers([0])


def test_second_key_list_is_refused_and_repeat_gets_same_answer(coordinator):
    coordinator.close_keys()
    site, request = coordinator.participants[0], coordinator.get_request(0, SharesRequest)

    assert site.answer_shares(request) == site.answer_shares(request)
    with pytest.raises(ProtocolError, match="key list differs"):
        site.answer_shares(select_keys(request, [0, 1, 2]))


def test_withheld_key_of_participating_neighbor_stops_the_report(coordinator):
    coordinator.close_keys()
    request = select_keys(coordinator.get_request(0, SharesRequest), [0, 1, 2, 3])
    answer = coordinator.participants[0].answer_shares(request)
    coordinator.close_shares([1, 2, 3, 4], extra_answers={0: answer})

    with pytest.raises(ProtocolError, match=r"no signed key .*site-4"):
        coordinator.collect_answers([0])


@pytest.mark.parametrize(
    ("participants", "expected_message"),
    [
        (pack(0), "survivor_count=1"),
        (pack(1, 2, 3), "this site is not in the"),
        (b"\xff", "does not encode 5 positions"),
        (b"\x1f\x00", "does not encode 5 positions"),
    ],
)
@pytest.mark.parametrize(
    ("phase", "request_type"), [(Phase.REPORT, ReportRequest), (Phase.UPLOAD, UploadRequest)]
)
def test_invalid_participant_list_is_refused(
    coordinator, phase, request_type, participants, expected_message
):
    coordinator.advance_to_phase(phase)
    request = replace(coordinator.get_request(0, request_type), participants=participants)

    with pytest.raises(ProtocolError, match=expected_message):
        coordinator.sites[0].answer_request(request)


def test_site_reports_and_uploads_once_under_one_list_and_encoding(coordinator):
    site, base = coordinator.participants[0], coordinator.run.base_model
    with pytest.raises(ProtocolError, match="has not reported"):
        site.accept_upload_request(UploadRequest(site.context.digest, pack(0, 1, 2), b""))
    coordinator.advance_to_phase(Phase.UPLOAD)
    coordinator.create_uploads([0])
    request = coordinator.get_request(0, UploadRequest)

    for changes in ({"participants": pack(0, 1, 2)}, {"encoding": request.encoding + b"\0"}):
        with pytest.raises(ProtocolError, match="differs from the accepted one"):
            site.accept_upload_request(replace(request, **changes))
    with pytest.raises(ProtocolError, match="a run has one report"):
        site.create_report(base, create_update(1, 0, base))
    with pytest.raises(ProtocolError, match="a run has one upload"):
        site.create_upload()


@pytest.mark.parametrize("is_waived", [True, False])
def test_provisional_limits_withhold_the_upload_until_they_are_final(coordinator, is_waived):
    coordinator.advance_to_phase(Phase.UPLOAD)
    site, plan = coordinator.participants[0], coordinator.get_request(0, UploadRequest)
    provisional = LimitsRequest(plan.run, {Size.SAMPLE_COUNT: 1.0}, is_provisional=True)

    assert site.answer_limits(provisional) is None
    assert site.is_upload_withheld
    with pytest.raises(OutlierError):
        site.accept_upload_request(plan)
    for is_provisional in (True, False):
        with pytest.raises(ProtocolError, match="limits"):
            site.answer_limits(LimitsRequest(plan.run, {Size.SAMPLE_COUNT: 2.0}, is_provisional))

    if is_waived:
        for request in (LimitsRequest(plan.run, {}), provisional):
            assert site.answer_limits(request)
        site.accept_upload_request(plan)
    else:
        with pytest.raises(OutlierError):
            site.answer_limits(replace(provisional, is_provisional=False))
        with pytest.raises(ProtocolError, match="differ from the accepted ones"):
            site.answer_limits(LimitsRequest(plan.run, {}))


def test_outlier_accepts_no_plan(coordinator):
    coordinator.advance_to_phase(Phase.UPLOAD)
    site, request = coordinator.participants[0], coordinator.get_request(0, UploadRequest)

    with pytest.raises(OutlierError):
        site.answer_limits(LimitsRequest(request.run, {Size.SAMPLE_COUNT: 1.0}))
    with pytest.raises(OutlierError):
        site.accept_upload_request(request)
    with pytest.raises(ProtocolError, match="follows the upload request"):
        site.create_upload()


@pytest.mark.parametrize("field", ["participants", "encoding"])
def test_site_shown_another_list_or_encoding_keeps_its_self_mask(coordinator, field):
    coordinator.advance_to_phase(Phase.UPLOAD)
    site, request = coordinator.participants[0], coordinator.get_request(0, UploadRequest)
    encoding = encode(replace(decode(request.encoding, Encoding), steps=(1.0,)))
    value = pack(0, 1, 2) if field == "participants" else encoding
    site.accept_upload_request(replace(request, **{field: value}))
    body = bytes(read_upload(site.create_upload()))[:-UPLOAD_DIGEST_BYTES]
    # The digest binds the encoding, but has no key, so a lying coordinator can replace it.
    (hasher := coordinator.run.upload_format.create_hasher(0)).update(body)
    data = body + hasher.digest()
    coordinator.close_upload([1, 2, 3, 4], extra_uploads={0: data})
    coordinator.close_confirm([1, 2, 3])

    answers = coordinator.collect_member_answers()

    assert [list_opened_senders(answer) for answer in answers.values()] == [[1, 2, 3, 4]] * SIZE
    assert unmask_sum(coordinator.view, coordinator.collect_reveals()) is None


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"survivors": pack(0, 1)}, "survivor_count=2"),
        ({"participants": pack(0, 1, 2)}, "not within the participant list"),
        ({"descriptor_digest": bytes(32)}, "another descriptor"),
    ],
)
def test_invalid_statement_is_refused(coordinator, changes, expected_message):
    coordinator.advance_to_reveal()
    statement = replace(coordinator.run.state.statement, **changes)
    context = coordinator.run.context
    member = Participant(context, 0, coordinator.membership.identity_keys[0]).get_member()

    with pytest.raises(ProtocolError, match=expected_message):
        member.answer_confirm(ConfirmRequest(context.digest, statement))
    assert member.accepted_statement is None


def test_survivors_of_too_few_organizations_are_refused():
    context = get_membership(SIZE, 3, min_organizations=4).create_context()

    assert "organization_count=3" in context.find_survivor_error(context.unpack(pack(0, 1, 2)))


@pytest.mark.parametrize(
    "changes",
    [
        {"survivors": pack(0, 1, 2)},
        {"participants": pack(0, 1, 2, 3)},
        {"encoding_digest": compute_digest(b"other")},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_member_accepts_one_statement_even_if_second_is_certified(coordinator, changes):
    coordinator.advance_to_reveal([0, 1, 2, 3])
    member = coordinator.participants[0].get_member()
    request = coordinator.get_request(0, RevealRequest)
    statement = replace(request.statement, **changes)
    certificate = create_certificate(coordinator, statement, [0, 1, 2])

    with pytest.raises(ProtocolError, match="statement differs"):
        member.answer_confirm(ConfirmRequest(request.run, statement))
    with pytest.raises(ProtocolError, match="statement differs"):
        member.answer_reveal(replace(request, statement=statement, certificate=certificate))


@pytest.mark.parametrize(
    ("forgery", "expected_message"),
    [
        ("below_threshold", "2 signers, expected threshold=3"),
        ("repeated_signature", "invalid statement signature"),
        ("missing_signature", "one signature for each signer"),
        ("other_statement", "invalid statement signature"),
        ("other_purpose", "invalid statement signature"),
    ],
)
def test_forged_certificate_is_refused(coordinator, forgery, expected_message):
    coordinator.advance_to_reveal()
    request = coordinator.get_request(0, RevealRequest)
    statement, valid = request.statement, request.certificate
    other_statement = replace(statement, survivors=pack(0, 1, 2))
    certificate = {
        "below_threshold": create_certificate(coordinator, statement, [0, 1]),
        "repeated_signature": replace(valid, signatures=valid.signatures[:64] * 3),
        "missing_signature": replace(valid, signatures=valid.signatures[:128]),
        "other_statement": create_certificate(coordinator, other_statement, [0, 1, 2]),
        "other_purpose": create_certificate(coordinator, statement, [0, 1, 2], "keys"),
    }[forgery]

    with pytest.raises(ProtocolError, match=expected_message):
        coordinator.participants[0].get_member().answer_reveal(
            replace(request, certificate=certificate)
        )


@pytest.mark.parametrize("forgery", ["none", "relabelled", "reflected", "other_sender"])
def test_member_opens_only_the_certified_kind_from_the_named_sender(coordinator, forgery):
    """Site 1 survives and site 4 is dropped. Each forgery targets a share of the mask key."""
    coordinator.advance_to_reveal([0, 1, 2, 3])
    run, member = coordinator.run, coordinator.participants[0].get_member()
    table = ShareTable(coordinator.blobs[run.state.mask_key_shares.blob.digest], range(SIZE))
    request = coordinator.get_request(0, RevealRequest)
    rows = split_rows(request.ciphertexts, SIZE, CIPHERTEXT_BYTES, "shares")

    def get_mask_key_share(sender, recipient):
        member_index = run.context.topology.get_member_index(recipient)
        return table.entries[member_index, sender, :CIPHERTEXT_BYTES].tobytes()

    expected_senders = [0, 1, 2, 3]
    if forgery == "none":
        assert rows[4] == get_mask_key_share(4, 0)
        expected_senders = [0, 1, 2, 3, 4]
    elif forgery == "relabelled":
        rows[1], expected_senders = get_mask_key_share(1, 0), [0, 2, 3, 4]
    elif forgery == "reflected":
        rows[4] = get_mask_key_share(0, 4)
    else:
        rows[4] = get_mask_key_share(1, 0)
        keys = coordinator.get_request(0, MemberKeys)
        key_rows = split_rows(keys.signed_keys, SIZE, SIGNED_KEYS_BYTES, "keys")
        with pytest.raises(ProtocolError, match="invalid keys signature of site-4"):
            member.accept_keys(replace(keys, signed_keys=b"".join([*key_rows[:4], key_rows[1]])))

    answer = member.answer_reveal(replace(request, ciphertexts=b"".join(rows)))

    assert list_opened_senders(answer) == expected_senders


def test_first_reveal_opens_the_trailer_and_leaves_the_vector_masked(coordinator):
    coordinator.advance_to_reveal([0, 1, 2, 3])
    trailer_reveals = coordinator.collect_reveals()
    request = coordinator.get_request(0, RevealRequest)

    with mock.patch("tests.protocol.memory_run.add_masks", wraps=add_masks) as remove_masks:
        decoder = unmask_sum(coordinator.view, trailer_reveals)

    # The trailer's checksum holds, but the same secrets do not unmask the vector's words.
    assert isinstance(decoder, VersionDecoder)
    block = decoder.decode_block(remove_masks.call_args.args[0], 0)
    assert decoder.verify_blocks([block], b"") is CHECKSUM_FAILURE
    relabelled = (
        coordinator.participants[0].get_member().answer_reveal(replace(request, opens_vector=True))
    )
    assert list_opened_senders(relabelled) == [4]
    coordinator.open_vector()
    assert unmask_sum(coordinator.view, trailer_reveals) is None
    coordinator.publish_version(coordinator.collect_reveals([1, 2, 3]))


def test_process_whose_keys_were_not_posted_refuses_to_share(coordinator):
    coordinator.close_keys()
    clone = Participant(coordinator.run.context, 0, coordinator.membership.identity_keys[0])

    with pytest.raises(DuplicateIdentityError):
        clone.answer_shares(coordinator.get_request(0, SharesRequest))


def test_site_cannot_be_isolated_on_a_sparse_ring():
    coordinator = MemoryCoordinator(get_membership(100, 75))
    context = coordinator.run.context
    all_positions = pack_positions(range(100), 100)
    coordinator.close_keys()
    target = coordinator.participants[0]
    target.answer_shares(coordinator.get_request(0, SharesRequest))
    ring = context.topology._ring.tolist()
    window = np.roll(ring, -ring.index(0))[1 : 1 + context.parameters.half_degree].tolist()
    others = pack_positions(set(range(100)) - set(window), 100)
    assert 100 - len(window) >= 75
    member = coordinator.participants[context.committee[0]].get_member()
    statement = Statement(context.digest, all_positions, bytes(32), others)

    with pytest.raises(ProtocolError, match="a window of"):
        target.accept_report_request(ReportRequest(context.digest, others))
    coordinator.sites[0].answer_request(ReportRequest(context.digest, all_positions))
    with pytest.raises(ProtocolError, match="a window of"):
        target.accept_upload_request(UploadRequest(context.digest, others, b""))
    for kind in SumKind:
        request = SumConfirmRequest(context.digest, SumStatement(context.digest, kind, others))
        with pytest.raises(ProtocolError, match="a window of"):
            member.answer_sum_confirm(request)
    with pytest.raises(ProtocolError, match="a window of"):
        member.answer_confirm(ConfirmRequest(context.digest, statement))
    outsider = coordinator.participants[min(set(range(100)) - set(context.committee))]
    with pytest.raises(ProtocolError, match="not a committee member"):
        outsider.get_member()


def test_two_bound_sums_that_differ_by_one_site_do_not_give_its_sample_count():
    """With repeated factors, the difference would be 1 to 2 times the count of site 4."""

    def reveal_blinded_count(reporters):
        coordinator = MemoryCoordinator(get_membership(SIZE, 3))
        coordinator.advance_to_phase(Phase.BOUND_REVEAL, reporters)
        run, answers = coordinator.run, coordinator.collect_member_answers(reporters)
        shares = {index: answer.share for index, answer in answers.items()}
        total = restore_report_sum(run.report_layout, run.state.digest, SumKind.BOUND, shares)
        return decode_bounds(total, run.base_model, SIZE).sample_count

    with seed_urandom(0):
        differences = [
            reveal_blinded_count(None) - reveal_blinded_count([0, 1, 2, 3]) for _ in range(12)
        ]

    sample_count = create_result(4, 0, np.zeros(4)).sample_count
    assert not all(sample_count <= difference <= 2 * sample_count for difference in differences)


def test_metrics_open_only_with_the_vector():
    """The retry rule does not cover an attempt that ends with its trailer."""

    def create_update_with_loss(*arguments):
        update = create_update(*arguments)
        update.metrics = {"loss": 0.25}
        return update

    with mock.patch("tests.protocol.memory_run.create_update", create_update_with_loss):
        coordinator = MemoryCoordinator(get_membership(SIZE, 3))
        coordinator.advance_to_reveal([0, 1, 2, 3])
    run, reveals = coordinator.run, coordinator.collect_reveals()
    totals = unmask_sum(coordinator.view, reveals)._totals
    secrets = restore_secrets(run.context, run.state.statement, run.reveal_tables, reveals)
    trailer_seeds = derive_self_mask_removal(run.state.digest, run.committed, secrets).subtracted

    for seeds in (b"", trailer_seeds):
        assert run.upload_format.trailer.unmask_metrics(totals, seeds) is None
    coordinator.open_vector()
    assert unmask_sum(coordinator.view, coordinator.collect_reveals()).metrics == {"loss": 0.25}
