"""Forms of an option that one command accepts, and that users therefore give to its neighbors."""

from tests.cli.steps import INIT, wait_for_status
from tests.support.commands import read_error_output, read_json_output, run_command


def test_tag_stands_for_a_version_and_a_job_names_its_trainer(start_command):
    run_command(*INIT, "--sites", 3, "--replicas", 1)
    start_command("coordinator", "run", "federation/coordinators/replica-1")
    wait_for_status(lambda report: True)
    run_command("model", "tag", "federation", "production", 0)
    download = ("model", "get", "federation", "--output", "output.safetensors", "--version")
    check = ("site", "check", "federation/sites/site-1", "--job", "default=trainer:train")

    run_command("model", "tag", "federation", "staging", "production")

    assert read_json_output("model", "tags", "federation") == {"production": 0, "staging": 0}
    assert "Wrote version 0" in run_command(*download, "staging").stdout
    run_command(*download, "-1", expected_exit_code=2)
    assert "the deadline" in run_command(*check).stdout
    assert "two trainers" in read_error_output(*check, "--trainer", "trainer:train")
