"""After a failed call, the trainer continues in a new process, from the state before that call."""

import json
import signal
import subprocess
import sys

import psutil
import pytest

from secagg.protocol.operations import Exclusion
from tests.integration.base_case import ALL_SITES, SITE_D, SITES_WITHOUT_D, assert_version
from tests.integration.deployment import REPOSITORY_PATH
from tests.integration.test_trainer_processes import MODULE, list_exclusions, take_log
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command
from tests.support.namespaces import require_namespace
from tests.support.replica_group import wait_until

TRAINER_MODULE = "tests.integration.failing_trainer"
FAULT_REASONS = {
    "exception": Exclusion.TRAINING_FAILED,
    "nan": Exclusion.TRAINING_FAILED,
    "count": Exclusion.TRAINING_FAILED,
    "outlier": Exclusion.OUTLIER,
}


@pytest.fixture
def start_site(tmp_path, monkeypatch):
    def start(deployment, entry_point="command", **plan):
        (tmp_path / "plan.json").write_text(json.dumps(plan))
        monkeypatch.setenv("PYTHONPATH", str(REPOSITORY_PATH), prepend=":")
        path = deployment.get_site_directory(SITE_D).path
        command = [*COMMAND, "site", "run", path, f"--trainer={TRAINER_MODULE}:train"]
        if entry_point == "script":
            command = [sys.executable, "-m", TRAINER_MODULE, path]
        return deployment.start_site_command(SITE_D, command, tmp_path)

    return start


def list_events(directory, key="version"):
    lines = (directory / "events.jsonl").read_text().splitlines()
    return [event for event in map(json.loads, lines) if key in event]


@pytest.mark.parametrize("entry_point", ["command", "script"])
def test_each_kind_of_failure_costs_one_version_and_no_state(
    create_deployment, start_site, tmp_path, entry_point
):
    reasons = FAULT_REASONS | {"crash": Exclusion.TRAINER_CRASHED}
    faults = list(reasons if entry_point == "command" else FAULT_REASONS)
    version_count = 2 * len(faults) + 1
    deployment = create_deployment(max_versions=version_count)
    start_site(deployment, entry_point, faults={2 * i + 1: item for i, item in enumerate(faults)})
    deployment.start_training()

    for version in range(1, version_count + 1):
        assert_version(deployment, version, ALL_SITES if version % 2 else SITES_WITHOUT_D)
    assert list_exclusions(deployment)[1::2] == [{SITE_D: reasons[fault]} for fault in faults]
    calls = list_events(tmp_path)[::2]
    assert [call["call_count"] for call in calls] == list(range(len(faults) + 1))
    assert [call["previous_call_failed"] for call in calls] == [False] + [True] * len(faults)
    if entry_point == "command":
        assert not any(call["is_damaged"] for call in calls)
        assert not any(psutil.pid_exists(call["process_id"]) for call in calls[:-1])
    assert "no records" in take_log(deployment)


@pytest.mark.parametrize("fault", ["hang", "late_nan"])
def test_call_that_fails_after_its_round_is_undone(create_deployment, start_site, tmp_path, fault):
    deployment = create_deployment(round_seconds=20)
    start_site(deployment, faults={0: fault})
    deployment.start_training()
    assert_version(deployment, 1, SITES_WITHOUT_D)

    (tmp_path / "release").touch()
    wait_until(lambda: len(list_events(tmp_path, "is_import")) == 2, "a new process has started")
    deployment.change_settings(max_versions=2, round_seconds=120)

    assert_version(deployment, 2, ALL_SITES)
    assert [call["call_count"] for call in list_events(tmp_path)] == [0, 0]
    take_log(deployment)


def test_trainer_whose_import_outlasts_a_round_takes_part_between_exceptions(
    create_deployment, start_site, tmp_path
):
    """Its next process is ready one or two rounds later, and every second version fails."""
    deployment = create_deployment(round_seconds=12, max_versions=99)
    start_site(deployment, import_seconds=13, faults=dict.fromkeys(range(1, 99, 2), "exception"))
    deployment.start_training()

    assert_version(deployment, 2, SITES_WITHOUT_D)
    for version in range(3, 14):
        if SITE_D in assert_version(deployment, version).survivor_ids:
            break
    else:
        pytest.fail("the site is in none of 11 later versions")
    assert not any(call["is_damaged"] for call in list_events(tmp_path))
    deployment.stop_sites(SITE_D)
    take_log(deployment)


@pytest.mark.parametrize("import_fault", ["exception", "hang"])
def test_failed_import_of_a_replacement_is_repeated(create_deployment, start_site, import_fault):
    deployment = create_deployment(round_seconds=12)
    start_site(deployment, faults={0: "nan"}, import_faults={1: import_fault})
    deployment.start_training()
    log_path = deployment.path / f"{SITE_D}.log"
    wait_until(lambda: "cannot start a new process" in log_path.read_text(), "the import fails")

    deployment.change_settings(max_versions=2, round_seconds=120)

    assert_version(deployment, 2, ALL_SITES)
    take_log(deployment)


