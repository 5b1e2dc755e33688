"""The two small sums of a run: a site's bundle, the leader's table, and a member's summed share.

A bundle holds one ciphertext of the size report for each member index, the same for the bound
report, and a digest. Invariant: a site creates one bundle in a run, because each encryption key
is used with the zero nonce. A member adds the shares of exactly the certified set, or none: a sum
from which a coordinator could remove chosen sites would isolate a report.
"""

import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import StrEnum

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.parameters import Parameters
from secagg.protocol.self_check import SelfCheckError
from secagg.protocol.sharing.field import ELEMENT_BYTES, FIELD_PRIME, Elements
from secagg.protocol.sharing.keys import SIGNED_KEYS_BYTES
from secagg.protocol.sharing.packed import combine_elements, get_column_count, split_elements
from secagg.protocol.sharing.shares import TAG_BYTES, ShareCipher, ShareKind
from secagg.protocol.signatures import SIGNATURE_BYTES
from secagg.protocol.wire import BytesLike, Digest, Document, pack_positions

BUNDLE_DIGEST_BYTES = 16
_MESSAGE_OVERHEAD_BYTES = 512
"""An upper bound for the field names, digests and length prefixes of one message."""


class SumKind(StrEnum):
    SIZE = "size"
    BOUND = "bound"


_SHARE_KINDS = {SumKind.SIZE: ShareKind.SIZE_REPORT, SumKind.BOUND: ShareKind.BOUND_REPORT}


class SumStatement(Document, frozen=True):
    """The set of a small sum, as a position bitmap. A member signs one for each run and kind."""

    descriptor_digest: Digest
    kind: SumKind
    reporters: bytes

    @property
    def payload(self) -> bytes:
        return self.descriptor_digest + self.kind.encode() + b"\0" + self.reporters


class UndecryptableShareError(ProtocolError):
    """A member refuses a whole sum. `senders` is a bitmap of the positions whose shares fail."""

    def __init__(self, context: SampleContext, kind: SumKind, senders: Sequence[int]) -> None:
        site_ids = [context.sites[sender].site_id for sender in senders[:10]]
        super().__init__(
            f"cannot add the shares of the {kind} sum: those of {len(senders)} sender(s) are "
            f"undecryptable, starting with site_ids={site_ids}"
        )
        self.kind = kind
        self.senders = pack_positions(senders, context.size)


@dataclass(frozen=True)
class ReportLayout:
    """The byte sizes that follow from the element counts of the two reports."""

    parameters: Parameters
    size_element_count: int
    bound_element_count: int

    def get_element_count(self, kind: SumKind) -> int:
        return self.size_element_count if kind is SumKind.SIZE else self.bound_element_count

    def get_share_bytes(self, kind: SumKind) -> int:
        """Return the size of one share, which is also that of a member's summed share."""
        return ELEMENT_BYTES * get_column_count(self.parameters, self.get_element_count(kind))

    def get_ciphertext_bytes(self, kind: SumKind) -> int:
        return self.get_share_bytes(kind) + TAG_BYTES

    @property
    def bundle_bytes(self) -> int:
        entry_bytes = sum(map(self.get_ciphertext_bytes, SumKind))
        return self.parameters.committee_size * entry_bytes + BUNDLE_DIGEST_BYTES

    @property
    def max_request_bytes(self) -> int:
        """An upper bound for a request to a member: a row for each site, and a certificate."""
        row_bytes = max(SIGNED_KEYS_BYTES, *map(self.get_ciphertext_bytes, SumKind))
        return (
            self.parameters.sample_size * (row_bytes + 1)
            + self.parameters.committee_size * (SIGNATURE_BYTES + 1)
            + _MESSAGE_OVERHEAD_BYTES
        )

    @property
    def max_answer_bytes(self) -> int:
        """An upper bound for the message that carries a site's bundle."""
        return self.bundle_bytes + _MESSAGE_OVERHEAD_BYTES


