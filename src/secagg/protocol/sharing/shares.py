"""Encrypted Shamir shares: one sender's bundle, and the table that holds many bundles.

A bundle is a commitment to the secret, then one entry for each member index: the ciphertext and a
short digest of the share. The digest lets the coordinator skip a wrong revealed share. An upload's
bundle has two such lists: the trailer's secret, then the self-mask secret whose hash that is.

Invariant: a share's key is derived from (run, kind, sender, recipient), and a site encrypts one
bundle of each kind per run. Each key therefore encrypts one message, and the nonce can be zero.
"""

import struct
from collections.abc import Mapping, Sequence
from enum import StrEnum

import numpy as np
from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

from secagg.protocol.descriptor import SampleContext
from secagg.protocol.sharing.keys import PrivateKey, derive_key
from secagg.protocol.sharing.shamir import SHARE_BYTES, split_secret
from secagg.protocol.wire import BytesLike, compute_digest

COMMITMENT_BYTES = 32
TAG_BYTES = 16
CIPHERTEXT_BYTES = SHARE_BYTES + TAG_BYTES
SHARE_DIGEST_BYTES = 8
ENTRY_BYTES = CIPHERTEXT_BYTES + SHARE_DIGEST_BYTES
_NONCE = bytes(12)
_TRANSPOSE_BLOCK_ROWS = 32


class ShareKind(StrEnum):
    MASK_KEY = "mask-key-share"
    TRAILER_MASK = "trailer-mask-share"
    SELF_MASK = "self-mask-share"
    SIZE_REPORT = "size-report-share"
    BOUND_REPORT = "bound-report-share"


def get_bundle_size(committee_size: int) -> int:
    return COMMITMENT_BYTES + committee_size * ENTRY_BYTES


def get_upload_bundle_size(committee_size: int) -> int:
    return get_bundle_size(2 * committee_size)


def derive_trailer_secret(self_mask_secret: bytes) -> bytes:
    """One-way, so that the trailer can be unmasked while the vector stays masked."""
    return compute_digest(b"secagg/2/trailer-secret\0" + self_mask_secret)


def compute_commitment(kind: ShareKind, secret: bytes) -> bytes:
    if kind is ShareKind.MASK_KEY:
        return PrivateKey(secret).public_key
    if kind is ShareKind.SELF_MASK:
        secret = derive_trailer_secret(secret)
    return compute_digest(b"secagg/1/self-mask-commitment\0" + secret)


def compute_share_digest(share: bytes) -> bytes:
    return blake3(b"secagg/1/share-digest\0" + share).digest(SHARE_DIGEST_BYTES)


def get_self_mask_binding(participants: bytes, encoding_digest: bytes) -> bytes:
    """Self-mask shares open only for members that were shown the sender's list and encoding."""
    return compute_digest(participants) + encoding_digest


class ShareCipher:
    """Encrypts the one share of `kind` that `sender` sends to `recipient` in a run."""

    def __init__(
        self,
        shared_secret: bytes,
        run: bytes,
        kind: ShareKind,
        sender: int,
        recipient: int,
        binding: bytes = b"",
    ) -> None:
        self._cipher = AESGCM(derive_key(shared_secret, run, kind, sender, recipient))
        positions = struct.pack("<2I", sender, recipient)
        self._associated_data = run + kind.encode() + positions + binding

    def encrypt_share(self, share: bytes) -> bytes:
        return self._cipher.encrypt(_NONCE, share, self._associated_data)

    def decrypt_share(self, ciphertext: bytes) -> bytes | None:
        """Return None if `ciphertext` fails authentication."""
        try:
            return self._cipher.decrypt(_NONCE, ciphertext, self._associated_data)
        except InvalidTag:
            return None


def create_bundle(
    context: SampleContext,
    kind: ShareKind,
    sender: int,
    secret: bytes,
    shared_secrets: Mapping[int, bytes],
    binding: bytes = b"",
) -> bytes:
    """Share `secret`. A member whose position is not in `shared_secrets` gets an entry of zeros."""
    shares = split_secret(secret, context.parameters.threshold, len(context.committee))
    parts = [compute_commitment(kind, secret)]
    for recipient, share in zip(context.committee, shares, strict=True):
        if recipient not in shared_secrets:
            parts.append(bytes(ENTRY_BYTES))
            continue
        cipher = ShareCipher(
            shared_secrets[recipient], context.digest, kind, sender, recipient, binding
        )
        parts += (cipher.encrypt_share(share), compute_share_digest(share))
    return b"".join(parts)


