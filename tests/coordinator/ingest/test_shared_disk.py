"""The disk budget of one node, while the runs of several jobs upload to it."""

from secagg.coordinator.ingest.state import IngestState
from tests.coordinator.ingest.views import NARROW_SLOT, SAMPLE_SIZE, SIZE, SLOW_RATE, create_view

FREE_SIZE = 100 * SIZE
FULL_WIDTH_SLOTS = [slot for slot in range(SAMPLE_SIZE) if slot != NARROW_SLOT]


def open_run(states, size=SIZE, free_size=FREE_SIZE):
    state = IngestState(create_view(size=size), lambda: [s for s in states if s is not state])
    states.append(state)
    for item in states:
        item.set_free_size(free_size)
    return state


def reserve_all(state):
    return sum(state.reserve_upload(slot, SLOW_RATE, 0.0) for slot in FULL_WIDTH_SLOTS)


def test_runs_that_open_in_turn_reserve_less_than_the_disk():
    """Reserved files are still empty, so each new run finds the whole disk free."""
    states = []
    counts = [reserve_all(open_run(states)) for _ in range(4)]

    assert counts == [70, 5, 3, 2]


def test_narrow_upload_starts_while_an_earlier_run_holds_the_budget():
    states = []
    reserve_all(open_run(states))
    later_run = open_run(states)
    assert reserve_all(later_run) == 5

    assert later_run.reserve_upload(NARROW_SLOT, SLOW_RATE, 0.0)


def test_narrow_uploads_leave_a_part_of_the_disk(monkeypatch):
    states = []
    for _ in range(4):
        monkeypatch.setattr(open_run(states).run.upload_format, "is_narrow", lambda slot: True)

    assert list(map(reserve_all, states)) == [85, 2, 2, 2]


def test_large_run_uses_the_space_that_small_runs_do_not_need():
    states = []
    for _ in range(3):
        assert reserve_all(open_run(states, size=1000)) == len(FULL_WIDTH_SLOTS)

    assert reserve_all(open_run(states)) == 69


def test_small_run_proceeds_while_a_large_one_holds_the_budget():
    states = []
    reserve_all(open_run(states))

    assert reserve_all(open_run(states, size=SIZE // 100)) == len(FULL_WIDTH_SLOTS)


def test_files_of_another_run_do_not_pass_for_a_full_disk():
    states = []
    first = open_run(states)
    for slot in range(7):
        first.record_file_size(slot, SIZE, 0.0)
    second = open_run(states, free_size=2 * SIZE)

    assert not second.exceeds_disk_budget(0)
    assert not second.reserve_upload(0, SLOW_RATE, 0.0)
    assert not second.has_mirror_space(SIZE)
    states.remove(first)
    assert second.reserve_upload(0, SLOW_RATE, 0.0)
