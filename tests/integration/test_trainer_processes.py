"""The trainer and the agent share no interpreter, under `secagg site run` and under `Site.run`."""

import asyncio
import contextlib
import os
import signal
import sys
import threading
import time
from unittest import mock

import psutil
import pytest

from secagg import Site
from secagg.errors import SecaggError
from secagg.protocol.operations import Exclusion
from secagg.site.rounds.guard import open_guard
from secagg.site.trainer_state import StateFile
from tests.integration import ordinary_trainers
from tests.integration.base_case import (
    ALL_SITES,
    MEAN_OF_ALL,
    MEAN_WITHOUT_D,
    SITE_A,
    SITE_B,
    SITE_D,
    SITES_WITHOUT_D,
    assert_version,
    train,
)
from tests.integration.deployment import REPOSITORY_PATH
from tests.support.commands import COMMAND
from tests.support.replica_group import has_exited, wait_until

MODULE = ordinary_trainers.__name__
ENTRY_POINTS = ["command", "script"]


def start_site(deployment, entry_point, function_name, *arguments, site_id=SITE_D, version=99):
    path = deployment.get_site_directory(site_id).path
    command = [sys.executable, "-m", MODULE, path, function_name, str(version)]
    if entry_point == "command":
        options = [f"--trainer={MODULE}:{function_name}", f"--until-version={version}"]
        command = [*COMMAND, "site", "run", path, *options, *arguments]
    return deployment.start_site_command(site_id, command)


def list_calls(deployment, site_id=SITE_D):
    """Return the version and the process ID of each recorded call."""
    path = deployment.get_site_directory(site_id).data_directory / "trainer" / "calls"
    lines = path.read_text().splitlines() if path.exists() else []
    return [tuple(map(int, line.split())) for line in lines]


def take_log(deployment):
    """Remove the log, in which a `Deployment` expects no traceback."""
    text = (path := deployment.path / f"{SITE_D}.log").read_text()
    path.unlink()
    return text


def list_exclusions(deployment):
    return list(map(deployment.list_exclusions, deployment.list_attempts()))


@pytest.mark.parametrize("function_name", ["use_whole_process", "overwrite_result", "start_rank"])
def test_ordinary_trainer_is_counted(create_deployment, function_name):
    deployment = create_deployment(max_versions=2)
    processes = [
        start_site(deployment, entry_point, function_name, site_id=site_id, version=2)
        for entry_point, site_id in zip(ENTRY_POINTS, (SITE_A, SITE_B), strict=True)
    ]

    def train_slowly(model, context):
        time.sleep(0.5)  # The other sites upload only after this one has reported too.
        return train(model, context)

    deployment.start_training(train_slowly)

    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)
    assert_version(deployment, 2, ALL_SITES, MEAN_OF_ALL)
    assert [process.wait(60) for process in processes] == [0, 0]
    assert list_exclusions(deployment) == [{}, {}]


def test_trainer_gets_only_its_own_arguments(create_deployment):
    deployment = create_deployment()
    start_site(deployment, "command", "parse_arguments", "--", "--epochs", "3")
    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_forked_worker_does_not_hold_the_lock(create_deployment, entry_point, signal_number):
    deployment = create_deployment()
    process = start_site(deployment, entry_point, "fork_and_block")
    deployment.start_training()
    wait_until(lambda: list_calls(deployment), "the trainer runs")
    descendants = psutil.Process(process.pid).children(recursive=True)
    [worker] = [item for item in descendants if item.cmdline() == item.parent().cmdline()]

    try:
        process.send_signal(signal_number)

        assert process.wait(60) == -signal_number
        for item in descendants:
            if item != worker or entry_point == "command":
                wait_until(lambda item=item: has_exited(item), "the site's processes have exited")
        with open_guard(deployment.get_site_directory(SITE_D).data_directory):
            assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.kill()


