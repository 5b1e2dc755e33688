import contextlib
import errno
import functools
import itertools
import os
import random
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest

from secagg import TrainContext, load_state, save_state
from secagg.errors import ConfigurationError
from secagg.site.trainer_state import CUSTOM_STATE_NAME, STATE_FILE_NAMES, StateFile
from secagg.site.trainers import state_generations
from secagg.site.trainers.state_generations import MAX_GENERATION_COUNT
from secagg.site.trainers.state_store import StateStore
from tests.support.commands import read_json_output, run_command
from tests.support.federations import create_small_federation


@pytest.fixture(autouse=True)
def skip_fsync(monkeypatch):
    monkeypatch.setattr("os.fsync", lambda _: None)


class Agent:
    """Drives a `StateStore` as one agent process does."""

    def __init__(self, path):
        (path / "trainer").mkdir(exist_ok=True)
        self.store = StateStore(path)
        self.store.recover_state()
        self.generations = self.store.generations
        self.previous_call_failed = False

    def begin_call(self, version=0):
        view, self.previous_call_failed = self.store.begin_call(version)
        return create_context(view)

    def read_state(self):
        """Return what a task reads, which must also be what `load_model` reads."""
        view = self.store.create_snapshot()
        state = load_state(create_context(view))
        shutil.rmtree(view.directory)
        assert state == read_directory(view.data_directory)
        return state


def create_context(view):
    return TrainContext("site", 0, 0.0, view.data_directory, state_view=view)


def read_directory(path):
    return load_state(TrainContext("site", 0, 0.0, path))


def read_generation(generation):
    return read_directory(generation.path)


def run_calls(path, call_count):
    agent = Agent(path)
    for version in range(call_count):
        save_state(agent.begin_call(version), b"%08d" % version)
        agent.store.commit_call()
    return [generation.number for generation in agent.generations.list_generations()]


@pytest.mark.parametrize("has_hard_links", [True, False])
@pytest.mark.parametrize("seed", range(10))
def test_state_is_that_of_the_last_success_or_restore(seed, has_hard_links, tmp_path, monkeypatch):
    if not has_hard_links:
        monkeypatch.setattr("os.link", mock.Mock(side_effect=OSError(errno.EXDEV, "")))
    generator = random.Random(seed)
    agent = Agent(tmp_path)
    (own_path := tmp_path / "trainer" / "own-state.bin").touch()
    expected, accepted_states, has_failed = None, set(), False
    for version in range(40):
        step = generator.choice(["call", "call", "call", "unchanged", "restart", "restore"])
        if step in ("restart", "restore"):
            agent = Agent(tmp_path)
            if step == "restore":
                generation = generator.choice([None, *agent.generations.list_generations()])
                expected = generation and read_generation(generation)
                agent.generations.restore_generation(generation)
        else:
            context = agent.begin_call(version)
            assert (agent.previous_call_failed, load_state(context)) == (has_failed, expected)
            if step == "call":
                save_state(context, b"%d" % version)
                assert load_state(context) == b"%d" % version
            state, has_failed = load_state(context), True
            assert agent.read_state() == expected
            verdicts = ["return"] * generator.randrange(2)
            verdicts += generator.choices(["upload", "outlier"], k=generator.randrange(4))
            for verdict in verdicts:
                has_failed = verdict == "outlier"
                if verdict == "upload":
                    agent.store.commit_call()
                else:
                    agent.store.record_outcome(has_succeeded=not has_failed)
                assert agent.read_state() == (state if verdict == "upload" else expected)
            if generator.randrange(2):
                agent.store.end_call()
            else:
                agent = Agent(tmp_path)
            if not has_failed:
                accepted_states.add(expected := state)
        assert agent.read_state() == expected
        retained_states = {*map(read_generation, agent.generations.list_generations()), expected}
        assert retained_states - {None} == accepted_states - {None}
        assert list((tmp_path / "trainer").glob(".*")) == [] and own_path.exists()
        assert not list(tmp_path.rglob("*.tmp"))
        assert len(list(tmp_path.glob("generations/pending-*"))) <= 1