def create_report_bundle(
    context: SampleContext,
    sender: int,
    size_report: Elements,
    bound_report: Elements,
    shared_secrets: Mapping[int, bytes],
) -> bytes:
    """Share both reports. A member whose position is not in `shared_secrets` gets zeros."""
    run, parts = context.digest, []
    for kind, report in ((SumKind.SIZE, size_report), (SumKind.BOUND, bound_report)):
        shares = split_elements(report, context.parameters, run).astype("<u4")
        for recipient, share in zip(context.committee, shares, strict=True):
            if (secret := shared_secrets.get(recipient)) is None:
                parts.append(bytes(share.nbytes + TAG_BYTES))
            else:
                cipher = ShareCipher(secret, run, _SHARE_KINDS[kind], sender, recipient)
                parts.append(cipher.encrypt_share(share.tobytes()))
    ciphertexts = b"".join(parts)
    return ciphertexts + _compute_bundle_digest(run, sender, ciphertexts)


def verify_own_shares(
    context: SampleContext,
    sender: int,
    size_report: Elements,
    bound_report: Elements,
    shared_secrets: Mapping[int, bytes],
    bundle: bytes,
) -> None:
    """Raise SelfCheckError unless the members can restore both reports from `bundle`.

    Members decrypt only after the set of a sum is final, so one bad share costs the attempt.
    """
    run, parameters = context.digest, context.parameters
    layout = ReportLayout(parameters, len(size_report), len(bound_report))
    sections, threshold = _split_sections(layout, bundle, 1), parameters.threshold
    for kind, report in ((SumKind.SIZE, size_report), (SumKind.BOUND, bound_report)):
        shares = []
        for member_index, recipient in enumerate(context.committee):
            if (secret := shared_secrets.get(recipient)) is not None:
                cipher = ShareCipher(secret, run, _SHARE_KINDS[kind], sender, recipient)
                share = cipher.decrypt_share(sections[kind][member_index].tobytes())
                shares.append((member_index, share or b""))
        # The threshold is a majority of the committee, so these two sets cover every share.
        for subset in (shares[:threshold], shares[-threshold:]):
            restored = restore_report_sum(layout, run, kind, dict(subset))
            if restored is None or not np.array_equal(restored, report):
                raise SelfCheckError(f"shares of the {kind} report")


def verify_report_bundle(layout: ReportLayout, run: bytes, sender: int, bundle: BytesLike) -> None:
    """The digest detects only accidents. One damaged ciphertext would cost a member's answer."""
    if len(bundle) != layout.bundle_bytes:
        raise ProtocolError(
            f"report bundle has {len(bundle)} bytes, expected {layout.bundle_bytes}"
        )
    view = memoryview(bundle)
    digest = _compute_bundle_digest(run, sender, view[:-BUNDLE_DIGEST_BYTES])
    if digest != view[-BUNDLE_DIGEST_BYTES:]:
        raise ProtocolError(f"report bundle of position={sender} does not match its digest")


def _compute_bundle_digest(run: bytes, sender: int, ciphertexts: BytesLike) -> bytes:
    hasher = blake3(b"secagg/4/report-bundle\0" + run + struct.pack("<I", sender))
    return hasher.update(ciphertexts).digest(BUNDLE_DIGEST_BYTES)


def encode_report_table(layout: ReportLayout, bundles: Sequence[BytesLike]) -> memoryview:
    """Transpose verified bundles, so that one member's ciphertexts of a kind are contiguous."""
    table = np.empty(len(bundles) * (layout.bundle_bytes - BUNDLE_DIGEST_BYTES), np.uint8)
    sections = _split_sections(layout, table.data, len(bundles))
    for row, bundle in enumerate(bundles):
        for kind, entries in _split_sections(layout, bundle, 1).items():
            sections[kind][:, row] = entries[:, 0]
    return table.data


