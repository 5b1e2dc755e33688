"""What a site does if it cannot read `successful-call.json`."""

import errno
from pathlib import Path

import pytest

from secagg import TrainContext, load_state, save_state
from secagg.site.trainers.state_store import StateStore


def run_call(store, state):
    view, _ = store.begin_call(0)
    if state is not None:
        save_state(TrainContext("site", 0, 0.0, view.data_directory, state_view=view), state)
    store.record_outcome(has_succeeded=True)


def read_state(store):
    return load_state(TrainContext("site", 0, 0.0, store.generations.trainer_directory))


def make_marker_unreadable(store, monkeypatch):
    """Only its inode is affected, so a replacement is readable."""
    marker_path = store.generations.directory / "successful-call.json"
    (link_path := marker_path.with_name("unreadable-inode")).hardlink_to(marker_path)
    read_bytes = Path.read_bytes

    def read_intact_bytes(path):
        if path.samefile(link_path):
            raise OSError(errno.EIO, "unreadable inode")
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_intact_bytes)


@pytest.fixture
def store(tmp_path):
    (tmp_path / "trainer").mkdir()
    store = StateStore(tmp_path)
    store.recover_state()
    return store


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("state", [None, b"first"])
def test_unreadable_marker_without_pending_files_is_replaced(
    state, is_empty, store, tmp_path, monkeypatch
):
    run_call(store, state)
    store.end_call()
    if is_empty:
        store.begin_call(1)
    make_marker_unreadable(store, monkeypatch)

    (store := StateStore(tmp_path)).recover_state()
    assert read_state(store) == state
    run_call(store, b"second")
    store.end_call()

    assert read_state(store) == b"second"


def test_unreadable_marker_preserves_the_files_that_it_may_approve(store, tmp_path, monkeypatch):
    run_call(store, b"first")
    make_marker_unreadable(store, monkeypatch)

    with pytest.raises(OSError, match="unreadable inode"):
        StateStore(tmp_path).recover_state()
    monkeypatch.undo()
    StateStore(tmp_path).recover_state()

    assert read_state(store) == b"first"