@pytest.mark.parametrize("call_count", [0, 3])
def test_next_agent_discards_each_interrupted_call(call_count, tmp_path):
    run_calls(tmp_path, call_count)
    expected = read_directory(tmp_path / "trainer")
    for restart_count in range(4):
        agent = Agent(tmp_path)
        assert agent.read_state() == expected
        context = agent.begin_call(call_count)
        assert (agent.previous_call_failed, load_state(context)) == (restart_count > 0, expected)
        save_state(context, b"diverged %d" % restart_count)

    assert len(agent.generations.list_generations()) == max(0, call_count - 1)


@pytest.mark.parametrize("call_count", [0, 1])
def test_call_that_release_0_4_left_open_is_undone_at_the_start(call_count, tmp_path):
    run_calls(tmp_path, 2 * call_count)
    (tmp_path / "generations").mkdir(exist_ok=True)
    (tmp_path / "generations" / f"open-call-{call_count}").touch()
    save_state(TrainContext("site", 0, 0.0, tmp_path / "trainer"), b"diverged")

    agent = Agent(tmp_path)

    assert agent.read_state() == (b"00000000" if call_count else None)
    assert read_directory(tmp_path / "generations" / "interrupted") == b"diverged"
    agent.begin_call()
    assert agent.previous_call_failed


def test_restore_outlasts_a_call_that_is_still_running(tmp_path):
    run_calls(tmp_path, 3)
    old_context = Agent(tmp_path).begin_call(3)
    generations = Agent(tmp_path).generations
    generations.restore_generation(generations.list_generations()[0])

    with pytest.raises(ConfigurationError, match="a call that has ended"):
        save_state(old_context, b"late")

    assert load_state(Agent(tmp_path).begin_call(3)) == b"00000000"


@pytest.mark.parametrize("is_disk_writable", [True, False])
def test_late_write_of_a_failed_call_reaches_no_reader(is_disk_writable, tmp_path, monkeypatch):
    run_calls(tmp_path, 1)
    agent = Agent(tmp_path)
    save_state(failed_context := agent.begin_call(), b"failed")
    with monkeypatch.context() as patch:
        for name in () if is_disk_writable else ("unlink", "rmdir", "mkdir", "rename", "replace"):
            patch.setattr(os, name, mock.Mock(side_effect=OSError(errno.EROFS, "")))
        agent.store.end_call()
    context = agent.begin_call()

    with contextlib.suppress(ConfigurationError):
        save_state(failed_context, b"late")

    assert load_state(context) == b"00000000"
    agent.store.commit_call()
    assert agent.read_state() == Agent(tmp_path).read_state() == b"00000000"


def test_context_of_a_successful_call_still_saves(tmp_path):
    agent = Agent(tmp_path)
    first_context = agent.begin_call()
    agent.store.commit_call()
    save_state(first_context, b"from a thread")
    assert load_state(agent.begin_call()) == b"from a thread"
    agent.store.commit_call()
    agent.store.end_call()

    save_state(first_context, b"at exit")

    assert Agent(tmp_path).read_state() == b"at exit"


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_reverted", [False, True])
def test_disk_error_at_any_step_leaves_one_whole_state(is_reverted, is_restarted, tmp_path):
    def run_with_error(path, error_index):
        """Return whether the operation reached the error, after which every change fails."""
        agent, counter = Agent(path), itertools.count()
        for data in (b"old", b"new"):
            context = agent.begin_call()
            for name in STATE_FILE_NAMES:
                StateFile(name).write_state(context, data)
            agent.store.record_outcome(has_succeeded=True)
            if data == b"old" or is_reverted:
                agent.store.commit_call()

        def call_or_fail(function, *arguments, **options):
            if next(counter) >= error_index:
                raise OSError(errno.EIO, "")
            return function(*arguments, **options)

        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(OSError):
            for name in ("link", "unlink", "mkdir", "rename", "replace", "fsync"):
                patch.setattr(os, name, functools.partial(call_or_fail, getattr(os, name)))
            if is_reverted:
                agent.store.record_outcome(has_succeeded=False)
            else:
                agent.store.commit_call()
        context = (Agent(path) if is_restarted else agent).begin_call()
        [state] = {StateFile(name).read_state(context) for name in STATE_FILE_NAMES}
        if not (is_reverted and is_restarted):  # The disk may have no record of the rejection.
            assert state == (b"old" if is_reverted else b"new")
        return next(counter) > error_index

    for error_index in itertools.count():
        (path := tmp_path / str(error_index)).mkdir()
        if not run_with_error(path, error_index):
            break
    assert error_index > 10


