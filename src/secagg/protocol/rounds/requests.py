"""What a node asks of a site in each phase, and which answers it passes to the leader."""

from secagg.errors import ProtocolError
from secagg.protocol.chain import get_signature_purpose
from secagg.protocol.messages import (
    Answer,
    Confirmation,
    ConfirmRequest,
    KeysAnswer,
    KeysRequest,
    LimitsAnswer,
    LimitsRequest,
    MemberKeys,
    PhaseAnswer,
    ReportAnswer,
    ReportRequest,
    Request,
    RevealAnswer,
    RevealRequest,
    SharesAnswer,
    SumAnswer,
    SumConfirmation,
    SumConfirmRequest,
    SumRefusal,
    SumRevealRequest,
    UploadRequest,
    Withdrawal,
)
from secagg.protocol.rounds.state import SUM_CONFIRM_PHASES, SUM_REVEAL_PHASES, Phase
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.key_table import (
    create_shares_request,
    select_signed_keys,
    validate_keys_answer,
    validate_shares_answer,
    validate_size,
)
from secagg.protocol.sharing.reports import verify_report_bundle
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.signatures import verify_signature
from secagg.protocol.vector.outliers import NO_LIMITS
from secagg.protocol.wire import pack_flags


def get_answer_phase(answer: PhaseAnswer) -> Phase:
    match answer:
        case KeysAnswer():
            return Phase.KEYS
        case SharesAnswer():
            return Phase.SHARES
        case ReportAnswer():
            return Phase.REPORT
        case SumConfirmation():
            return SUM_CONFIRM_PHASES[answer.kind]
        case SumAnswer() | SumRefusal():
            return SUM_REVEAL_PHASES[answer.kind]
        case LimitsAnswer():
            return Phase.LIMITS
        case Confirmation():
            return Phase.CONFIRM
        case RevealAnswer():
            return Phase.PUBLISH if answer.opens_vector else Phase.REVEAL


def build_requests(
    view: RunView, position: int, now: float, *, has_member_keys: bool = False
) -> list[Request]:
    """`has_member_keys`: this connection already carried the run's `MemberKeys`."""
    run, context, attempt = view.state, view.context, view.attempt
    if run.phase is Phase.KEYS:
        report_deadline = attempt.report_deadline
        if attempt.may_plan_early:  # A trainer then delays no other site's upload.
            small_sum_seconds = attempt.settings.liveness_timeout_seconds
            report_deadline = max(report_deadline, attempt.upload_deadline - small_sum_seconds)
        report_deadline = min(report_deadline, attempt.deadline - attempt.report_reserve_seconds)
        request = KeysRequest(
            run.descriptor,
            attempt.signed_policy,
            seconds_left=max(0.0, attempt.upload_deadline - now),
            report_seconds_left=max(0.0, report_deadline - now),
            signed_incarnation=attempt.signed_incarnation,
        )
        return [request]
    if not view.key_holders[position]:
        return []
    if run.phase is Phase.SHARES:
        return [create_shares_request(context, view.key_table, view.key_holders, position)]

    requests = _build_participant_requests(view, position)
    if (member_index := context.topology.get_member_index(position)) is not None:
        if not has_member_keys:
            signed_keys = select_signed_keys(view.key_table, view.participants)
            requests.append(MemberKeys(run.digest, view.participant_bitmap, signed_keys))
        requests += _build_member_requests(view, member_index)
    return requests


def _build_participant_requests(view: RunView, position: int) -> list[Request]:
    run = view.state
    if run.phase is Phase.REPORT and view.participants[position] and not view.reporters[position]:
        flags = view.requires_same_result(position), run.accepts_unknown_results
        return [ReportRequest(run.digest, view.participant_bitmap, *flags)]
    if not view.reporters[position]:
        return []
    requests: list[Request] = []
    may_upload = view.accepts_uploads and view.uploaders[position]
    # Under an early plan, the limits must reach an outlier before the plan does.
    if run.phase is Phase.LIMITS or (view.is_early and may_upload):
        is_waived = run.sizes is not None and not run.sizes.may_have_outliers
        limits = NO_LIMITS if is_waived else view.limits
        requests.append(LimitsRequest(run.digest, limits, is_provisional=run.sizes is None))
    if may_upload:
        offset = view.get_group_key_offset(position)
        masking_sites = pack_flags(view.masking_sites)
        requests.append(
            UploadRequest(
                run.digest, masking_sites, run.encoding, offset, view.attempt.requires_self_check
            )
        )
    return requests


def _build_member_requests(view: RunView, member_index: int) -> list[Request]:
    run = view.state
    if run.statement is not None:
        if run.certificate is None:
            return [ConfirmRequest(run.digest, run.statement, run.signed_waivers)]
        request = RevealRequest(
            run.digest,
            run.statement,
            run.certificate,
            view.reveal_tables.get_ciphertexts(member_index),
            opens_vector=run.phase is Phase.PUBLISH,
            signed_waivers=run.signed_waivers,
        )
        return [request]
    if run.phase in SUM_CONFIRM_PHASES.values():
        return [SumConfirmRequest(run.digest, view.sum_statement)]
    if run.sum_certificate is not None:
        statement = view.sum_statement
        positions = view.context.list_positions(statement.reporters)
        ciphertexts = view.report_table.get_ciphertexts(statement.kind, member_index, positions)
        return [SumRevealRequest(run.digest, statement, run.sum_certificate, ciphertexts)]
    return []


def accept_answer(view: RunView, position: int, answer: Answer) -> bool:
    """Return False for an answer that is late; raise ProtocolError for one that is invalid."""
    run, context = view.state, view.context
    if answer.run != run.digest:
        return False
    if isinstance(answer, Withdrawal):
        return True
    if get_answer_phase(answer) is not run.phase:
        return False
    site = context.sites[position]
    if isinstance(answer, KeysAnswer):
        validate_keys_answer(context, position, answer)
    elif not view.key_holders[position]:
        raise ProtocolError(f"site {site.site_id} answered {run.phase} without posting keys")
    elif isinstance(answer, SharesAnswer):
        validate_shares_answer(context, view.key_table, position, answer)
    elif isinstance(answer, ReportAnswer):
        verify_report_bundle(view.report_layout, run.digest, position, answer.bundle)
    elif not isinstance(answer, LimitsAnswer):
        _validate_member_answer(view, position, answer)
    return True


def _validate_member_answer(view: RunView, position: int, answer: PhaseAnswer) -> None:
    context, site = view.context, view.context.sites[position]
    if context.topology.get_member_index(position) is None:
        raise ProtocolError(f"site {site.site_id} is not a committee member")
    match answer:
        case SumAnswer():
            validate_size("share", answer.share, view.report_layout.get_share_bytes(answer.kind))
        case SumRefusal():
            senders = context.unpack(answer.senders)
            if not senders.any() or (senders & ~context.unpack(view.sum_statement.reporters)).any():
                raise ProtocolError(
                    f"refusal of site {site.site_id} must name senders of the {answer.kind} sum"
                )
        case RevealAnswer():
            validate_size("shares", answer.shares, int(view.masking_sites.sum()) * SHARE_BYTES)
        case Confirmation() | SumConfirmation():
            statement = view.state.statement or view.sum_statement
            purpose = get_signature_purpose(statement)
            verify_signature(
                site.identity_key, purpose, statement.payload, answer.signature, signer=site.site_id
            )