def test_signal_handler_of_the_trainer_ends_the_script(create_deployment):
    deployment = create_deployment()
    process = start_site(deployment, "script", "exit_on_sigterm")
    deployment.start_training()
    wait_until(lambda: list_calls(deployment), "the trainer runs")

    os.killpg(process.pid, signal.SIGTERM)

    assert process.wait(60) == 42


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_final_version_ends_a_site_whose_trainer_blocks(create_deployment, entry_point):
    deployment = create_deployment(round_seconds=16)
    process = start_site(deployment, entry_point, "fork_and_block", version=1)
    deployment.start_training()

    assert process.wait(120) == 0
    assert len(list_calls(deployment)) == 1


def test_hung_call_is_named_and_its_process_is_replaced(create_deployment):
    deployment = create_deployment(round_seconds=20)
    start_site(deployment, "command", "hang_on_version_0")
    deployment.start_training()
    assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)

    deployment.change_settings(max_versions=2, round_seconds=120)

    assert_version(deployment, 2, ALL_SITES, MEAN_OF_ALL)
    assert list_exclusions(deployment) == [{SITE_D: Exclusion.TRAINING_TIMED_OUT}, {}]
    (_, first_process_id), (_, second_process_id) = list_calls(deployment)
    assert first_process_id != second_process_id and not psutil.pid_exists(first_process_id)
    assert "in hang_on_version_0" in take_log(deployment)


def test_hung_call_of_an_indispensable_site_costs_one_attempt(create_deployment):
    deployment = create_deployment(round_seconds=20, min_survivors=4)
    start_site(deployment, "command", "hang_in_first_call")
    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES, MEAN_OF_ALL)
    assert list_exclusions(deployment) == [{SITE_D: Exclusion.TRAINING_TIMED_OUT}, {}]


def test_hung_closure_delays_no_later_round_and_its_result_is_discarded(create_deployment):
    deployment = create_deployment(round_seconds=20)
    start_site(deployment, "script", "hang_on_version_0")
    deployment.start_training()
    assert_version(deployment, 1, SITES_WITHOUT_D, MEAN_WITHOUT_D)

    # The wait for a version would time out if a round waited for its deadline.
    deployment.change_settings(max_versions=4, round_seconds=3600)

    assert_version(deployment, 4, SITES_WITHOUT_D, MEAN_WITHOUT_D)
    assert list_exclusions(deployment) == [{SITE_D: Exclusion.TRAINING_TIMED_OUT}] * 4
    (deployment.get_site_directory(SITE_D).data_directory / "trainer" / "release").touch()
    log_path = deployment.path / f"{SITE_D}.log"
    wait_until(lambda: "returned after" in log_path.read_text(), "the hung call has returned")
    deployment.change_settings(max_versions=5)
    assert_version(deployment, 5, ALL_SITES, MEAN_OF_ALL)
    assert [version for version, _ in list_calls(deployment)] == [0, 4]


def test_crashed_trainer_is_named_and_replaced(create_deployment):
    deployment = create_deployment(max_versions=4, round_seconds=3600)
    start_site(deployment, "command", "crash_in_turn")
    deployment.start_training()

    assert_version(deployment, 4, ALL_SITES, MEAN_OF_ALL)
    reasons = [Exclusion.TRAINER_CRASHED] * 2 + [Exclusion.TRAINING_FAILED]
    assert list_exclusions(deployment) == [*({SITE_D: reason} for reason in reasons), {}]
    log = take_log(deployment)
    assert "Segmentation fault" in log and "exited with code 3" in log
    assert not list(deployment.get_site_directory(SITE_D).data_directory.rglob("*.tmp"))


