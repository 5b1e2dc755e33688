import ctypes
import mmap
import random
from types import SimpleNamespace

import pytest

from secagg.coordinator import huge_pages
from secagg.coordinator.huge_pages import HUGE_PAGE_BYTES, collapse_dense_ranges

PR_SET_THP_DISABLE = 41


@pytest.mark.parametrize(
    ("flags", "written_fraction", "expected"),
    [
        pytest.param(mmap.MAP_PRIVATE, 0.9, True, id="dense"),
        pytest.param(mmap.MAP_PRIVATE, 0.5, False, id="sparse"),
        pytest.param(mmap.MAP_SHARED, 1.0, False, id="shared"),
    ],
)
def test_only_dense_private_memory_is_collapsed_and_keeps_its_bytes(
    monkeypatch, flags, written_fraction, expected
):
    libc, advised_addresses = huge_pages._libc, []

    def record_advice(address, size, advice):
        advised_addresses.append(address.value)
        return libc.madvise(address, size, advice) if address.value == start else 0

    monkeypatch.setattr(
        huge_pages, "_libc", SimpleNamespace(mincore=libc.mincore, madvise=record_advice)
    )
    data = random.Random(0).randbytes(int(written_fraction * HUGE_PAGE_BYTES))
    with mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, flags=flags) as region:
        address = ctypes.addressof(ctypes.c_char.from_buffer(region))
        offset = -address % HUGE_PAGE_BYTES
        start = address + offset
        libc.prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)  # Some systems give every write a huge page.
        try:
            region[offset : offset + len(data)] = data
        finally:
            libc.prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0)

        collapse_dense_ranges()

        assert (start in advised_addresses) is expected
        assert region[offset : offset + HUGE_PAGE_BYTES] == data.ljust(HUGE_PAGE_BYTES, b"\0")
