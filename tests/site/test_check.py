import asyncio
import dataclasses
import os
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from secagg import TrainResult
from secagg.administration.authority.record import Authority
from secagg.configuration import ClientDirectory
from secagg.errors import UnavailableError
from secagg.identity.certificates import encode_certificate, load_identity_key
from secagg.identity.issuance import decode_request, encode_request
from secagg.protocol.settings import Settings
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.site.checks.check import SiteCheck, evaluate_deadline
from secagg.site.checks.deadline_estimate import DeadlineEstimate
from secagg.site.processes.trainer_options import TrainerCommand
from secagg.site.rounds.guard import open_guard
from tests.protocol.test_pacing import PACING
from tests.support.commands import COMMAND, read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until
from tests.support.site_runs import list_site_paths, run_sites, run_small_cluster

MODEL = {"weight": np.zeros(100_000, np.float32)}
TRAINERS = """
import time
from secagg import TrainResult

def train(model, context):
    print("this line must not corrupt the JSON")
    return TrainResult({"weight": model["weight"] + 1}, 5, {"loss": 1})

def return_nan(model, context):
    return TrainResult({"weight": model["weight"] + float("nan")}, 5)

def return_base(model, context):
    return TrainResult(model, 5)

def raise_error(model, context):
    return model["bias"]

def block_forever(model, context):
    time.sleep(3600)

def return_other_metric(model, context):
    return TrainResult({"weight": model["weight"] + 1}, 5, {"train_loss": 1})
"""


@pytest.fixture(autouse=True)
def write_trainers(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "trainers.py").write_text(TRAINERS)


def run_check(path, function_name="train", expected_exit_code=0, timeout_seconds=60):
    options = ("--trainer", f"trainers:{function_name}", "--timeout", timeout_seconds)
    findings = read_json_output(
        "site", "check", path, *options, expected_exit_code=expected_exit_code
    )
    assert all(bool(item["remedy"]) == (item["outcome"] != "ok") for item in findings)
    return {item["check"]: item for item in findings}


def read_files(path):
    return {item: item.read_bytes() for item in path.rglob("*") if item.is_file()}


def test_check_beside_running_site_changes_nothing(tmp_path):
    is_training, may_return = threading.Event(), threading.Event()

    def train_slowly(model, context):
        is_training.set()
        may_return.wait(200)
        return TrainResult(model, 1)

    with (
        run_small_cluster(tmp_path / "federation", MODEL, round_seconds=600) as federation,
        ThreadPoolExecutor() as executor,
    ):
        path = list_site_paths(federation)[0]
        files = read_files(path)
        findings = run_check(path)
        assert list(findings) == ["credentials", "node", "cluster", "link", "training", "deadline"]
        assert {item["outcome"] for item in findings.values()} == {"ok"}
        assert "sample_count=5; 1 of 1 tensors changed" in findings["training"]["detail"]
        assert read_files(path) == files

        trainers = [train_slowly, *[lambda model, context: TrainResult(model, 1)] * 2]
        future = executor.submit(run_sites, federation, trainers)
        try:
            assert is_training.wait(120)
            assert "is open" in run_check(path)["cluster"]["detail"]
        finally:
            may_return.set()
        future.result()
        assert len(read_json_output("model", "list", path)[1]["survivors"]) == 3


def test_check_reports_trainer_faults_and_revocation(tmp_path):
    settings = {"sample_size": 3, "round_seconds": 30}
    with run_small_cluster(tmp_path / "federation", MODEL, site_count=4, **settings) as federation:
        path = list_site_paths(federation)[0]
        assert "'weight' holds NaN" in run_check(path, "return_nan", 1)["training"]["detail"]
        detail = run_check(path, "raise_error", 1)["training"]["detail"]
        assert detail.startswith("KeyError at ") and "trainers.py:16" in detail
        findings = run_check(path, "return_base")
        assert "update is zero" in findings["training"]["remedy"]
        assert "['loss']" in findings["metrics"]["detail"]
        run_command("settings", "set", federation.path, "round_seconds=8")
        assert "did not return" in run_check(path, "block_forever", 1)["training"]["detail"]
        run_command("authority", "revoke", federation.path, path.name)
        assert "revoked" in run_check(path, expected_exit_code=1)["node"]["remedy"]


