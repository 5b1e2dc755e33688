"""What a node asks of a site in each phase, and which answers it passes to the leader."""

import os

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.messages import (
    Answer,
    Confirmation,
    ConfirmRequest,
    KeysAnswer,
    KeysRequest,
    MemberKeys,
    Request,
    RevealAnswer,
    RevealRequest,
    SharesAnswer,
    SharesRequest,
    UploadRequest,
    Withdrawal,
)
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.view import RunView
from secagg.protocol.sharing.group_key import get_links_size
from secagg.protocol.sharing.keys import KEY_BYTES, SIGNED_KEYS_BYTES, PrivateKey
from secagg.protocol.sharing.shamir import SHARE_BYTES
from secagg.protocol.sharing.shares import COMMITMENT_BYTES, get_bundle_size
from secagg.protocol.signatures import verify_signature
from secagg.protocol.wire import pack_flags


def get_answer_phase(answer: KeysAnswer | SharesAnswer | Confirmation | RevealAnswer) -> Phase:
    match answer:
        case KeysAnswer():
            return Phase.KEYS
        case SharesAnswer():
            return Phase.SHARES
        case Confirmation():
            return Phase.CONFIRM
        case RevealAnswer():
            return Phase.PUBLISH if answer.opens_vector else Phase.REVEAL


def build_requests(
    view: RunView, position: int, now: float, *, has_member_keys: bool = False
) -> list[Request]:
    """`has_member_keys`: this connection already carried the run's `MemberKeys`."""
    run, context = view.state, view.context
    if run.phase is Phase.KEYS:
        seconds_left = max(0.0, view.attempt.upload_deadline - now)
        return [KeysRequest(run.descriptor, view.attempt.signed_policy, seconds_left)]
    if not view.key_holders[position]:
        return []
    rows = np.frombuffer(view.key_table, dtype=np.uint8).reshape(-1, SIGNED_KEYS_BYTES)
    if run.phase is Phase.SHARES:
        contacts = context.get_contacts(position) & view.key_holders
        return [SharesRequest(run.digest, pack_flags(contacts), rows[contacts].tobytes())]

    requests: list[Request] = []
    if run.phase is Phase.UPLOAD and view.participants[position]:
        size = view.upload_format.get_upload_size(position)
        is_revealed = bool(context.unpack(run.revealed_positions)[position])
        limits = view.get_size_limits(position)
        requests.append(
            UploadRequest(
                run.digest,
                view.participant_bitmap,
                run.encoding,
                size,
                limits,
                is_revealed,
                group_key_offset=view.get_group_key_offset(position),
            )
        )
    member_index = context.topology.get_member_index(position)
    if member_index is None:
        return requests
    if not has_member_keys:
        share_keys = rows[view.participants, KEY_BYTES : 2 * KEY_BYTES].tobytes()
        requests.append(MemberKeys(run.digest, view.participant_bitmap, share_keys))
    if run.statement is not None and run.certificate is not None:
        ciphertexts = view.reveal_tables.get_ciphertexts(member_index)
        opens_vector = run.phase is Phase.PUBLISH
        requests.append(
            RevealRequest(
                run.digest,
                run.statement,
                run.certificate,
                ciphertexts,
                opens_vector,
                run.signed_waivers,
            )
        )
    elif run.statement is not None:
        requests.append(ConfirmRequest(run.digest, run.statement, run.signed_waivers))
    return requests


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
        payload = run.digest + answer.mask_key + answer.share_key
        verify_signature(site.identity_key, "keys", payload, answer.signature, signer=site.site_id)
        # One low-order key would make every contact of this site refuse the run.
        probe_key = PrivateKey(os.urandom(KEY_BYTES))
        probe_key.exchange(answer.mask_key)
        probe_key.exchange(answer.share_key)
    elif not view.key_holders[position]:
        raise ProtocolError(f"site {site.site_id} answered {run.phase} without posting keys")
    elif isinstance(answer, SharesAnswer):
        _validate_size("bundle", answer.bundle, get_bundle_size(len(context.committee)))
        _validate_size("group_key_links", answer.group_key_links, get_links_size(context, position))
        start = position * SIGNED_KEYS_BYTES
        if answer.bundle[:COMMITMENT_BYTES] != view.key_table[start : start + KEY_BYTES]:
            raise ProtocolError(f"bundle of site {site.site_id} does not commit to its mask key")
    elif context.topology.get_member_index(position) is None:
        raise ProtocolError(f"site {site.site_id} is not a committee member")
    elif isinstance(answer, RevealAnswer):
        _validate_size("shares", answer.shares, int(view.participants.sum()) * SHARE_BYTES)
    elif run.statement is not None:
        verify_signature(
            site.identity_key,
            "statement",
            run.statement.payload,
            answer.signature,
            signer=site.site_id,
        )
    return True


def _validate_size(name: str, data: bytes, expected_size: int) -> None:
    if len(data) != expected_size:
        raise ProtocolError(f"{name} has {len(data)} bytes, expected {expected_size}")
