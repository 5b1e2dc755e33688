import errno
import itertools
import random
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from secagg import TrainContext, load_state, save_state
from secagg.site.trainers import state_generations
from secagg.site.trainers.state_generations import MAX_GENERATION_COUNT, StateGenerations


@pytest.fixture(autouse=True)
def skip_fsync(monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)


def create_site(path):
    (path / "trainer").mkdir(exist_ok=True)
    return StateGenerations(path), TrainContext("site", 0, 0.0, path / "trainer")


def read_generation(generation):
    return load_state(TrainContext("site", 0, 0.0, generation.path))


def run_calls(path, call_count):
    generations, context = create_site(path)
    for version in range(call_count):
        generations.begin_call(version)
        save_state(context, b"%08d" % version)
        generations.end_call()
    return [generation.number for generation in generations.list_generations()]


@pytest.mark.parametrize("has_hard_links", [True, False])
@pytest.mark.parametrize("seed", range(10))
def test_state_is_that_of_the_last_success_or_restore(seed, has_hard_links, tmp_path, monkeypatch):
    if not has_hard_links:
        monkeypatch.setattr("os.link", mock.Mock(side_effect=OSError(errno.EXDEV, "")))
    generator = random.Random(seed)
    generations, context = create_site(tmp_path)
    (own_path := context.data_directory / "own-state.bin").touch()
    expected, accepted_states, has_failed = None, set(), False
    for version in range(40):
        step = generator.choice(
            ["success", "success", "unchanged", "failure", "restart", "restore"]
        )
        if step == "restart":
            generations, _ = create_site(tmp_path)
        elif step == "restore":
            generation = generator.choice([None, *generations.list_generations()])
            expected = generation and read_generation(generation)
            generations.restore_generation(generation)
        else:
            assert generations.begin_call(version) == has_failed
            if step != "unchanged":
                save_state(context, b"%d" % version)
            if has_failed := step == "failure":
                generations.undo_call()
            else:
                generations.end_call()
            if step == "success":
                accepted_states.add(expected := b"%d" % version)
        assert load_state(context) == expected
        retained_states = {*map(read_generation, generations.list_generations()), expected}
        assert retained_states - {None} == accepted_states
        assert not list(tmp_path.rglob("*.tmp")) and own_path.exists()


@pytest.mark.parametrize("call_count", [0, 3])
def test_next_agent_undoes_each_interrupted_call(call_count, tmp_path):
    run_calls(tmp_path, call_count)
    expected = load_state(create_site(tmp_path)[1])
    for restart_count in range(4):
        generations, context = create_site(tmp_path)
        assert generations.begin_call(call_count) == (restart_count > 0)
        assert load_state(context) == expected
        save_state(context, b"diverged %d" % restart_count)

    assert len(generations.list_generations()) == call_count
    copy_context = TrainContext("site", 0, 0.0, tmp_path / "generations" / "interrupted")
    assert load_state(copy_context) == b"diverged 2"


def test_restore_outlasts_an_interrupted_call(tmp_path):
    run_calls(tmp_path, 3)
    create_site(tmp_path)[0].begin_call(3)
    generations, context = create_site(tmp_path)
    generations.restore_generation(generations.list_generations()[0])

    create_site(tmp_path)[0].begin_call(3)

    assert load_state(context) == b"00000000"


def test_failed_and_unchanged_calls_add_no_generation(tmp_path):
    run_calls(tmp_path, 3)
    generations, context = create_site(tmp_path)
    for version in range(100):
        generations.begin_call(version)
        save_state(context, b"failed" if version % 2 else load_state(context))
        if version % 2:
            generations.undo_call()

    assert [item.number for item in generations.list_generations()] == [1, 2, 3]


def test_older_generations_get_sparser(tmp_path):
    numbers = run_calls(tmp_path, 501)

    assert len(numbers) == MAX_GENERATION_COUNT
    assert numbers[0] == 1 and numbers[-12:] == list(range(489, 501))
    for older, newer in itertools.pairwise(numbers):
        assert newer - older <= 1 + (500 - newer) / 4


def test_large_states_retain_the_minimum_count(tmp_path, monkeypatch):
    monkeypatch.setattr(state_generations, "MAX_TOTAL_BYTES", 1)
    numbers = run_calls(tmp_path, 21)

    assert len(numbers) == state_generations.MIN_GENERATION_COUNT and numbers[-2:] == [19, 20]


def test_generations_make_room_on_a_full_disk(tmp_path, monkeypatch):
    run_calls(tmp_path, 10)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))

    assert run_calls(tmp_path, 1) == [9, 10]
