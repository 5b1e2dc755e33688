"""The index of the last log entry that an etcd database has applied, read without etcd.

The file is a bbolt B+ tree, in the machine's byte order. Its first two pages are meta pages, of
which the valid one with the later transaction names the root. A bucket's value begins with the
number of its root page, or with 0 if that page follows inline.
"""

import contextlib
import mmap
import struct
from pathlib import Path

_PAGE_HEADER = struct.Struct("=8xHH4x")
"""The flags and the element count."""
_META = struct.Struct("=8xI4xQ24xQ")
"""The page size, the root page and the transaction ID. The checksum of these bytes follows."""
BRANCH_ELEMENT = struct.Struct("=IIQ")
"""The key's offset from the element, the key's size and the child page."""
LEAF_ELEMENT = struct.Struct("=4xIII")
"""The key's offset from the element, the key's size and the size of the value that follows it."""
BUCKET_HEADER = struct.Struct("=Q8x")
BRANCH_FLAG = 1
MAX_TREE_DEPTH = 16
PARSE_ERRORS = (LookupError, ValueError, OverflowError, struct.error)


def get_database_path(etcd_directory: Path) -> Path:
    return etcd_directory / "member" / "snap" / "db"


def read_applied_index(etcd_directory: Path) -> int:
    """Return 0 if the database is missing, malformed or has no index. etcd must be stopped."""
    with (
        contextlib.suppress(FileNotFoundError, *PARSE_ERRORS),
        get_database_path(etcd_directory).open("rb") as file,
        mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data,
    ):
        page_size, _ = read_meta_page(data)
        offset = find_bucket_offset(data, b"meta")
        offset = _find_value_offset(data, page_size, offset, b"consistent_index")
        return int.from_bytes(data[offset : offset + 8], "big")
    return 0


def find_bucket_offset(data: mmap.mmap, name: bytes) -> int:
    """Return the offset of the bucket's root page."""
    page_size, root_page = read_meta_page(data)
    offset = _find_value_offset(data, page_size, root_page * page_size, name)
    return read_bucket_root_offset(data, page_size, offset)


def read_bucket_root_offset(data: mmap.mmap, page_size: int, offset: int) -> int:
    """Return the offset of the root page of the bucket whose value is at `offset`."""
    (bucket_page,) = BUCKET_HEADER.unpack_from(data, offset)
    return int(bucket_page * page_size or offset + BUCKET_HEADER.size)


def _compute_fnv1a(data: bytes) -> int:
    checksum = 0xCBF29CE484222325
    for byte in data:
        checksum = (checksum ^ byte) * 0x100000001B3 % 2**64
    return checksum


def read_meta_page(data: mmap.mmap) -> tuple[int, int]:
    """Return the page size and the root page. Raise `ValueError` if neither meta page is valid."""
    candidates = []
    for offset in (_PAGE_HEADER.size, mmap.PAGESIZE + _PAGE_HEADER.size):
        fields, checksum = struct.unpack_from(f"={_META.size}sQ", data, offset)
        if checksum == _compute_fnv1a(fields):
            candidates.append(_META.unpack(fields))
    page_size, root_page, _ = max(candidates, key=lambda candidate: candidate[2])
    return page_size, root_page


def _find_value_offset(data: mmap.mmap, page_size: int, page_offset: int, key: bytes) -> int:
    """Search the tree whose root is at `page_offset`. Raise `KeyError` if it lacks `key`."""
    for _ in range(MAX_TREE_DEPTH):
        flags, element_count = _PAGE_HEADER.unpack_from(data, page_offset)
        element = BRANCH_ELEMENT if flags & BRANCH_FLAG else LEAF_ELEMENT
        start = page_offset + _PAGE_HEADER.size
        for offset in range(start, start + element_count * element.size, element.size):
            key_offset, key_size, child_page = element.unpack_from(data, offset)
            key_end = offset + key_offset + key_size
            element_key = data[key_end - key_size : key_end]
            if element is LEAF_ELEMENT and element_key == key:
                return int(key_end)
            if element is BRANCH_ELEMENT and element_key <= key:
                page_offset = child_page * page_size
        if element is LEAF_ELEMENT:
            break
    raise KeyError(key)
