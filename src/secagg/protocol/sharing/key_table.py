"""The coordinator's table of a run's signed keys, and its checks of the first two answers."""

import os
from collections.abc import Mapping

import numpy as np

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.messages import KeysAnswer, SharesAnswer, SharesRequest
from secagg.protocol.sharing.group_key import get_links_size
from secagg.protocol.sharing.keys import KEY_BYTES, SIGNED_KEYS_BYTES, PrivateKey
from secagg.protocol.sharing.shares import COMMITMENT_BYTES, get_bundle_size
from secagg.protocol.signatures import verify_signature
from secagg.protocol.wire import BytesLike, Flags, pack_flags


def encode_key_table(context: SampleContext, answers: Mapping[int, KeysAnswer]) -> bytes:
    """Return one row for each position. A site without an answer has zeros."""
    rows = [bytes(SIGNED_KEYS_BYTES)] * context.size
    for position, answer in answers.items():
        rows[position] = answer.mask_key + answer.share_key + answer.signature
    return b"".join(rows)


def select_signed_keys(key_table: BytesLike, sites: Flags) -> bytes:
    return np.frombuffer(key_table, dtype=np.uint8).reshape(-1, SIGNED_KEYS_BYTES)[sites].tobytes()


def create_shares_request(
    context: SampleContext, key_table: BytesLike, key_holders: Flags, position: int
) -> SharesRequest:
    contacts = context.get_contacts(position) & key_holders
    signed_keys = select_signed_keys(key_table, contacts)
    return SharesRequest(context.digest, pack_flags(contacts), signed_keys)


def validate_keys_answer(context: SampleContext, position: int, answer: KeysAnswer) -> None:
    site, payload = context.sites[position], context.digest + answer.mask_key + answer.share_key
    verify_signature(site.identity_key, "keys", payload, answer.signature, signer=site.site_id)
    # One low-order key would make every contact of this site refuse the run.
    probe_key = PrivateKey(os.urandom(KEY_BYTES))
    probe_key.exchange(answer.mask_key)
    probe_key.exchange(answer.share_key)


def validate_shares_answer(
    context: SampleContext, key_table: BytesLike, position: int, answer: SharesAnswer
) -> None:
    validate_size("bundle", answer.bundle, get_bundle_size(len(context.committee)))
    validate_size("group_key_links", answer.group_key_links, get_links_size(context, position))
    start = position * SIGNED_KEYS_BYTES
    if answer.bundle[:COMMITMENT_BYTES] != key_table[start : start + KEY_BYTES]:
        site_id = context.sites[position].site_id
        raise ProtocolError(f"bundle of site {site_id} does not commit to its mask key")


def validate_size(name: str, data: bytes, expected_size: int) -> None:
    if len(data) != expected_size:
        raise ProtocolError(f"{name} has {len(data)} bytes, expected {expected_size}")
