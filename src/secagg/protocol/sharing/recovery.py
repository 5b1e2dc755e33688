"""Restoration of self-mask secrets and dropped sites' mask keys from revealed shares."""

from collections.abc import Mapping

import numpy as np

from secagg.protocol.descriptor import SampleContext
from secagg.protocol.manifest import Statement
from secagg.protocol.sharing.keys import (
    KEY_BYTES,
    SIGNED_KEYS_BYTES,
    MaskSeeds,
    PrivateKey,
    derive_pairwise_seeds,
    derive_self_seed,
)
from secagg.protocol.sharing.shamir import SHARE_BYTES, combine_shares
from secagg.protocol.sharing.shares import (
    RevealTables,
    ShareKind,
    compute_commitment,
    compute_share_digest,
    derive_trailer_secret,
)
from secagg.protocol.wire import BytesLike, Document, Flags


class DroppedSite(Document, frozen=True):
    """All that is needed to derive the masks that survivors share with one dropped site."""

    position: int
    mask_key: bytes
    neighbor_keys: dict[int, bytes]

    def __repr__(self) -> str:
        return f"DroppedSite(position={self.position})"


def restore_secrets(
    context: SampleContext, statement: Statement, tables: RevealTables, reveals: Mapping[int, bytes]
) -> dict[int, bytes] | None:
    """Return each participant's secret by position, or None if more reveals are needed.

    `reveals` maps at least `threshold` member indexes to their revealed shares.
    """
    threshold = context.parameters.threshold
    survivors = context.unpack(statement.survivors)
    participants = context.list_positions(statement.participants)
    commitments = tables.get_commitments()
    members = list(reveals)
    shares = np.frombuffer(b"".join(reveals.values()), dtype=np.uint8)
    shares = shares.reshape(len(members), len(participants), SHARE_BYTES)

    def is_correct(row: int, secret: bytes) -> bool:
        kind = tables.survivor_kind if survivors[participants[row]] else ShareKind.MASK_KEY
        return compute_commitment(kind, secret) == bytes(commitments[row])

    secrets = combine_shares(members[:threshold], shares[:threshold])
    wrong_rows = [row for row, secret in enumerate(secrets) if not is_correct(row, secret)]
    if wrong_rows:
        digests = [tables.get_share_digests(member) for member in members]
        rows_by_holders: dict[tuple[int, ...], list[int]] = {}
        for row in wrong_rows:
            holders = tuple(
                slot
                for slot in range(len(members))
                if compute_share_digest(shares[slot, row].tobytes()) == digests[slot][row].tobytes()
            )
            if len(holders) < threshold:
                return None
            rows_by_holders.setdefault(holders[:threshold], []).append(row)
        for holders, rows in rows_by_holders.items():
            restored = combine_shares(
                [members[slot] for slot in holders], shares[np.ix_(holders, rows)]
            )
            for row, secret in zip(rows, restored, strict=True):
                if not is_correct(row, secret):
                    return None
                secrets[row] = secret
    return dict(zip(participants, secrets, strict=True))


def derive_trailer_secrets(survivors: Flags, secrets: Mapping[int, bytes]) -> dict[int, bytes]:
    """Return what the first reveal restores, from what the second restores."""
    return {
        position: derive_trailer_secret(secret) if survivors[position] else secret
        for position, secret in secrets.items()
    }


def derive_self_mask_removal(
    run: bytes, survivors: Flags, secrets: Mapping[int, bytes]
) -> MaskSeeds:
    """`secrets` are the survivors' self-mask secrets, or their trailer secrets."""
    return MaskSeeds(
        subtracted=b"".join(
            derive_self_seed(secret, run, position)
            for position, secret in secrets.items()
            if survivors[position]
        )
    )


def list_dropped_sites(
    context: SampleContext, survivors: Flags, secrets: Mapping[int, bytes], key_table: BytesLike
) -> list[DroppedSite]:
    def get_mask_key(position: int) -> bytes:
        start = position * SIGNED_KEYS_BYTES
        return bytes(key_table[start : start + KEY_BYTES])

    dropped_sites = []
    for position, secret in secrets.items():
        if not survivors[position]:
            neighbors = context.topology.get_neighbors(position)
            keys = {
                index: get_mask_key(index) for index in neighbors[survivors[neighbors]].tolist()
            }
            dropped_sites.append(DroppedSite(position, secret, keys))
    return dropped_sites


def derive_pairwise_mask_removal(run: bytes, site: DroppedSite) -> MaskSeeds:
    """The masks that the dropped site would have applied cancel those of its neighbors."""
    return derive_pairwise_seeds(PrivateKey(site.mask_key), run, site.position, site.neighbor_keys)