def test_sigterm_ends_a_site_during_the_import_of_a_replacement(
    create_deployment, start_site, tmp_path
):
    deployment = create_deployment()
    process = start_site(deployment, faults={0: "nan"}, import_faults={1: "hang"})
    deployment.start_training()
    wait_until(lambda: len(list_events(tmp_path, "is_import")) == 2, "a new process has started")

    process.terminate()

    assert process.wait(60) == -signal.SIGTERM
    assert not psutil.pid_exists(list_events(tmp_path, "is_import")[1]["process_id"])


def test_script_ends_if_its_trainer_requires_a_restart(create_deployment, start_site, tmp_path):
    deployment = create_deployment(max_versions=2)
    process = start_site(deployment, "script", faults={1: "restart"})
    deployment.start_training()

    assert process.wait(120) == 1
    assert "RestartRequiredError: a failed call changed the optimizer" in take_log(deployment)
    assert_version(deployment, 2, SITES_WITHOUT_D)
    start_site(deployment, "script")
    deployment.wait_for_connected_sites(4)
    deployment.change_settings(max_versions=3)
    assert_version(deployment, 3, ALL_SITES)
    last_call = list_events(tmp_path)[-1]
    assert (last_call["call_count"], last_call["previous_call_failed"]) == (1, True)


def test_operator_restores_an_earlier_generation(create_deployment, start_site, tmp_path):
    deployment = create_deployment(max_versions=4)
    path = deployment.get_site_directory(SITE_D).path
    assert "has saved no state" in run_command("site", "state", "list", path).stdout
    start_site(deployment)
    deployment.start_training()
    assert_version(deployment, 4, ALL_SITES)

    rows = read_json_output("site", "state", "list", path)
    assert [(row["generation"], row["base_version"]) for row in rows] == [
        *[(1, 1), (2, 2), (3, 3)],
        (None, None),
    ]
    assert "stop it first" in read_error_output("site", "state", "restore", path, 2)
    deployment.stop_sites(SITE_D)
    assert "one of [0, 1, 2, 3]" in read_error_output("site", "state", "restore", path, 9)
    (path / "data/generations/1/secagg-state.bin").write_bytes(b"damaged")
    assert "corrupt" in run_command("site", "state", "list", path).stdout.splitlines()[1]
    assert "checksum is wrong" in read_error_output("site", "state", "restore", path, 1)
    assert "is generation 4" in run_command("site", "state", "restore", path, 2).stdout

    deployment.wait_for_connected_sites(3)
    start_site(deployment)
    deployment.wait_for_connected_sites(4)
    deployment.change_settings(max_versions=5)
    assert_version(deployment, 5, ALL_SITES)
    assert list_events(tmp_path)[-1]["call_count"] == 2


def test_site_as_init_process_reaps_orphans_and_stops_on_sigterm(create_deployment):
    prefix = require_namespace("--pid", "--fork", "--kill-child", "--mount-proc")
    deployment = create_deployment(max_versions=4, round_seconds=3600)
    path = deployment.get_site_directory(SITE_D).path
    command = [*prefix, *COMMAND, "site", "run", path, f"--trainer={MODULE}:crash_in_turn"]
    launcher = deployment.start_site_command(SITE_D, command)
    deployment.start_training()
    assert_version(deployment, 4, ALL_SITES)
    [init_process] = psutil.Process(launcher.pid).children()

    wait_until(lambda: len(init_process.children()) == 1, "the orphaned workers are reaped")
    assert init_process.children()[0].status() != psutil.STATUS_ZOMBIE
    init_process.terminate()
    assert launcher.wait(60) == 128 + signal.SIGTERM
    take_log(deployment)


def test_check_needs_no_writable_directory_but_the_sites_own(create_deployment):
    prefix = require_namespace("--mount", "--propagation=private")
    path = create_deployment().get_site_directory(SITE_D).path
    script = """set -e
        mount --bind "$0" "$0"
        for item in /tmp /var/tmp "$PWD"; do mount --rbind "$item" "$item"; done
        for item in /tmp /var/tmp "$PWD"; do mount -o remount,bind,ro "$item"; done
        cd "$PWD"; unset TMPDIR TEMP TMP; test ! -w /tmp; test ! -w .; exec "$@"
    """
    command = [*COMMAND, "site", "check", path, "--trainer=tests.integration.base_case:train"]
    names = set(path.rglob("*"))

    result = subprocess.run(
        [*prefix, "sh", "-c", script, path, *command],
        cwd=REPOSITORY_PATH,
        capture_output=True,
        text=True,
        timeout=120,
    )

    assert "will make the deadline" in result.stdout, result.stdout + result.stderr
    assert set(path.rglob("*")) == names
