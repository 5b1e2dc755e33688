"""Reads and repairs the redundant fields of a damaged etcd database.

In the bucket `key`, an item's key is its revision: 8 bytes, "_", 8 bytes that count the writes of
one transaction, and "t" for a deletion. Its value is a protobuf `KeyValue{1: key,
2: create_revision, 3: mod_revision, ...}`, of which a deletion has only the first field. A page
holds a header, its elements, and then their keys and values without gaps.
"""

import contextlib
import mmap
import re
import struct
from dataclasses import dataclass
from pathlib import Path

from secagg.cluster.etcd_database import (
    BRANCH_ELEMENT,
    BRANCH_FLAG,
    BUCKET_HEADER,
    LEAF_ELEMENT,
    MAX_TREE_DEPTH,
    PARSE_ERRORS,
    find_bucket_offset,
    get_database_path,
    read_bucket_root_offset,
    read_meta_page,
)
from secagg.cluster.etcd_wal import decode_varint

_PAGE_HEADER = struct.Struct("=QHHI")
"""The page number, the flags, the element count and the count of overflow pages."""
_LEAF_FLAG = 2
_ELEMENT_BY_FLAGS = {BRANCH_FLAG: BRANCH_ELEMENT, _LEAF_FLAG: LEAF_ELEMENT}
_BUCKET_FLAGS = struct.pack("=I", 1)
"""The first field of a leaf's element whose value is a bucket."""
_EMPTY_BUCKET_SIZE = BUCKET_HEADER.size + _PAGE_HEADER.size
_REVISION = struct.Struct(">QcQ")
_PUT_PATTERN = re.compile(rb"(?s)_\0{7}.\x0a")


def _parse_put(data: mmap.mmap, offset: int) -> tuple[bytes, int]:
    """Return the key and the `mod_revision` of the `KeyValue` at `offset`."""
    key_size, key_offset = decode_varint(data, offset + 1)
    _, offset = decode_varint(data, key_offset + key_size + 1)
    if (data[key_offset + key_size], data[offset]) != (2 << 3, 3 << 3):
        raise ValueError(f"expected the revisions of a put before offset={offset}")
    return data[key_offset : key_offset + key_size], decode_varint(data, offset + 1)[0]


def search_mod_revisions(etcd_directory: Path) -> dict[bytes, int]:
    """Return the latest readable put of each key, also from freed and unreachable pages."""
    revisions: dict[bytes, int] = {}
    with (
        contextlib.suppress(FileNotFoundError, ValueError),  # An empty file cannot be mapped.
        get_database_path(etcd_directory).open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
    ):
        for offset in [match.end() - 1 for match in _PUT_PATTERN.finditer(data)]:
            with contextlib.suppress(*PARSE_ERRORS):
                key, revision = _parse_put(data, offset)
                if revision == _REVISION.unpack_from(data, offset - _REVISION.size)[0]:
                    revisions[key] = max(revision, revisions.get(key, 0))
    return revisions


@dataclass
class _TreeRepair:
    data: mmap.mmap
    page_size: int
    last_revision: int = 0
    write_index: int = 0

    def repair_revision(self, offset: int, key_size: int) -> None:
        if key_size == _REVISION.size:
            _, revision = _parse_put(self.data, offset + key_size)
        else:
            revision, _, _ = _REVISION.unpack_from(self.data, offset)
            self.data[offset + _REVISION.size] = ord("t")
        if revision < self.last_revision:
            raise ValueError(f"revision={revision} follows last_revision={self.last_revision}")
        self.write_index = self.write_index + 1 if revision == self.last_revision else 0
        self.last_revision = revision
        _REVISION.pack_into(self.data, offset, revision, b"_", self.write_index)

    def repair_page(self, page_offset: int, depth: int = 0) -> bytes:
        """Return the first key. Raise one of `PARSE_ERRORS` if an element is damaged."""
        data, start = self.data, page_offset + _PAGE_HEADER.size
        is_branch = any(data[start : start + 4])  # A leaf's element begins with zero flags.
        element = BRANCH_ELEMENT if is_branch else LEAF_ELEMENT
        first_key_offset = end = start + element.unpack_from(data, start)[0]
        offsets = range(start, first_key_offset, element.size)
        if not offsets or depth > MAX_TREE_DEPTH:
            raise ValueError(f"page_offset={page_offset} is not that of a page in the tree")
        for offset in offsets:
            key_offset, key_size, child_or_size = element.unpack_from(data, offset)
            if offset + key_offset != end or key_size - _REVISION.size not in (0, 1):
                raise ValueError(f"the element at offset={offset} is corrupt")
            if is_branch:
                key = self.repair_page(child_or_size * self.page_size, depth + 1)
                data[end : end + key_size] = key
            else:
                self.repair_revision(end, key_size)
            end += key_size + (0 if is_branch else child_or_size)
        page_number, inline_offset = divmod(page_offset, self.page_size)
        flags = BRANCH_FLAG if is_branch else _LEAF_FLAG
        overflow_count = (end - page_offset - 1) // self.page_size
        header = (0 if inline_offset else page_number, flags, len(offsets), overflow_count)
        _PAGE_HEADER.pack_into(data, page_offset, *header)
        return data[first_key_offset : first_key_offset + element.unpack_from(data, start)[1]]