def test_full_volume_discards_an_uncounted_state_and_permits_the_next_call(tmp_path, monkeypatch):
    run_calls(tmp_path, 1)
    agent = Agent(tmp_path)
    save_state(agent.begin_call(), b"new")
    monkeypatch.setattr("os.link", mock.Mock(side_effect=OSError(errno.EXDEV, "")))
    monkeypatch.setattr("shutil.copy2", mock.Mock(side_effect=OSError(errno.ENOSPC, "full")))

    with pytest.raises(OSError, match="full"):
        agent.store.commit_call()

    assert (load_state(agent.begin_call()), agent.previous_call_failed) == (b"00000000", True)


@pytest.mark.parametrize("expected", [b"backup", None])
def test_pending_state_does_not_replace_what_the_owner_put_there(expected, tmp_path):
    run_calls(tmp_path, 1)
    agent = Agent(tmp_path)
    save_state(agent.begin_call(), b"returned before the site was killed")
    agent.store.record_outcome(has_succeeded=True)

    (tmp_path / "trainer" / CUSTOM_STATE_NAME).unlink()
    if expected:
        save_state(TrainContext("site", 0, 0.0, tmp_path / "trainer"), expected)

    assert Agent(tmp_path).read_state() == expected


def update_backup(source_path, backup_path):
    """Like `rsync -a`, this deletes nothing."""
    shutil.copytree(source_path, backup_path, dirs_exist_ok=True)


@pytest.mark.parametrize("seed", range(30))
def test_repeated_backup_restores_the_state_of_its_last_run(seed, tmp_path):
    generator = random.Random(seed)
    (site_path := tmp_path / "site").mkdir()
    run_calls(site_path, 1)
    agent, copy_indexes = Agent(site_path), itertools.count()

    def read_restored_state(path):
        shutil.copytree(path, copy_path := tmp_path / str(next(copy_indexes)))
        Agent(copy_path)
        return [StateFile(name).read_state(copy_path / "trainer") for name in STATE_FILE_NAMES]

    def check_backup():
        if generator.randrange(3) == 0:
            update_backup(site_path, tmp_path / "backup")
            assert read_restored_state(tmp_path / "backup") == read_restored_state(site_path)

    for version in range(8):
        context = agent.begin_call(version)
        for index in range(generator.randrange(3)):
            StateFile(CUSTOM_STATE_NAME).write_state(context, b"%d.%d" % (version, index))
            check_backup()
        verdicts = generator.choices(["return", "upload", "outlier"], k=generator.randrange(3))
        for verdict in verdicts:
            if verdict == "upload":
                agent.store.commit_call()
            else:
                agent.store.record_outcome(has_succeeded=verdict == "return")
            check_backup()
        if verdicts[-1:] == ["upload"] and generator.randrange(2):
            save_state(context, b"%d.late" % version)
            check_backup()
        if generator.randrange(3):
            agent.store.end_call()
        else:
            agent = Agent(site_path)
        check_backup()


@pytest.mark.parametrize("number", [0, 1])
def test_outdated_marker_of_release_0_4_in_a_backup_reverts_nothing(number, tmp_path):
    run_calls(tmp_path, 4)
    (marker_path := tmp_path / "generations" / f"open-call-{number}").touch()
    os.utime(marker_path, (0, 0))

    assert Agent(tmp_path).read_state() == b"00000003"


@pytest.mark.parametrize("has_lost_disk", [False, True])
def test_backup_that_is_restored_after_an_interrupted_call_is_loaded(has_lost_disk, tmp_path):
    (site_path := tmp_path / "site").mkdir()
    run_calls(site_path, 2)
    update_backup(site_path, tmp_path / "backup")
    run_calls(site_path, 4)
    if has_lost_disk:
        shutil.rmtree(site_path)
        site_path.mkdir()
    save_state(Agent(site_path).begin_call(), b"interrupted")

    update_backup(tmp_path / "backup", site_path)

    assert load_state(Agent(site_path).begin_call()) == b"00000001"