def _split_sections(
    layout: ReportLayout, data: BytesLike, sender_count: int
) -> dict[SumKind, NDArray[np.void]]:
    """Return a view of each kind's ciphertexts, indexed by member index and then by sender."""
    sections, offset = {}, 0
    shape = (layout.parameters.committee_size, sender_count)
    for kind in SumKind:
        dtype = np.dtype((np.void, layout.get_ciphertext_bytes(kind)))
        sections[kind] = np.frombuffer(data, dtype, shape[0] * shape[1], offset).reshape(shape)
        offset += sections[kind].nbytes
    return sections


class ReportTable:
    """A view of outputs of `encode_report_table`, each with the positions of its bundles."""

    def __init__(
        self, layout: ReportLayout, parts: Sequence[tuple[BytesLike, Sequence[int]]]
    ) -> None:
        self._senders = np.array([item for _, senders in parts for item in senders], dtype=np.intp)
        self._order = np.argsort(self._senders)
        self._parts = [_split_sections(layout, data, len(senders)) for data, senders in parts]

    def get_ciphertexts(self, kind: SumKind, member_index: int, positions: Sequence[int]) -> bytes:
        """`positions` is the set of the sum, which must be a subset of the senders."""
        rows = self._order[np.searchsorted(self._senders, positions, sorter=self._order)]
        ciphertexts = np.concatenate([sections[kind][member_index] for sections in self._parts])
        return ciphertexts[rows].tobytes()


def add_report_shares(
    context: SampleContext,
    statement: SumStatement,
    recipient: int,
    ciphertexts: bytes,
    shared_secrets: Mapping[int, bytes],
) -> bytes:
    """Return the summed share of the member at position `recipient`.

    `shared_secrets` maps positions to the secrets that derive from their *verified* share keys.
    """
    senders = context.list_positions(statement.reporters)
    row_bytes, remainder = divmod(len(ciphertexts), len(senders))
    if remainder or row_bytes <= TAG_BYTES or row_bytes % ELEMENT_BYTES:
        raise ProtocolError(
            f"share list has {len(ciphertexts)} bytes, expected {len(senders)} equal ciphertexts"
        )
    if missing := [sender for sender in senders if sender not in shared_secrets]:
        raise ProtocolError(
            f"cannot add the shares of the {statement.kind} sum: no signed key for "
            f"site_ids={[context.sites[sender].site_id for sender in missing[:10]]}"
        )
    kind = _SHARE_KINDS[statement.kind]
    shares, failed_senders = [], []
    for row, sender in enumerate(senders):
        cipher = ShareCipher(shared_secrets[sender], context.digest, kind, sender, recipient)
        share = cipher.decrypt_share(ciphertexts[row * row_bytes : (row + 1) * row_bytes])
        if share is None:
            failed_senders.append(sender)
        else:
            shares.append(share)
    if failed_senders:
        raise UndecryptableShareError(context, statement.kind, failed_senders)
    rows = np.frombuffer(b"".join(shares), "<u4").reshape(len(senders), -1)
    total: Elements = rows.sum(axis=0, dtype=np.int64) % FIELD_PRIME
    return total.astype("<u4").tobytes()


def restore_report_sum(
    layout: ReportLayout, run: bytes, kind: SumKind, answers: Mapping[int, bytes]
) -> Elements | None:
    """Return the sum of the reports from the summed shares by member index.

    None means that the checksum fails or answers are missing. With `threshold` answers the caller
    waits for one more, which tolerates one incorrect answer; with more, it aborts. An answer of
    another size than `layout.get_share_bytes(kind)` is ignored.
    """
    share_bytes = layout.get_share_bytes(kind)
    valid_answers = {index: item for index, item in answers.items() if len(item) == share_bytes}
    elements = np.frombuffer(b"".join(valid_answers.values()), "<u4").astype(np.int64) % FIELD_PRIME
    rows = elements.reshape(-1, share_bytes // ELEMENT_BYTES)
    shares = dict(zip(valid_answers, rows, strict=True))
    return combine_elements(shares, layout.parameters, run, layout.get_element_count(kind))