def repair_derived_fields(etcd_directory: Path) -> bool:
    """Rewrite the page headers, the revisions and the branch keys from the items, in place.

    No item is omitted. After a result of False the file is partly rewritten, and must not be used.
    """
    with (
        contextlib.suppress(FileNotFoundError, *PARSE_ERRORS),
        get_database_path(etcd_directory).open("r+b") as file,
        mmap.mmap(file.fileno(), 0) as data,
    ):
        page_size, _ = read_meta_page(data)
        _TreeRepair(data, page_size).repair_page(find_bucket_offset(data, b"key"))
        return True
    return False


def _restore_element_count(data: mmap.mmap, page_offset: int) -> bool:
    """Return whether the header's element count was too low.

    The first key follows the last element, so its offset gives the count. If that offset is the
    damaged field, the keys are not contiguous, and the header stays unchanged.
    """
    page_number, flags, element_count, overflow_count = _PAGE_HEADER.unpack_from(data, page_offset)
    element, start = _ELEMENT_BY_FLAGS[flags], page_offset + _PAGE_HEADER.size
    end = start + element.unpack_from(data, start)[0]
    offsets = range(start, end, element.size)
    if len(offsets) <= element_count:
        return False
    for offset in offsets:
        key_offset, key_size, child_or_size = element.unpack_from(data, offset)
        if offset + key_offset != end:
            return False
        end += key_size + (0 if flags == BRANCH_FLAG else child_or_size)
    data[page_offset:start] = _PAGE_HEADER.pack(page_number, flags, len(offsets), overflow_count)
    return True


def _list_child_offsets(data: mmap.mmap, page_size: int, page_offset: int) -> list[int]:
    """Return the offsets of a branch's children, or of the roots of a leaf's nonempty buckets."""
    _, flags, element_count, _ = _PAGE_HEADER.unpack_from(data, page_offset)
    element, start = _ELEMENT_BY_FLAGS[flags], page_offset + _PAGE_HEADER.size
    children = []
    for offset in range(start, start + element_count * element.size, element.size):
        key_offset, key_size, child_or_size = element.unpack_from(data, offset)
        if flags == BRANCH_FLAG:
            children.append(child_or_size * page_size)
        elif data[offset : offset + 4] == _BUCKET_FLAGS and child_or_size != _EMPTY_BUCKET_SIZE:
            value_offset = offset + key_offset + key_size
            children.append(read_bucket_root_offset(data, page_size, value_offset))
    return children


def restore_element_counts(etcd_directory: Path) -> int:
    """Restore each lowered element count in place, and return the number of such pages.

    etcd would start without the last items of such a page. An intact file is only read.
    """
    repaired_count = 0
    with (
        contextlib.suppress(FileNotFoundError, *PARSE_ERRORS),
        get_database_path(etcd_directory).open("r+b") as file,
        mmap.mmap(file.fileno(), 0) as data,
    ):
        page_size, root_page = read_meta_page(data)
        pending_offsets, visited_offsets = {root_page * page_size}, set()
        while pending_offsets:
            visited_offsets.add(offset := pending_offsets.pop())
            with contextlib.suppress(*PARSE_ERRORS):
                repaired_count += _restore_element_count(data, offset)
                child_offsets = _list_child_offsets(data, page_size, offset)
                pending_offsets |= set(child_offsets) - visited_offsets
    return repaired_count