def test_run_async_uses_one_thread_and_reports_a_killed_agent(create_deployment, caplog):
    caplog.set_level("INFO")
    deployment, threads = create_deployment(max_versions=3), []

    def record_thread(model, context):
        threads.append(threading.current_thread())
        return train(model, context)

    def train_and_kill_agent():
        for site_id in SITES_WITHOUT_D:
            deployment.start_site_thread(site_id)
        deployment.wait_for_connected_sites(4)
        deployment.change_settings(paused=False)
        assert_version(deployment, 3, ALL_SITES, MEAN_OF_ALL)
        [agent] = [
            item for item in psutil.Process().children() if "agent_main" in str(item.cmdline())
        ]
        agent.kill()

    async def run_site():
        site = Site(deployment.get_site_directory(SITE_D).path)
        await asyncio.gather(site.run_async(record_thread), asyncio.to_thread(train_and_kill_agent))

    with pytest.raises(SecaggError, match="agent process was ended by signal 9"):
        asyncio.run(run_site())

    assert threads == threads[:1] * 3
    messages = [record.message for record in caplog.records if record.process != os.getpid()]
    assert any(message.startswith("trained on version 2") for message in messages)


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_ranks_never_combine_different_calls(create_deployment, entry_point):
    deployment = create_deployment(max_versions=4)
    start_site(deployment, entry_point, "fail_in_rank_0")
    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES)
    assert_version(deployment, 2, SITES_WITHOUT_D)
    for version in (3, 4):  # Only `site run` can replace the ranks.
        expected_survivors = ALL_SITES if entry_point == "command" else SITES_WITHOUT_D
        assert_version(deployment, version, expected_survivors)
    assert "a further rank has not returned" in take_log(deployment)


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_only_rank_0_saves_state(create_deployment, entry_point):
    deployment = create_deployment()
    start_site(deployment, entry_point, "fail_in_rank_0")
    deployment.start_training()

    assert_version(deployment, 1, ALL_SITES)
    directory = deployment.get_site_directory(SITE_D).data_directory / "trainer"
    assert StateFile("state.bin").read_state(directory) == b"rank 0"


@pytest.mark.parametrize("entry_point", ENTRY_POINTS)
def test_call_without_free_descriptors_costs_one_version(create_deployment, entry_point):
    deployment = create_deployment(max_versions=2)
    start_site(deployment, entry_point, "exhaust_descriptors")
    deployment.start_training()

    assert_version(deployment, 2, ALL_SITES)
    assert list_exclusions(deployment) == [{SITE_D: Exclusion.TRAINING_FAILED}, {}]
    assert "Too many open files" in take_log(deployment)


def test_run_async_raises_an_error_of_its_thread(create_deployment):
    deployment = create_deployment()
    deployment.start_training(absent_site_ids=[SITE_A, SITE_D])
    site = Site(deployment.get_site_directory(SITE_D).path)

    with (
        mock.patch("secagg.site.processes.trainer_host.copy_array", side_effect=MemoryError),
        pytest.raises(MemoryError),
    ):
        asyncio.run(site.run_async(train))


def test_subprocess_of_the_trainer_can_handle_sigterm(create_deployment):
    deployment = create_deployment()
    process = start_site(deployment, "command", "run_script_that_saves_on_sigterm")
    deployment.start_training()
    wait_until(lambda: list_calls(deployment), "the script runs")

    process.terminate()

    assert process.wait(60) == -signal.SIGTERM
    assert (deployment.get_site_directory(SITE_D).data_directory / "trainer/checkpoint").exists()


def test_agent_imports_nothing_from_the_directory_of_the_script(create_deployment, tmp_path):
    deployment = create_deployment()
    for module_name in ("statistics", "aiodns"):  # aiohttp imports the second if it exists.
        (tmp_path / f"{module_name}.py").write_text(
            "import sys\nif 'main.py' not in sys.orig_argv: raise SystemExit('user code')"
        )
    (tmp_path / "main.py").write_text(
        f"import sys; sys.path.append({str(REPOSITORY_PATH)!r})\n"
        "from secagg import Site\n"
        "from tests.integration.base_case import train\n"
        "Site(sys.argv[1]).run(train, until_version=0)\n"
    )
    command = [sys.executable, "main.py", deployment.get_site_directory(SITE_D).path]

    assert deployment.start_site_command(SITE_D, command, tmp_path).wait(120) == 0


