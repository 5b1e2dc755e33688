"""How `recover` compares its store with a peer whose log position does not rank it."""

import pytest

from secagg.cluster.admission import DiskCondition, GuardState, Report
from secagg.cluster.disk_bounds import DiskBounds, read_disk_bounds
from secagg.cluster.override import StoreSummary, find_override_refusal
from secagg.protocol.rounds.state import get_version_key
from tests.support.replica_group import create_replicas


@pytest.mark.parametrize("name", ["snap/db", "snap/0a.snap.db", "wal/0-0.wal"])
def test_version_key_is_found_across_a_chunk_boundary(tmp_path, name):
    for directory in ("snap", "wal"):
        (tmp_path / "member" / directory).mkdir(parents=True)
    keys = f"{get_version_key(12)}7{get_version_key(3)}".encode()
    (tmp_path / "member" / name).write_bytes(bytes(2**20 - 20) + keys)

    assert read_disk_bounds(tmp_path).max_version == 12


@pytest.mark.parametrize(
    ("bounds", "is_refused"),
    [
        pytest.param(DiskBounds(4, (9, 99)), False, id="earlier_version"),
        pytest.param(DiskBounds(5, (2, 50)), False, id="same_log"),
        pytest.param(DiskBounds(5, (2, 51)), True, id="later_command"),
        pytest.param(DiskBounds(6, (1, 10)), True, id="later_version"),
        pytest.param(DiskBounds(), True, id="no_reply"),
    ],
)
def test_peer_without_guard_state_ranks_by_its_bounds(tmp_path, monkeypatch, bounds, is_refused):
    monkeypatch.setattr("secagg.cluster.override.read_log_position", lambda _: (2, 50))
    peer = Report(
        name="replica-1",
        state=GuardState(),
        condition=DiskCondition.UNUSABLE,
        has_unranked_log=True,
    )

    with create_replicas(tmp_path) as replicas:
        refusal = find_override_refusal(
            replicas[0].directory,
            [peer],
            None,
            StoreSummary(5, is_damaged=True),
            {peer.name: bounds},
        )

    assert bool(refusal) == is_refused
    assert not refusal or "This disk has version 5. Start replica-0 again" in refusal


@pytest.mark.parametrize(
    ("is_state_rebuilt", "peer_index", "is_refused"),
    [(False, 50, False), (True, 49, False), (True, 50, True), (True, 51, True)],
)
def test_peer_with_an_equal_log_precedes_a_rebuilt_state(
    tmp_path, monkeypatch, is_state_rebuilt, peer_index, is_refused
):
    monkeypatch.setattr("secagg.cluster.override.read_disk_order", lambda _: (0, (2, 50)))
    peer = Report(
        name="replica-1",
        state=GuardState(),
        condition=DiskCondition.PRESENT,
        log_position=(2, peer_index),
    )
    summary = StoreSummary(5, is_damaged=False, is_state_rebuilt=is_state_rebuilt)

    with create_replicas(tmp_path) as replicas:
        refusal = find_override_refusal(replicas[0].directory, [peer], None, summary)

    assert bool(refusal) == is_refused


@pytest.mark.parametrize(
    ("peer_index", "expected_text"),
    [(49, "may lack its latest writes"), (50, "which has the same log"), (51, "more recent disk")],
)
def test_refusal_for_a_corrupt_record_names_the_disk_to_recover(
    tmp_path, monkeypatch, peer_index, expected_text
):
    monkeypatch.setattr("secagg.cluster.override.read_log_position", lambda _: (2, 50))
    peer = Report(
        name="replica-1",
        state=GuardState(),
        condition=DiskCondition.PRESENT,
        log_position=(2, peer_index),
    )
    empty_peer = Report(name="replica-2", state=GuardState(), condition=DiskCondition.UNUSABLE)
    summary = StoreSummary(5, is_damaged=False, corrupt_keys=["secagg/audit/1"])

    with create_replicas(tmp_path) as replicas:
        node = replicas[0].directory
        assert expected_text in find_override_refusal(node, [peer, empty_peer], None, summary)
        assert find_override_refusal(node, [empty_peer], None, summary) is None
