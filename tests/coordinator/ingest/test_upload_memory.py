import os
import random

import pytest

from secagg.coordinator.ingest.staging import StagedRun, Staging
from secagg.coordinator.ingest.upload_memory import BufferKey, UploadMemory, create_memory_file
from secagg.transport.errors import ErrorCode, RequestError
from tests.coordinator.ingest.views import (
    FAST_RATE,
    MEDIUM_RATE,
    SIZE,
    SLOW_RATE,
    create_state,
    receive_prefix,
)

PAGE_BYTES = 2 * 2**20
CAPACITY = 8 * PAGE_BYTES
TABLE_BYTES = 2**14


@pytest.fixture
def descriptor():
    descriptor = create_memory_file(CAPACITY)
    yield descriptor
    os.close(descriptor)


def get_allocated_size(descriptor):
    return max(0, 512 * os.fstat(descriptor).st_blocks - TABLE_BYTES)


def read_prefix(files, slot):
    return bytes(files.read_into(slot, 0, memoryview(bytearray(100))))


def test_other_processes_continue_a_prefix_without_a_file(tmp_path, descriptor):
    core, worker = (StagedRun(tmp_path / "3", UploadMemory(descriptor)) for _ in range(2))
    core.create_buffer(7, 100, 1.0)
    assert core.create_file(7) == 0

    sizes = [worker.append_bytes(7, *item) for item in [(0, b"abc"), (0, b"ab"), (1, b"XXde")]]

    assert sizes == [3, 3, 5]
    assert (core.list_sizes(), read_prefix(core, 7)) == ({7: 5}, b"abcde")
    with core.open_reader(7) as reader:
        assert [reader.read(3) for _ in range(3)] == [b"abc", b"de", b""]
    assert list(tmp_path.iterdir()) == []


def test_stale_writer_and_gap_are_refused(tmp_path, descriptor):
    files = StagedRun(tmp_path / "3", UploadMemory(descriptor))
    files.create_buffer(7, 100, 1.0)
    stale_buffer = files.find_buffer(7)
    stale_buffer.append_bytes(0, b"abc")
    files.delete_file(7)
    files.create_buffer(8, 100, 1.0)
    assert files.find_buffer(8).data_offset == stale_buffer.data_offset

    for buffer, offset in [(stale_buffer, 0), (files.find_buffer(8), 1)]:
        with pytest.raises(RequestError) as refusal:
            buffer.append_bytes(offset, b"abc")
        assert refusal.value.code is ErrorCode.WRONG_OFFSET

    assert (files.list_sizes(), read_prefix(files, 8)) == ({8: 0}, b"")


def test_existing_file_and_overflow_stay_on_the_disk(tmp_path, descriptor):
    files = StagedRun(tmp_path / "3", UploadMemory(descriptor))
    files.create_file(0)

    for slot, fraction in enumerate([1.0, 0.5, 0.5, 1.0, 1.0]):
        files.create_buffer(slot, CAPACITY // 2, fraction)
        files.create_file(slot)

    assert sorted(int(path.stem) for path in (tmp_path / "3").iterdir()) == [0, 2, 4]
    assert list(files.list_sizes()) == [0, 1, 2, 3, 4]


def test_ended_runs_free_only_the_buffers_of_their_directory(tmp_path, descriptor):
    memory = UploadMemory(descriptor)
    runs = [StagedRun(tmp_path / name, memory) for name in ("a/3", "a/4", "b/3")]
    for files in runs:
        files.create_buffer(0, 100, 1.0)

    Staging(tmp_path / "a", memory).delete_runs_before(4)

    assert [files.list_sizes() for files in runs] == [{}, {0: 0}, {0: 0}]


@pytest.mark.parametrize("seed", range(4))
def test_random_uploads_keep_their_bytes_within_the_capacity(descriptor, seed):
    generator, memory, contents = random.Random(seed), UploadMemory(descriptor), {}
    for slot in range(40):
        key, size = BufferKey(2**63 + 1, 1, slot), generator.randint(1, 5 * PAGE_BYTES)
        is_assigned = memory.assign_buffer(key, size)
        assert is_assigned or contents
        if is_assigned:
            contents[key] = bytes([slot]) * size
            memory.find_buffer(key).append_bytes(0, contents[key])
        assert get_allocated_size(descriptor) <= CAPACITY
        if generator.random() < 0.7:
            key = generator.choice(list(contents))
            assert memory.find_buffer(key).read(CAPACITY) == contents.pop(key)
            memory.free_buffers(key.__eq__)

    memory.release_free_pages()
    assert {key: memory.find_buffer(key).read(CAPACITY) for key in memory.list_keys()} == contents
    memory.free_buffers(lambda key: True)
    memory.release_free_pages()
    assert get_allocated_size(descriptor) == 0


@pytest.mark.parametrize(
    ("size", "rate", "expected_fraction"),
    [
        pytest.param(SIZE, FAST_RATE, 1.0, id="fast"),
        pytest.param(SIZE, MEDIUM_RATE, 0.5, id="long"),
        pytest.param(SIZE, SLOW_RATE, 0.0, id="slow"),
        pytest.param(SIZE, 0, 0.0, id="unmeasured"),
        pytest.param(1000, FAST_RATE, 0.0, id="small"),
    ],
)
def test_only_a_repeatable_large_upload_gets_memory(size, rate, expected_fraction):
    assert create_state(size=size).select_memory_fraction(0, rate, 0.0) == expected_fraction


def test_upload_in_memory_leaves_the_disk_budget_to_others():
    state = create_state(free_size=2 * SIZE)
    assert state.reserve_upload(0, FAST_RATE, 0.0)
    assert not state.reserve_upload(1, FAST_RATE, 0.0)

    state.get_upload(0).is_in_memory = True
    state.record_file_size(0, SIZE, 0.0)
    state.set_free_size(2 * SIZE)

    assert [state.reserve_upload(slot, FAST_RATE, 0.0) for slot in (1, 2)] == [True, False]


@pytest.mark.parametrize(
    ("buffer_count", "needs_memory", "is_due"),
    [(8, True, True), (7, True, False), (8, False, False)],
)
def test_full_memory_starts_a_checkpoint_that_frees_enough(buffer_count, needs_memory, is_due):
    state = create_state()
    for slot in range(10):
        receive_prefix(state, slot, FAST_RATE, SIZE)
        state.get_upload(slot).is_in_memory = slot < buffer_count
        state.record_verification(state.get_upload(slot), 0.0, is_added=True)
    if needs_memory:
        state.request_memory()

    assert (state.get_checkpoint_delay(0.0, should_flush=False, needs_disk=False) == 0) is is_due


@pytest.mark.parametrize(
    ("round_sizes", "expected_count"),
    [([], 8), ([100], 8), ([100, 1], 8), ([100, 50], 12), ([100, 100], 16), ([100] * 4, 21)],
)
def test_capacity_grows_with_the_jobs_up_to_a_limit(descriptor, round_sizes, expected_count):
    memory = UploadMemory(descriptor)
    memory.scale_capacity(round_sizes)

    keys = (BufferKey(1, 1, slot) for slot in range(40))
    assert sum(memory.assign_buffer(key, PAGE_BYTES) for key in keys) == expected_count
