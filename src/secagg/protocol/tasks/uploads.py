"""The leader's sum of a task's masked uploads.

A group enters the sum only once all of its sites have uploaded, so each group in transit has its
own partial sum. A window of groups bounds their memory, and no single upload is ever stored.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from xxhash import xxh3_128

from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.sharing.shares import get_bundle_size
from secagg.protocol.tasks.masking import (
    UPLOAD_DIGEST_BYTES,
    create_upload_hasher,
    list_part_sizes,
)
from secagg.protocol.tasks.messages import PartAnswer

WINDOW_BYTES = 512 * 2**20


@dataclass(eq=False, repr=False)
class _GroupSum:
    positions: Sequence[int]
    part_sums: list[int]
    bundles: dict[int, bytes]
    """By position, of the sites whose uploads are complete."""


@dataclass
class _Transfer:
    group: _GroupSum
    hasher: xxh3_128
    started_at: float
    part_index: int = 0
    """Of the next part."""


class UploadSum:
    def __init__(
        self, context: SampleContext, data_size: int, groups: Iterable[Sequence[int]]
    ) -> None:
        """`groups` hold positions."""
        self._context = context
        self._part_sizes = list_part_sizes(data_size)
        self.part_sums = [0] * len(self._part_sizes)
        self.bundles: dict[int, bytes] = {}
        """The self-mask bundles of the sites in `part_sums`, by position."""
        self.transfers: dict[int, _Transfer] = {}
        """By position, of the sites that have been asked for a part."""
        self._waiting_groups = deque(groups)
        self._open_groups: set[_GroupSum] = set()

    def encode_part_sums(self) -> list[bytes]:
        return [item.to_bytes(-(-item.bit_length() // 8), "little") for item in self.part_sums]

    def restore_sum(self, part_sums: list[bytes], bundles: dict[int, bytes]) -> None:
        """Start from an earlier leader's sum. Call this before `admit_groups`."""
        self.part_sums = [int.from_bytes(data, "little") for data in part_sums]
        self.bundles = dict(bundles)
        self._waiting_groups = deque(
            group for group in self._waiting_groups if group[0] not in bundles
        )

    @property
    def has_one_part(self) -> bool:
        return len(self._part_sizes) == 1

    @property
    def is_complete(self) -> bool:
        return not (self.transfers or self._waiting_groups)

    def admit_groups(self, now: float) -> list[int]:
        """Fill the window, and return the positions whose transfers start."""
        max_group_count = max(1, WINDOW_BYTES // sum(self._part_sizes))
        positions: list[int] = []
        while self._waiting_groups and len(self._open_groups) < max_group_count:
            group = _GroupSum(self._waiting_groups.popleft(), [0] * len(self._part_sizes), {})
            self._open_groups.add(group)
            for position in group.positions:
                hasher = create_upload_hasher(self._context.digest, position)
                self.transfers[position] = _Transfer(group, hasher, now)
            positions += group.positions
        return positions

    def discard_group(self, position: int) -> None:
        """Omit the group of a site in `transfers`, whose upload will not complete."""
        if (transfer := self.transfers.get(position)) is not None:
            self._open_groups.remove(transfer.group)
            for member in transfer.group.positions:
                self.transfers.pop(member, None)

    def add_part(self, position: int, answer: PartAnswer) -> bool:
        """Return False for a repeated or late part. Raise ProtocolError for an invalid one."""
        transfer = self.transfers.get(position)
        if transfer is None or answer.part_index != transfer.part_index:
            return False
        if len(answer.data) != (size := self._part_sizes[answer.part_index]):
            raise ProtocolError(f"a part has {len(answer.data)} bytes, expected {size}")
        transfer.hasher.update(answer.data)
        transfer.group.part_sums[answer.part_index] += int.from_bytes(answer.data, "little")
        transfer.part_index += 1
        if transfer.part_index == len(self._part_sizes):
            self._complete_upload(position, transfer, answer.ending)
        return True

    def _complete_upload(self, position: int, transfer: _Transfer, ending: bytes) -> None:
        bundle, group = ending[:-UPLOAD_DIGEST_BYTES], transfer.group
        if len(bundle) != (size := get_bundle_size(len(self._context.committee))):
            raise ProtocolError(f"the upload's bundle has {len(bundle)} bytes, expected {size}")
        transfer.hasher.update(bundle)
        if transfer.hasher.digest() != ending[-UPLOAD_DIGEST_BYTES:]:
            raise ProtocolError("the upload does not match its digest")
        del self.transfers[position]
        group.bundles[position] = bundle
        if len(group.bundles) == len(group.positions):
            self._open_groups.remove(group)
            self.bundles |= group.bundles
            for part_index, part_sum in enumerate(group.part_sums):
                self.part_sums[part_index] += part_sum
