"""Commands that need no running cluster."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation


@pytest.fixture(autouse=True)
def prepare_working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_file({"weight": np.zeros(2, np.float32)}, "model.safetensors")


INIT = ("init", "federation", "--replicas", 1, "--model", "model.safetensors")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (INIT, "exactly one of --sites N and --roster"),
        ((*INIT, "--sites", 4, "--set", "round_seconds=nan"), "round_seconds=nan is invalid"),
        ((*INIT, "--sites", 4, "--set", "paused"), "expected KEY=VALUE"),
        ((*INIT, "--roster", "missing.csv"), "cannot read roster missing.csv"),
        ((*INIT[:-1], sys.executable, "--sites", 4), "invalid safetensors file"),
        (("init", "model.safetensors/x", *INIT[2:], "--sites", 4), "Not a directory"),
        (("status", "[red]\x1b[2J"), "[red]\\x1b[2J does not exist"),
        (("cluster", "up", "."), "holds no node"),
        (("authority", "sync", "."), "needs the authority's keys"),
        (("settings", "set", ".", "worker_count=2"), "node.json"),
        (("--log-format", "xml", "status", "."), "expected one of ('text', 'json')"),
    ],
)
def test_error_names_its_cause(arguments, expected_message):
    assert expected_message in read_error_output(*arguments)
    assert os.listdir() == ["model.safetensors"]


def test_json_log_format_applies_to_errors():
    record = json.loads(read_error_output("--log-format", "json", "status", "missing"))
    assert record["level"] == "error" and "missing" in record["message"]


def test_organization_is_printed_verbatim(tmp_path):
    (tmp_path / "roster.csv").write_text("site_id;organization\na;[/bold] :smile:\nb;Café\nc;C\n")
    run_command(*INIT, "--roster", "roster.csv")
    environment = os.environ | {"PYTHONIOENCODING": "ascii"}
    output = run_command("authority", "list", "federation", env=environment).stdout
    assert "[/bold] :smile:" in output and "Caf\\xe9" in output


def test_status_without_cluster_reports_nodes_and_fails(tmp_path):
    create_small_federation(tmp_path / "federation")
    report = read_json_output("status", "federation", "--timeout", 0.1, expected_exit_code=1)
    assert report["leader"] is None and "secagg cluster up" in report["error"]
    assert report["error"].endswith("is unavailable: Connection refused")
    assert [(node["name"], node["state"]) for node in report["nodes"]] == [
        ("replica-1", "unreachable")
    ]


@pytest.mark.parametrize(
    ("source", "reference", "expected_message"),
    [
        ("", "trainer.py", "expected MODULE:FUNCTION"),
        ("", "missing:train", "No module named 'missing'"),
        ("train = 1", "trainer:train", "has no function 'train'"),
        ("\n1 / 0", "trainer:train", "trainer.py:2: ZeroDivisionError"),
    ],
)
def test_unusable_trainer_is_reported(tmp_path, source, reference, expected_message):
    site = create_small_federation(tmp_path / "federation").get_site_directory("site-1")
    (tmp_path / "trainer.py").write_text(source)
    assert expected_message in read_error_output("site", "run", site.path, "--trainer", reference)


def test_certificate_of_another_site_is_not_installed(tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    first, second = map(federation.get_site_directory, federation.site_ids[:2])
    expected = first.certificate_path.read_bytes()
    assert "is not for" in read_error_output("site", "install", first.path, second.certificate_path)
    assert first.certificate_path.read_bytes() == expected


@pytest.mark.parametrize(
    ("command", "expected_message"),
    [
        ("site run federation --trainer a:b", "is a federation directory; pass a site"),
        ("site run federation/operator --trainer a:b", "OU=operator, expected site"),
        ("site check federation/coordinators/replica-1 --trainer a:b", "is a node directory"),
        ("coordinator run federation/sites/site-1", "is a site or operator directory; pass a node"),
        ("coordinator request federation/authority", "has neither client.json nor node.json"),
        (
            "site request federation/sites/site-1 --invitation federation/invitation.json "
            "--site-id site-2",
            "was created for site_id='site-1'",
        ),
    ],
)
def test_wrong_directory_is_described(tmp_path, command, expected_message):
    create_small_federation(tmp_path / "federation")
    assert expected_message in read_error_output(*command.split())


def test_node_without_certificate_names_the_enrollment_commands():
    run_command(*INIT, "--sites", 3, "--enroll")
    assert "secagg coordinator request" in read_error_output("cluster", "up", "federation")


def test_help_imports_no_heavy_package():
    code = "import sys, secagg.cli.main; print({'numpy', 'aiohttp'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"
