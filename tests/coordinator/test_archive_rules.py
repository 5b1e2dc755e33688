"""The rules of the archive that need no bucket: ranges, votes, due groups and disk space."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from secagg.coordinator.archive import mover
from secagg.coordinator.archive.votes import count_votes
from secagg.coordinator.storage_status import is_growth_bounded
from secagg.protocol.archive import (
    DAY_SECONDS,
    ArchiveMode,
    ArchivePolicy,
    ArchiveStatus,
    ArchiveVote,
    count_archived_versions,
    create_ranges,
    is_version_archived,
    list_groups,
)
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.settings import Settings
from secagg.protocol.wire import BlobRef, encode
from secagg.storage.archive.buckets import StoreResult
from secagg.storage.history import RECENT_VERSION_COUNT
from tests.coordinator.test_compaction_rules import create_services, history  # noqa: F401

POLICY = ArchivePolicy(serial=2, mode=ArchiveMode.MOVE)
BLOB = BlobRef(1, bytes(32), 1)
VOTE = ArchiveVote(
    replica="a", recovery_nonce=b"", policy_serial=2, destinations=("x", "y"), groups=frozenset({0})
)


def create_state(head_version, mode=ArchiveMode.MOVE, archived_groups=()):
    return ClusterState(
        head=encode(Manifest(version=head_version, model=BLOB)),
        roster=BLOB,
        signed_policy=b"",
        settings=Settings(),
        archive_policy=replace(POLICY, mode=mode),
        archived_groups=archived_groups,
    )


@settings(derandomize=True)
@given(st.sets(st.integers(0, 12)))
def test_ranges_equal_their_set(groups):
    ranges = create_ranges(groups)

    assert list_groups(ranges) == sorted(groups)
    assert len(ranges) == sum(group - 1 not in groups for group in groups)
    versions = [version for version in range(240) if is_version_archived(ranges, version)]
    assert versions == [version for version in range(240) if version // 16 in groups]
    assert count_archived_versions(ranges) == len(versions)


@pytest.mark.parametrize(
    "changes",
    [
        {"policy_serial": 1},
        {"recovery_nonce": b"other"},
        {"destinations": ("x", "z")},
        {"groups": frozenset({1})},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_only_equal_votes_of_a_majority_archive_a_group(changes):
    state, other_vote = create_state(100), replace(VOTE, **changes)

    assert count_votes(state, [VOTE, other_vote], 2) is None
    proposal = count_votes(state, [VOTE, other_vote, VOTE], 2)
    assert proposal.state.archived_groups == ((0, 1),)
    assert proposal.records


@settings(derandomize=True, deadline=None)
@given(
    head_version=st.integers(0, 100),
    mode=st.sampled_from(ArchiveMode),
    archived=st.sets(st.integers(0, 6)),
    votes=st.lists(st.frozensets(st.integers(0, 6)), max_size=3),
)
def test_groups_move_only_by_a_majority_and_in_the_direction_of_the_mode(
    head_version, mode, archived, votes
):
    state = create_state(head_version, mode, create_ranges(archived))

    proposal = count_votes(state, [replace(VOTE, groups=groups) for groups in votes], 2)

    result = list_groups((proposal.state if proposal else state).archived_groups)
    for group in range(7):
        has_majority = sum(group in groups for groups in votes) >= 2
        is_old = 16 * group + 15 <= head_version - RECENT_VERSION_COUNT
        expected = {
            ArchiveMode.MOVE: group in archived or (has_majority and is_old),
            ArchiveMode.HOLD: group in archived,
            ArchiveMode.RECALL: group in archived and not has_majority,
        }
        assert (group in result) == expected[mode]


def create_mover(store, manifests, policy, now=float("inf")):
    services = create_services(store, manifests)
    services.job = "default"
    services.follower.clock = SimpleNamespace(get_time=lambda: now)
    services.links = SimpleNamespace(states={"default": services.follower.state})
    services.directory = SimpleNamespace(data_directory=store.directory)

    async def load_blob(blob):
        return store.read_blob(blob.attempt, blob.digest)

    reader = SimpleNamespace(load_blob=load_blob, load_snapshot=load_blob)
    access = mock.Mock(transfer_lock=asyncio.Lock(), pace_transfer=mock.AsyncMock())
    return mover.GroupMover(services, access, reader, policy)


@pytest.mark.parametrize(("age_days", "expected_groups"), [(13.9, [0]), (14.1, [0, 1])])
def test_group_is_due_once_its_last_version_is_old(history, age_days, expected_groups):  # noqa: F811
    manifests = [
        Manifest(version=version, model=BLOB, published_at=version * DAY_SECONDS / 10)
        for version in range(80)
    ]
    now = manifests[31].published_at + age_days * DAY_SECONDS
    group_mover = create_mover(history[0], manifests, POLICY, now)

    asyncio.run(group_mover.update_pending_groups(create_state(79)))

    assert group_mover.pending_groups == expected_groups


def test_group_that_its_deltas_do_not_rebuild_stays_and_blocks_no_other(history):  # noqa: F811
    store, manifests = history
    manifests[5] = replace(manifests[5], delta=manifests[6].delta)
    group_mover = create_mover(store, manifests, POLICY)
    group_mover.pending_groups = [0, 1]
    buckets = SimpleNamespace(store_blob=mock.AsyncMock(return_value=StoreResult(0, 0)))

    async def move_groups():
        await group_mover.move_next_group(buckets)
        assert not buckets.store_blob.called
        while not group_mover.confirmed_at:
            await group_mover.move_next_group(buckets)

    asyncio.run(move_groups())

    assert group_mover.confirmed_at.keys() == {1}
    assert "version 5 does not rebuild" in str(group_mover.failures.errors[0])


def test_recall_leaves_space_for_the_rounds(history, monkeypatch):  # noqa: F811
    store, manifests = history
    store.delete_blob(manifests[3].delta)
    group_mover = create_mover(store, manifests, replace(POLICY, mode=ArchiveMode.RECALL))
    group_mover.pending_groups = [0]
    usage = SimpleNamespace(free=10 * manifests[3].model.size)
    monkeypatch.setattr(mover.shutil, "disk_usage", lambda path: usage)

    asyncio.run(group_mover.move_next_group(None))

    assert not group_mover.confirmed_at
    assert "free; enlarge it" in str(group_mover.failures.errors[0])


@pytest.mark.parametrize(
    ("head_version", "version_capacity", "changes", "expected"),
    [
        pytest.param(0, 2000, {}, False, id="disk_smaller_than_keep_days"),
        pytest.param(0, 2100, {}, True, id="disk_larger_than_keep_days"),
        pytest.param(3620, 20, {"archived_groups": ((0, 100),)}, True, id="steady_state"),
        pytest.param(3620, 5, {"archived_groups": ((0, 100),)}, False, id="no_space_for_a_group"),
        pytest.param(0, 2100, {"access_errors": ("down",)}, False, id="unavailable"),
        pytest.param(0, 2100, {"policy": replace(POLICY, mode=ArchiveMode.HOLD)}, False, id="held"),
    ],
)
def test_only_a_working_archive_ends_the_disk_warning(
    head_version, version_capacity, changes, expected
):
    status = replace(ArchiveStatus(policy=POLICY, archived_groups=()), **changes)

    assert is_growth_bounded(status, head_version, 600, version_capacity) == expected