@pytest.mark.parametrize(("lifetime", "expected_outcome"), [(-1, "failed"), (86_400, "warning")])
def test_check_reports_expiry_and_stopped_nodes(lifetime, expected_outcome, tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    site = federation.get_site_directory("site-1")
    request = decode_request(encode_request("site", "site-1", load_identity_key(site)))
    certificate = Authority.load(federation.authority_path).client_ca.issue_certificate(
        request, lifetime=timedelta(seconds=lifetime)
    )
    site.certificate_path.write_bytes(encode_certificate(certificate))
    findings = run_check(site.path, expected_exit_code=1, timeout_seconds=1)
    assert findings["credentials"]["outcome"] == expected_outcome
    assert "authority renew --all" in findings["credentials"]["remedy"]
    assert ("by hand" in findings["credentials"]["remedy"]) == (expected_outcome == "failed")
    if expected_outcome == "warning":
        assert "allow outbound TCP" in findings["node"]["remedy"]
    report = read_json_output("status", site.path, "--timeout", 0.1, expected_exit_code=1)
    assert (report["verdict"], report["problems"][0]["code"]) == (
        "stalled",
        "certificate_expiring" if expected_outcome == "failed" else "no_leader",
    )


def test_check_waits_for_a_cluster_that_is_starting(tmp_path):
    federation = create_small_federation(tmp_path / "federation", model=MODEL)
    path = list_site_paths(federation)[0]
    command = [*COMMAND, "site", "check", path, "--trainer", "trainers:return_other_metric"]
    with (
        LocalCluster(federation.path) as cluster,
        subprocess.Popen(
            [*command, "--timeout", "120"], stdout=subprocess.PIPE, text=True
        ) as check,
    ):
        assert "credentials" in check.stdout.readline()
        cluster.start_all_nodes()
        output = check.stdout.read()

    assert "will make the deadline" in output
    assert "`secagg settings set metrics=train_loss`" in output


def test_check_rejects_foreign_credentials(tmp_path):
    federation = create_small_federation(tmp_path / "federation")
    first, second, *_ = list_site_paths(federation)
    shutil.copy(second / "certificate.pem", first)
    for path, expected in (
        (first, "cannot load"),
        (federation.path / "operator", "names operator"),
    ):
        assert expected in run_check(path, expected_exit_code=1)["credentials"]["detail"]


ALLIANCE = DeadlineEstimate(
    settings=Settings(),
    pacing=dataclasses.replace(PACING, delta_size=20_000_000, narrow_upload_size=65_000_000),
    download_rate=0,
    upload_rate=0,
)


@pytest.mark.parametrize(
    ("download_mbps", "upload_mbps", "training_seconds", "outcome", "expected_text"),
    [
        (100, 20, 60, "ok", "download 6.4 s, training 60.0 s, upload 32.0 s at full width"),
        (1, 10, 60, "ok", "200.0 s after prefetch"),
        (1, 10, 60, "ok", "misses any round that starts before it holds a model"),
        (100, 1.2, 60, "warning", "upload 433.3 s at narrow width"),
        (100, 20, 500, "warning", "train for at most 474 s"),
        (100, 20, 300, "ok", "needs 338 s of 570 s"),
        (100, 20, 520, "warning", "needs 558 s of 570 s"),
        (100, 20, 560, "failed", "raise round_seconds=600"),
        (100, 0.5, 60, "failed", "use a link that is 2.83 times as fast"),
        (0.5, 20, 60, "failed", "download 1000.0 s"),
    ],
)
def test_evaluate_deadline(download_mbps, upload_mbps, training_seconds, outcome, expected_text):
    estimate = dataclasses.replace(
        ALLIANCE, download_rate=int(download_mbps * 125e3), upload_rate=int(upload_mbps * 125e3)
    )
    finding = evaluate_deadline(estimate, training_seconds)
    assert finding.outcome == outcome
    assert expected_text in f"{finding.detail} {finding.remedy}"


def test_check_fails_if_cluster_lacks_seen_version(tmp_path):
    with run_small_cluster(tmp_path / "federation", MODEL) as federation:
        path = list_site_paths(federation)[0]
        with open_guard(path / "data") as guard:
            asyncio.run(guard.store_version(2, bytes(32)))
        assert "accept-loss" in run_check(path, expected_exit_code=1)["cluster"]["remedy"]


def test_check_fails_for_a_site_that_cannot_take_part(tmp_path, monkeypatch):
    def get_last_finding(path):
        findings, command = [], TrainerCommand("trainers:train")
        check = SiteCheck(ClientDirectory(path), command, findings.append, Mock(), None, 60)
        asyncio.run(check.run())
        return findings[-1]

    with run_small_cluster(tmp_path / "federation", MODEL) as federation:
        path = list_site_paths(federation)[0]
        with monkeypatch.context() as patch:
            patch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
            assert "0 free bytes" in get_last_finding(path).detail
            patch.setattr(os, "access", lambda *_: False)
            assert "not writable" in get_last_finding(path).detail
        (trainer_path := path / "data" / "trainer").mkdir(parents=True)
        with monkeypatch.context() as patch:
            patch.setattr(os, "access", lambda item, *_: item != trainer_path)
            assert "trainer is not writable" in get_last_finding(path).detail
        with open_guard(path / "data") as guard:
            asyncio.run(guard.reset_version(0, bytes(32)))
        assert "is forked" in run_check(path, expected_exit_code=1)["cluster"]["detail"]


def test_check_skips_files_that_vanish_or_are_not_regular(tmp_path):
    with run_small_cluster(tmp_path / "federation", MODEL, round_seconds=600) as federation:
        path = list_site_paths(federation)[0]
        (directory := path / "data/trainer").mkdir(parents=True)
        (directory / "latest").symlink_to("deleted")
        os.mkfifo(directory / "pipe")
        assert run_check(path)["training"]["outcome"] == "ok"


@pytest.mark.parametrize(("status", "expected_request_count"), [(503, 2), (502, 2), (407, 1)])
def test_check_waits_while_a_proxy_cannot_reach_the_node(status, expected_request_count):
    error = UnavailableError(f"cannot reach replica-1: HTTP status {status}")
    client = SimpleNamespace(request=AsyncMock(side_effect=[error, b""]))
    directory = SimpleNamespace(config=SimpleNamespace(endpoints=[None]))
    asyncio.run(SiteCheck(directory, *[None] * 3, timeout_seconds=120)._wait_for_leader(client))
    assert client.request.call_count == expected_request_count


@pytest.mark.parametrize("limit", [{"max_sample_count": 4}, {"max_update_norm": 0.5}])
def test_check_applies_the_signed_limits(limit, tmp_path):
    with run_small_cluster(tmp_path / "federation", MODEL, **limit) as federation:
        findings = run_check(list_site_paths(federation)[0], expected_exit_code=1)
    assert f"signed limit {next(iter(limit))}" in findings["training"]["detail"]


def test_terminated_check_deletes_its_copy_of_the_private_state(tmp_path):
    with run_small_cluster(tmp_path / "federation", MODEL, round_seconds=600) as federation:
        path = list_site_paths(federation)[0]
        command = [
            *COMMAND,
            "site",
            "check",
            path,
            "--trainer=trainers:block_forever",
            "--timeout=60",
        ]
        process = subprocess.Popen(command, env=os.environ | {"TMPDIR": str(tmp_path)})
        try:
            wait_until(lambda: list(tmp_path.glob("secagg-check-*")), "the copy exists")
        finally:
            process.terminate()
        assert process.wait(60) == -signal.SIGTERM
    assert not list(tmp_path.glob("secagg-check-*"))