def test_snapshot_outlasts_a_commit(tmp_path):
    agent, snapshots = Agent(tmp_path), []
    for data in (b"1", b"2"):
        snapshots.append(create_context(agent.store.create_snapshot()))
        save_state(agent.begin_call(), data)
        agent.store.commit_call()

    assert [load_state(context) for context in snapshots] == [None, b"1"]


@pytest.mark.parametrize("last_step", ["restore", "failure", "other_file", "release_0_4"])
def test_writing_into_the_state_file_changes_no_generation(last_step, tmp_path):
    run_calls(tmp_path, 3)
    agent, state_path = Agent(tmp_path), tmp_path / "trainer" / CUSTOM_STATE_NAME
    if last_step == "restore":
        agent.generations.restore_generation(agent.generations.list_generations()[0])
    elif last_step == "release_0_4":
        state_path.unlink()
        state_path.hardlink_to(tmp_path / "generations" / "1" / CUSTOM_STATE_NAME)
        Agent(tmp_path)
    else:
        name = CUSTOM_STATE_NAME if last_step == "failure" else STATE_FILE_NAMES[0]
        StateFile(name).write_state(agent.begin_call(), b"new")
        agent.store.commit_call()
        agent.store.record_outcome(has_succeeded=last_step != "failure")
    expected = list(map(read_generation, agent.generations.list_generations()))

    state_path.write_bytes(b"backup")

    assert list(map(read_generation, agent.generations.list_generations())) == expected


def test_failed_and_unchanged_calls_add_no_generation(tmp_path):
    run_calls(tmp_path, 3)
    agent = Agent(tmp_path)
    for version in range(100):
        context = agent.begin_call(version)
        save_state(context, b"failed" if version % 2 else load_state(context))
        agent.store.record_outcome(has_succeeded=not version % 2)

    assert [item.number for item in agent.generations.list_generations()] == [1, 2]
    assert agent.read_state() == b"00000002"


def test_generation_that_cannot_be_deleted_blocks_no_commit(tmp_path, monkeypatch):
    """Root may own it after a restore by release 0.4.0."""
    monkeypatch.setattr(shutil, "rmtree", lambda *_, **__: None)
    (tmp_path / "generations" / "staging").mkdir(parents=True)

    assert run_calls(tmp_path, MAX_GENERATION_COUNT + 5)[-1] == MAX_GENERATION_COUNT + 4


@pytest.mark.parametrize("number", [1, 3])
def test_unreadable_generation_blocks_no_call_and_no_command(number, tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    site = federation.get_site_directory(federation.site_ids[0])
    (job_directory := site.get_job_directory("default")).mkdir(parents=True, exist_ok=True)
    run_calls(job_directory, 4)
    (path := job_directory / "generations" / str(number) / CUSTOM_STATE_NAME).unlink()
    path.symlink_to("x" * 300)  # As with a damaged inode, `stat` and `open` raise OSError.

    assert run_calls(job_directory, 1) == [1, 2, 3, 4]
    rows = read_json_output("site", "state", "list", site.path)
    assert [row["generation"] for row in rows if not row["is_intact"]] == [number]
    run_command("site", "state", "restore", site.path, 2)
    assert read_directory(job_directory / "trainer") == b"00000001"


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


@pytest.mark.parametrize("job", ["default", "demand"])
def test_restore_by_root_leaves_every_file_to_the_sites_user(job, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can give a file to another user")
    federation = create_small_federation(tmp_path / "federation")
    site = federation.get_site_directory(federation.site_ids[0])
    (job_directory := site.get_job_directory(job)).mkdir(parents=True, exist_ok=True)
    run_calls(job_directory, 3)
    Agent(job_directory).begin_call()
    for path in (site.path, *site.path.rglob("*")):
        os.chown(path, 65534, 65534)

    run_command("site", "state", "restore", site.path, 1, "--job", job)

    assert [path for path in site.path.rglob("*") if path.stat().st_uid != 65534] == []
    assert read_directory(job_directory / "trainer") == b"00000000"