def create_upload_bundle(
    context: SampleContext,
    sender: int,
    secret: bytes,
    shared_secrets: Mapping[int, bytes],
    binding: bytes,
) -> bytes:
    """Share the self-mask `secret` and its trailer secret, which have one commitment."""
    trailer_bundle, vector_bundle = (
        create_bundle(context, kind, sender, shared, shared_secrets, binding)
        for kind, shared in (
            (ShareKind.TRAILER_MASK, derive_trailer_secret(secret)),
            (ShareKind.SELF_MASK, secret),
        )
    )
    return trailer_bundle + vector_bundle[COMMITMENT_BYTES:]


def encode_share_table(bundles: Sequence[BytesLike]) -> memoryview:
    """Transpose bundles, so that the entries of one member are contiguous.

    The table has 233 MB at 6,000 sites, so it is written once, in blocks that fit in the cache.
    """
    table = np.empty(len(bundles) * len(bundles[0]), dtype=np.uint8)
    split = len(bundles) * COMMITMENT_BYTES
    commitments = table[:split].reshape(len(bundles), COMMITMENT_BYTES)
    entries = table[split:].view(f"V{ENTRY_BYTES}").reshape(-1, len(bundles))
    for start in range(0, len(bundles), _TRANSPOSE_BLOCK_ROWS):
        block = bundles[start : start + _TRANSPOSE_BLOCK_ROWS]
        rows = np.frombuffer(b"".join(block), dtype=np.uint8).reshape(len(block), -1)
        commitments[start : start + len(block)] = rows[:, :COMMITMENT_BYTES]
        entries[:, start : start + len(block)] = rows[:, COMMITMENT_BYTES:].view(entries.dtype).T
    return table.data


class ShareTable:
    """A view of `encode_share_table`'s output. `senders` are the positions of its bundles."""

    def __init__(self, data: BytesLike, senders: Sequence[int]) -> None:
        self.senders = np.array(senders, dtype=np.intp)
        array = np.frombuffer(data, dtype=np.uint8)
        split = len(senders) * COMMITMENT_BYTES
        self.commitments = array[:split].reshape(len(senders), COMMITMENT_BYTES)
        self.entries = array[split:].reshape(-1, len(senders), ENTRY_BYTES)


class RevealTables:
    """For each site of the bound set, `participants`: the shares that one reveal opens."""

    def __init__(
        self,
        size: int,
        key_table: ShareTable,
        self_mask_tables: Sequence[ShareTable],
        survivor_kind: ShareKind,
        participants: Sequence[int],
    ) -> None:
        self.survivor_kind = survivor_kind
        self._size = size
        self._participants = np.array(participants, dtype=np.intp)
        # Later tables overwrite earlier ones, so a survivor's row is its self-mask bundle.
        self._tables = [key_table, *self_mask_tables]
        start = len(key_table.entries) if survivor_kind is ShareKind.SELF_MASK else 0
        self._entries = [key_table.entries, *(item.entries[start:] for item in self_mask_tables)]

    def get_commitments(self) -> NDArray[np.uint8]:
        return self._merge_rows([table.commitments for table in self._tables])

    def get_ciphertexts(self, member_index: int) -> bytes:
        return self._get_entries(member_index)[:, :CIPHERTEXT_BYTES].tobytes()

    def get_share_digests(self, member_index: int) -> NDArray[np.uint8]:
        return self._get_entries(member_index)[:, CIPHERTEXT_BYTES:]

    def _get_entries(self, member_index: int) -> NDArray[np.uint8]:
        return self._merge_rows([entries[member_index] for entries in self._entries])

    def _merge_rows(self, rows_by_table: Sequence[NDArray[np.uint8]]) -> NDArray[np.uint8]:
        merged = np.empty((self._size, rows_by_table[0].shape[1]), dtype=np.uint8)
        for table, rows in zip(self._tables, rows_by_table, strict=True):
            merged[table.senders] = rows
        return merged[self._participants]
