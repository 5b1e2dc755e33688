import contextlib
import errno
import shutil
from types import SimpleNamespace

import pytest

from secagg import save_state
from secagg.protocol.wire import BlobRef
from secagg.site.models.frozen_cache import DiskFrozenCache
from secagg.site.models.model_cache import DiskModelCache
from secagg.site.trainers.state_generations import StateGenerations
from tests.site.test_state_generations import Agent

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


def save_states(job_directory, count):
    job_directory.mkdir(parents=True, exist_ok=True)
    agent = Agent(job_directory)
    for index in range(count):
        save_state(agent.begin_call(), bytes([index]) * 2**20)
        agent.store.commit_call()
    return agent


def limit_volume(monkeypatch, directory, free_size):
    def measure_used_size():
        return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())

    capacity = measure_used_size() + free_size
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: SimpleNamespace(free=capacity - measure_used_size())
    )


def list_numbers(job_directory):
    return [item.number for item in StateGenerations(job_directory).list_generations()]


@pytest.mark.parametrize("state_path", [".", "jobs/first"])
@pytest.mark.parametrize("download_path", [".", "jobs/second"])
@pytest.mark.parametrize(
    ("state_count", "expected_numbers"), [(8, [1, 5, 7]), (6, [5]), (5, [1, 2, 3, 4])]
)
def test_generations_give_way_only_to_a_download_that_then_fits(
    state_path, download_path, state_count, expected_numbers, tmp_path, monkeypatch
):
    agent = save_states(tmp_path / state_path, state_count)
    cache = DiskModelCache(tmp_path / download_path / "model")
    limit_volume(monkeypatch, tmp_path, 2**20)

    is_too_large = len(expected_numbers) == state_count - 1
    with pytest.raises(OSError, match="reserve") if is_too_large else contextlib.nullcontext():
        cache.append_download(BLOB, b"first")

    assert list_numbers(tmp_path / state_path) == expected_numbers
    assert agent.read_state() == bytes([state_count - 1]) * 2**20


def test_generations_give_way_to_the_next_save(tmp_path, monkeypatch):
    agent = save_states(tmp_path, 5)
    limit_volume(monkeypatch, tmp_path, 0)

    agent.begin_call()

    assert list_numbers(tmp_path) == [1, 4]
