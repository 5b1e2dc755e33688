import math
import random

import pytest

from secagg.coordinator.ingest.messages import MirrorRange
from secagg.coordinator.ingest.state import IngestState, Stage
from tests.coordinator.ingest.views import (
    FAST_RATE,
    MEDIUM_RATE,
    NARROW_SLOT,
    SETTINGS,
    SIZE,
    SLOW_RATE,
    create_state,
    create_view,
    receive_prefix,
)


def add_uploads(state, slots, now=0.0):
    for slot in slots:
        state.record_file_size(slot, SIZE, now)
        state.record_verification(state.get_upload(slot), now, is_added=True)


def get_delay(state, now=0.0, should_flush=False, needs_disk=False):
    return state.get_checkpoint_delay(now, should_flush=should_flush, needs_disk=needs_disk)


def plan_mirrors(state, now, expected_end, is_congested=False):
    for upload in state.uploads.values():
        upload.mirrored_size = upload.mirrored_size or 0
    return state.plan_mirrors(now, expected_end, is_congested=is_congested)


def test_fast_uploads_use_the_space_that_slow_ones_have_not_filled_yet():
    state = create_state(free_size=5 * 10**9)
    slow_count = sum(state.reserve_upload(slot, SLOW_RATE, 0.0) for slot in range(100))
    fast_count = sum(state.reserve_upload(slot, FAST_RATE, 0.0) for slot in range(100, 200))

    assert slow_count == int(0.7 * 5 * 10**9 / SIZE)
    assert 0.9 * slow_count <= fast_count <= slow_count


def test_abandoned_uploads_release_their_reservations():
    state = create_state(free_size=3 * SIZE)
    for slot in range(2):
        receive_prefix(state, slot, SLOW_RATE, 1000)
    assert not state.reserve_upload(2, SLOW_RATE, 0.0)

    state.record_progress(1, 2000, 1000, 20.0)
    state.record_progress(0, 1000, 0, 20.0)
    state.expire_reservations(40.0)

    assert [state.uploads[slot].stage for slot in range(2)] == [Stage.IDLE, Stage.RECEIVING]
    assert state.reserve_upload(2, SLOW_RATE, 40.0)


@pytest.mark.parametrize(
    ("budget_fraction", "expected_slots"),
    [
        pytest.param(2.5, [], id="fits_already"),
        pytest.param(2.15, [0], id="smallest_suffices"),
        pytest.param(1.95, [1], id="one_larger_suffices"),
        pytest.param(1.05, [0, 1, 2], id="all_needed"),
        pytest.param(0.9, [], id="deletion_cannot_help"),
    ],
)
def test_eviction_deletes_only_the_prefixes_that_an_upload_needs(budget_fraction, expected_slots):
    state = create_state(free_size=0)
    for slot, fraction in enumerate((0.1, 0.3, 0.8)):
        state.record_file_size(slot, int(fraction * SIZE), 0.0)
    state.set_free_size(int((budget_fraction / 0.7 - 1.2) * SIZE))

    assert sorted(state.evict_prefixes(3, SLOW_RATE)) == expected_slots
    assert state.reserve_upload(3, SLOW_RATE, 0.0) == (budget_fraction > 1)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="PROM-96: no space is reserved for mirrors"
)
def test_admitted_uploads_leave_space_for_a_narrow_mirror():
    state = create_state(free_size=20 * SIZE)
    state.run.upload_format.is_narrow = lambda slot: slot == 0
    assert state.has_mirror_space(SIZE, is_narrow=True)

    for slot in range(1, 60):
        state.reserve_upload(slot, SLOW_RATE if slot < 30 else MEDIUM_RATE, 0.0)

    if not state.has_mirror_space(SIZE, is_narrow=True):
        pytest.fail("the mirror is refused although no byte is staged yet")


def test_mirrors_leave_disk_space_for_uploads():
    state = create_state(free_size=10 * SIZE)
    assert state.has_mirror_space(SIZE)

    for slot in range(3):
        state.record_file_size(slot, SIZE - 1, 0.0)

    assert not state.has_mirror_space(SIZE)
    assert state.reserve_upload(9, SLOW_RATE, 0.0)
    assert not create_state(free_size=0).has_mirror_space(10)


@pytest.mark.parametrize(("narrow_count", "is_expected"), [(20, True), (120, False)])
def test_narrow_mirrors_exceed_that_space_only_if_they_are_few(narrow_count, is_expected):
    state = create_state(free_size=10 * SIZE)
    state.run.upload_format.is_narrow = lambda slot: slot < narrow_count
    for slot in range(6):
        state.record_file_size(slot, SIZE - 1, 0.0)

    assert state.has_mirror_space(SIZE, is_narrow=True) is is_expected