def test_killed_rank_costs_one_version(create_deployment):
    deployment = create_deployment(max_versions=3)
    start_site(deployment, "command", "lose_rank")
    deployment.start_training()

    assert_version(deployment, 3, ALL_SITES)
    assert list_exclusions(deployment) == [{}, {SITE_D: Exclusion.TRAINING_FAILED}, {}]
    assert "a further rank has exited" in take_log(deployment)


def test_rank_waits_for_each_agent_of_rank_0(create_deployment):
    deployment = create_deployment(max_versions=2, min_survivors=4)
    path = deployment.get_site_directory(SITE_D).path
    command = [sys.executable, "-m", MODULE, path, "start_rank", "2", "--early-rank"]
    process = deployment.start_site_command(SITE_D, command)
    deployment.start_training()

    assert process.wait(120) == 0
    assert_version(deployment, 2, ALL_SITES)


def test_second_run_waits_for_a_rank_that_is_still_in_the_first(create_deployment):
    deployment = create_deployment(max_versions=2)
    path = deployment.get_site_directory(SITE_D).path
    command = [sys.executable, "-m", MODULE, path, "fail_in_rank_0", "99", "--two-runs"]
    deployment.start_site_command(SITE_D, command)
    deployment.start_training()
    log_path = deployment.path / f"{SITE_D}.log"
    wait_until(lambda: log_path.read_text().count("version is 2") == 2, "the second run began")

    deployment.change_settings(max_versions=3)

    assert_version(deployment, 3, SITES_WITHOUT_D)
    assert "a further rank has not returned" in take_log(deployment)


@pytest.mark.parametrize("arguments", ["sys.orig_argv", "[*sys.orig_argv, 'site']"])
def test_late_rank_and_launched_site_wait_for_no_agent(create_deployment, tmp_path, arguments):
    deployment = create_deployment()
    (tmp_path / "main.py").write_text(
        "import os, subprocess, sys, secagg\n"
        f"if {arguments} == sys.orig_argv or 'LOCAL_RANK' in os.environ:\n"
        "    secagg.Site(sys.argv[1]).run(print, until_version=0)\n"
        "if 'LOCAL_RANK' not in os.environ:\n"
        f"    subprocess.check_call({arguments}, env=os.environ | dict(LOCAL_RANK='1'))\n"
    )
    command = [sys.executable, "main.py", deployment.get_site_directory(SITE_D).path]

    assert deployment.start_site_command(SITE_D, command, tmp_path).wait(120) == 0


BROKEN_GROUP_TRAINER = """
import os, subprocess, sys
sys.path.append({repository_path!r})
from tests.integration import base_case
from tests.support.replica_group import wait_until

rank_process, is_group_broken = None, False

def train(model, context):
    global rank_process, is_group_broken
    marker_path = f"rank-1-version-{{context.version}}"
    if "LOCAL_RANK" in os.environ:
        open(marker_path, "w").close()
    elif rank_process is None:
        command = [sys.executable, *sys.orig_argv[1:]]
        rank_process = subprocess.Popen(command, env=os.environ | dict(LOCAL_RANK="1"))
    wait_until(lambda: os.path.exists(marker_path), "rank 1 has received the call")
    is_group_broken |= context.version == 1
    if is_group_broken:
        raise RuntimeError("the collective operation failed")
    return base_case.train(model, context)
"""


def test_broken_process_group_costs_one_version(create_deployment, tmp_path):
    deployment = create_deployment(max_versions=3)
    source = BROKEN_GROUP_TRAINER.format(repository_path=str(REPOSITORY_PATH))
    (tmp_path / "broken_group.py").write_text(source)
    path = deployment.get_site_directory(SITE_D).path
    command = [*COMMAND, "site", "run", path, "--trainer=broken_group:train"]
    deployment.start_site_command(SITE_D, command, tmp_path)
    deployment.start_training()

    assert_version(deployment, 3, ALL_SITES)
    assert list_exclusions(deployment) == [{}, {SITE_D: Exclusion.TRAINING_FAILED}, {}]
    assert "the collective operation failed" in take_log(deployment)
