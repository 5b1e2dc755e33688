import errno
import shutil
from types import SimpleNamespace

import pytest

from secagg.protocol.wire import BlobRef
from secagg.site.models.frozen_cache import DiskFrozenCache
from secagg.site.models.model_cache import DiskModelCache

BLOB = BlobRef(0, bytes(32), 4 * 2**20)


@pytest.mark.parametrize("cache_type", [DiskFrozenCache, DiskModelCache])
@pytest.mark.parametrize("free_size", [2**20, BLOB.size])
def test_download_that_would_fill_the_disk_is_deleted(cache_type, free_size, tmp_path, monkeypatch):
    cache = cache_type(tmp_path / "cache")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=2 * BLOB.size))
    cache.append_download(BLOB, b"first")
    assert cache.get_downloaded_size(BLOB) == 5
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_size))

    with pytest.raises(OSError, match="expected 4,194,304 and a reserve") as caught:
        cache.append_download(BLOB, b"second")

    assert caught.value.errno == errno.ENOSPC
    assert list((tmp_path / "cache").iterdir()) == []