@pytest.mark.parametrize(
    ("narrow_count", "is_link_full", "expected_slots"),
    [(20, True, {0}), (120, True, set()), (120, False, {0, 150})],
)
def test_full_link_carries_only_the_mirrors_of_few_narrow_uploads(
    narrow_count, is_link_full, expected_slots
):
    """Both sites have ample time to repeat their uploads before the deadline."""
    state = create_state()
    state.run.upload_format.is_narrow = lambda slot: slot < narrow_count
    for slot in (0, 150):
        receive_prefix(state, slot, MEDIUM_RATE, 1000)

    ranges = state.plan_mirrors(100, 110, is_congested=False, is_link_full=is_link_full)

    assert {item.slot for item in ranges} == expected_slots


@pytest.mark.parametrize(("narrow_count", "is_whole"), [(0, False), (20, True), (120, False)])
def test_full_link_carries_all_that_a_slow_site_could_not_repeat_by_the_expected_end(
    narrow_count, is_whole
):
    state = create_state()
    state.run.upload_format.is_narrow = lambda slot: slot < narrow_count
    receive_prefix(state, 0, SLOW_RATE, SIZE - 1)
    state.get_upload(0).mirrored_size = 0

    [mirror] = state.plan_mirrors(200, 400, is_congested=False, is_link_full=True)

    repeatable_size = (400 - 200 - SETTINGS.heartbeat_seconds) * SLOW_RATE
    assert mirror.stop == (SIZE - 1 if is_whole else SIZE - repeatable_size)


def test_backlog_lasts_until_a_commit_or_until_commits_are_overdue():
    state = create_state()
    add_uploads(state, range(32))
    assert not state.has_backlog(0.0)
    state.begin_checkpoint()
    state.record_file_size(32, SIZE, 1.0)

    assert state.has_backlog(1.0)
    assert not state.has_backlog(1.0 + SETTINGS.liveness_timeout_seconds)
    state.adopt_view(create_view(closed_slots=range(32)), 1, 2.0)
    assert not state.has_backlog(2.0)


@pytest.mark.parametrize(
    ("slot", "now", "leaderless_at", "is_overdue"),
    [
        pytest.param(0, 59, 0, False, id="in_time"),
        pytest.param(0, 61, 0, True, id="overdue"),
        pytest.param(0, 61, 40, False, id="after_a_failover"),
    ],
)
def test_overdue_commit(slot, now, leaderless_at, is_overdue):
    state = create_state()
    add_uploads(state, [slot])

    assert state.is_commit_overdue(now, leaderless_at) == is_overdue


def test_uploads_are_verified_once_while_the_sum_is_invalid():
    state = create_state()
    state.is_sum_valid = False
    for slot in range(40):
        state.record_file_size(slot, SIZE, 0.0)
        state.record_verification(state.select_complete_upload(), 0.0, is_added=False)

    assert state.select_complete_upload() is None
    state.record_sum_reset(0.0)
    assert state.select_complete_upload().slot == 0


@pytest.mark.parametrize(
    ("slots", "options", "expected_delay"),
    [
        pytest.param([], {"should_flush": True}, math.inf, id="nothing_added"),
        pytest.param([0], {"now": 5.0}, 25.0, id="interval"),
        pytest.param([0], {"should_flush": True}, 0, id="flush"),
        pytest.param([0], {"needs_disk": True}, 0, id="disk"),
        pytest.param(range(24), {}, 0, id="limit"),
    ],
)
def test_checkpoint_delay(slots, options, expected_delay):
    state = create_state()
    add_uploads(state, slots)

    assert get_delay(state, **options) == expected_delay


@pytest.mark.parametrize(("added_count", "expected_delay"), [(23, math.inf), (24, 0)])
def test_complete_uploads_postpone_a_checkpoint_only_below_the_limit(added_count, expected_delay):
    state = create_state()
    add_uploads(state, range(added_count))
    state.record_file_size(100, SIZE, 0.0)

    assert get_delay(state, should_flush=True) == expected_delay


