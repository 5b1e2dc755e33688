"""The newest manifests are read from the store once for each worker, not once for each site."""

import asyncio
from types import SimpleNamespace

import pytest

from secagg.coordinator.catalog import Catalog
from secagg.errors import UnavailableError
from secagg.protocol.rounds.state import get_version_key


class RecordingCatalog(Catalog):
    def __init__(self, head_version):
        self.head = SimpleNamespace(version=head_version)
        super().__init__(None, SimpleNamespace(state=SimpleNamespace(head_manifest=self.head)))
        self.stored_version, self.read_count = head_version, 0

    async def list_records(self, start_key, end_key, limit):
        self.read_count += 1
        await asyncio.sleep(0)
        if self.stored_version is None:
            raise UnavailableError("no replica answers")
        return [
            bytes([version])
            for version in range(self.stored_version + 1)
            if start_key <= get_version_key(version) < end_key
        ]

    def read_page(self, start, limit):
        return b"".join(asyncio.run(self.list_manifests(start, limit)))


def test_page_that_ends_at_the_head_is_read_once():
    catalog = RecordingCatalog(5)

    async def read_concurrently():
        return await asyncio.gather(*(catalog.list_manifests(3, 3) for _ in range(3)))

    assert asyncio.run(read_concurrently()) == [[b"\3", b"\4", b"\5"]] * 3
    assert catalog.read_page(3, 3) == b"\3\4\5"
    assert catalog.read_count == 1
    assert catalog.read_page(3, 2) == b"\3\4"
    catalog.head.version = catalog.stored_version = 6
    assert catalog.read_page(3, 4) == b"\3\4\5\6"


def test_page_from_an_unavailable_or_lagging_store_is_read_again():
    catalog = RecordingCatalog(5)
    catalog.stored_version = None
    with pytest.raises(UnavailableError):
        catalog.read_page(3, 3)
    catalog.stored_version = 4
    assert catalog.read_page(3, 3) == b"\3\4"
    catalog.stored_version = 5
    assert catalog.read_page(3, 3) == b"\3\4\5"
