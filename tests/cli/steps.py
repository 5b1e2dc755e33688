"""Steps of the tests that start nodes and sites through the command line."""

from tests.support.commands import read_json_output, run_command
from tests.support.replica_group import wait_until

INIT = ("init", "federation", "--model", "model.safetensors")
INIT += ("--set", "round_seconds=60", "--set", "back_to_back=true", "--set", "max_versions=1")


def start_sites(start_command, paths):
    return [start_command("site", "run", path, "--trainer", "trainer:train") for path in paths]


def wait_for_status(predicate):
    def read_matching_status():
        report = read_json_output("status", "federation", expected_exit_code=None)
        return report["leader"] and predicate(report) and report

    return wait_until(read_matching_status, "the status matches")


def wait_for_version(version):
    wait_for_status(lambda report: report["head_version"] == version)
    return read_json_output("model", "list", "federation")[version]


def publish_next_version(version):
    run_command("settings", "set", "federation", f"max_versions={version}")
    return wait_for_version(version)