@pytest.mark.parametrize(
    ("slot", "rate", "staged_size", "now", "options", "expected_size"),
    [
        pytest.param(0, SLOW_RATE, SIZE // 2, 240, {}, SIZE // 2, id="slowest_link"),
        pytest.param(0, SLOW_RATE, SIZE, 400, {}, SIZE - 1, id="never_the_last_byte"),
        pytest.param(0, MEDIUM_RATE, SIZE, 200, {}, 0, id="repeat_ends_in_time"),
        pytest.param(NARROW_SLOT, MEDIUM_RATE, 1000, 200, {}, 1000, id="narrow_is_whole"),
        pytest.param(0, MEDIUM_RATE, SIZE, 297, {}, SIZE - 100 * MEDIUM_RATE, id="prefix_suffices"),
        pytest.param(0, FAST_RATE, SIZE, 400, {}, 0, id="repeat_is_short"),
        pytest.param(0, 8_000_000, SIZE, 400, {}, 0, id="short_repeat_meets_the_deadline"),
        pytest.param(0, 8_000_000, SIZE // 2, 560, {}, SIZE // 2, id="short_repeat_is_late"),
        pytest.param(0, 8_000_000, SIZE, 560, {"is_congested": True}, 0, id="congested_short"),
        pytest.param(0, FAST_RATE, SIZE, 560, {}, 0, id="repeat_within_a_heartbeat"),
        pytest.param(0, 5_000_000, SIZE, 390, {}, SIZE - 35_000_000, id="last_to_finish"),
        pytest.param(0, 5_000_000, SIZE, 390, {"is_congested": True}, 0, id="congested"),
        pytest.param(0, SLOW_RATE, 1000, 240, {"is_congested": True}, 1000, id="congested_slow"),
    ],
)
def test_mirrored_size(slot, rate, staged_size, now, options, expected_size):
    state = create_state()
    receive_prefix(state, slot, rate, staged_size)

    ranges = plan_mirrors(state, now, 400.0, **options)

    assert ranges == [MirrorRange(slot, 0, expected_size)] * (expected_size > 0)


def test_mirrors_ask_a_new_target_first_and_send_least_slack_first():
    state = create_state()
    for slot, rate in enumerate((MEDIUM_RATE, SLOW_RATE)):
        receive_prefix(state, slot, rate, 1000)
    assert plan_mirrors(state, 390, 400) == [(1, 0, 1000), (0, 0, 1000)]

    state.forget_mirrors()

    assert state.plan_mirrors(390, 400, is_congested=False) == [
        (1, 0, 0),
        (0, 0, 0),
    ]


def check_random_schedule(seed):
    """The leader gets each checkpoint late, repeatedly or never, and views lag its state."""
    generator, state, slots = random.Random(seed), create_state(), range(12)
    running_sum, checkpoints = [], []
    foreign_slots, committed, views = set(), (0, []), []
    adopted_members = []

    def publish_view():
        views.append((create_view(foreign_slots | set(committed[1])), *committed))

    def deliver_checkpoint(checkpoint):
        nonlocal committed
        if checkpoint[0] > committed[0] and foreign_slots.isdisjoint(checkpoint[1]):
            assert set(committed[1]) <= set(checkpoint[1]), "a committed upload is omitted"
            assert len(set(checkpoint[1])) == len(checkpoint[1]), "an upload is added twice"
            assert -1 not in checkpoint[1], "a corrupt upload is committed"
            committed = checkpoint
            publish_view()

    for step in range(600):
        has_faults, slot, choice = step < 150, generator.choice(slots), generator.randrange(6)
        if choice == 0:
            for item in [slot] if has_faults else slots:
                state.record_file_size(item, SIZE, 0.0)
        elif choice == 1 and has_faults and slot not in committed[1] and step % 3 == 0:
            foreign_slots.add(slot)
            publish_view()
        elif choice == 2 and checkpoints:
            deliver_checkpoint(generator.choice(checkpoints) if has_faults else checkpoints[-1])
        elif choice == 3 and views:
            del views[: generator.randrange(len(views))]
            view, sequence_number, adopted_members = views.pop(0)
            state.adopt_view(view, sequence_number, 0.0)
        elif not (state.is_sum_valid or state.pending_slots):
            running_sum = list(adopted_members)
            state.record_sum_reset(0.0)
        elif get_delay(state, should_flush=True) == 0:
            state.begin_checkpoint()
            checkpoints.append((state.sequence_number, list(running_sum)))
        elif (upload := state.select_complete_upload()) is not None:
            is_corrupt = has_faults and generator.random() < 0.2
            if can_add := state.is_sum_valid:
                running_sum.append(-1 if is_corrupt else upload.slot)
            if is_corrupt:
                state.record_corruption(upload, 0, 0.0, is_added=can_add)
            else:
                state.record_verification(upload, 0.0, is_added=can_add)
    assert sorted([*committed[1], *foreign_slots]) == list(slots), "an upload is lost"


def test_every_upload_is_committed_once_in_random_schedules():
    for seed in range(200):
        try:
            check_random_schedule(seed)
        except AssertionError as error:
            raise AssertionError(f"seed={seed}: {error}") from error


def test_random_schedules_detect_a_sum_that_is_not_rebuilt(monkeypatch):
    always_valid = property(lambda state: True, lambda state, value: None)
    monkeypatch.setattr(IngestState, "is_sum_valid", always_valid, raising=False)

    with pytest.raises(AssertionError, match="a corrupt upload is committed"):
        test_every_upload_is_committed_once_in_random_schedules()
