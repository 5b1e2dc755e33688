"""A task's masks and checksum, and a client's verification of a stored result."""

import contextlib
import os
import random
import time

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.coordinator.tasks.files import MIN_FILE_AGE_SECONDS, delete_unused_files
from secagg.errors import ProtocolError
from secagg.protocol.sharing.keys import MaskSeeds
from secagg.protocol.task_values import ArraySpec
from secagg.protocol.tasks.masking import PART_BYTES, mask_data, unmask_sum
from secagg.protocol.tasks.messages import LeaderMessage, TaskAnswer, TaskInvitation
from secagg.protocol.tasks.records import (
    TaskRecord,
    join_evidence,
    split_evidence,
    verify_task_evidence,
)
from secagg.protocol.tasks.request import create_file_ref, verify_task
from secagg.protocol.wire import create_blob_ref, decode, encode, pack_positions
from secagg.storage.blobs import BlobStore
from tests.protocol.memory_task import MemoryTask

PROPERTY_SETTINGS = settings(max_examples=100, deadline=None, derandomize=True)


@pytest.fixture(scope="module")
def finished_task():
    task = MemoryTask(9)
    return task, task.run().evidence


@PROPERTY_SETTINGS
@given(
    size=st.sampled_from([4, 52, 32 * 1024 - 28, PART_BYTES - 28, PART_BYTES - 24]),
    seed=st.integers(0, 2**32),
    is_corrupt=st.booleans(),
)
def test_masks_cancel_across_parts_and_any_flipped_bit_is_detected(size, seed, is_corrupt):
    generator = random.Random(seed)
    limit = 2 ** (8 * size - 3)
    values = [generator.choice([0, -1, generator.randrange(-limit, limit)]) for _ in range(2)]
    pairwise, first, second = (generator.randbytes(16) for _ in range(3))
    uploads = [
        bytearray(mask_data(value.to_bytes(size, "little", signed=True), seeds))
        for value, seeds in zip(
            values, (MaskSeeds(first + pairwise), MaskSeeds(second, pairwise)), strict=True
        )
    ]
    uploads[0][generator.randrange(len(uploads[0]))] ^= is_corrupt << generator.randrange(8)
    part_sums = [
        sum(int.from_bytes(upload[start : start + PART_BYTES], "little") for upload in uploads)
        for start in range(0, len(uploads[0]), PART_BYTES)
    ]

    total = unmask_sum(part_sums, size, MaskSeeds(subtracted=first + second))

    assert total == (None if is_corrupt else sum(values).to_bytes(size, "little", signed=True))


def rename_array(task, record, evidence):
    layout = (ArraySpec("amounts", evidence.layout[0].shape), *evidence.layout[1:])
    return record, replace(evidence, encoded_layout=encode(layout))


def omit_group(task, record, evidence):
    survivors = pack_positions(set(range(9)) - task.find_group(0), 9)
    statement = replace(evidence.statement, survivors=survivors)
    return replace(record, site_count=6), replace(evidence, statement=statement)


@pytest.mark.parametrize(
    ("forge", "expected_message"),
    [
        (rename_array, "layout is not the certified one"),
        (omit_group, "invalid statement signature"),
        (lambda task, record, item: (replace(record, site_count=10), item), "site_count"),
        (lambda task, record, item: (record, replace(item, total=b"")), "has 0 bytes"),
        (
            lambda task, record, item: (replace(record, task=MemoryTask(9, name="x").task), item),
            "names another request",
        ),
    ],
)
def test_client_refuses_a_result_that_the_committee_has_not_certified(
    finished_task, forge, expected_message
):
    task, evidence = finished_task
    record, key = (
        TaskRecord(task=task.task, opened_at=0, ended_at=0, site_count=9),
        task.membership.authority_key,
    )
    assert verify_task_evidence(key, record, join_evidence(split_evidence(evidence)), task.roster)

    with pytest.raises(ProtocolError, match=expected_message):
        verify_task_evidence(key, *forge(task, record, evidence), task.roster)


@PROPERTY_SETTINGS
@given(offset=st.integers(0, 2**16), replacement=st.binary(max_size=4))
def test_damaged_documents_raise_only_protocol_errors(finished_task, offset, replacement):
    task, evidence = finished_task

    def damage(data):
        start = offset % len(data)
        return data[:start] + replacement + data[start + 1 :]

    with contextlib.suppress(ProtocolError):
        join_evidence([damage(b"".join(split_evidence(evidence)))])
    with contextlib.suppress(ProtocolError):
        decode(damage(encode(task.participants[0].answer_keys())), TaskAnswer)
    with contextlib.suppress(ProtocolError):
        invitation = decode(damage(encode(TaskInvitation(task.task))), LeaderMessage)
        assert verify_task(task.membership.authority_key, invitation.task) == task.task.request


def test_only_old_candidates_of_no_open_task_are_deleted(tmp_path):
    store, contents = BlobStore(tmp_path), [b"used", b"unused", b"recent"]
    blobs = [*map(create_file_ref, contents), create_blob_ref(0, b"unused")]
    for blob, data in zip(blobs, [*contents, b"unused"], strict=True):
        store.write_known_blob(blob, data)
        if data != b"recent":
            old_time = time.time() - 2 * MIN_FILE_AGE_SECONDS
            os.utime(store.get_path(blob.attempt, blob.digest), (old_time, old_time))

    used_path, _, recent_path, _ = (store.get_path(item.attempt, item.digest) for item in blobs)
    leftover_paths = [path.with_suffix(".corrupt") for path in (used_path, recent_path)]
    leftover_paths += [used_path.with_name(name) for name in (".new.tmp", ".old.tmp")]
    for path in leftover_paths:
        path.touch()
    os.utime(leftover_paths[-1], (old_time, old_time))

    delete_unused_files(store, {blobs[0].digest})

    assert [path.exists() for path in leftover_paths] == [True, False, True, False]
    assert [store.has_blob(blob) for blob in blobs] == [True, False, True, True]
