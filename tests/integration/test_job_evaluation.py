"""Evaluations and sums at sites that run two jobs, each with its own state and configuration."""

import contextlib
import subprocess

import numpy as np
import pytest

from secagg import Client, TrainContext, save_model, save_state
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until

SITE_SOURCE = """
import pathlib, time
import secagg

def train(model, context):
    secagg.save_state(context, b"%d" % (context.config["head"] + 1000 * context.version))
    if context.version:
        pathlib.Path(f"saved-{context.site_id}").touch()
        time.sleep(1000)
    return secagg.TrainResult({"weight": model["weight"] + 1}, 1)

def describe(context):
    return {"state": int(secagg.load_state(context)), "version": context.version}

def evaluate(model, context, evaluator=1):
    values = {"evaluator": evaluator, "weight": round(model["weight"][0]), **context.config}
    values["state"] = int(secagg.load_state(context))
    return {name: secagg.Ratio(value, 1) for name, value in values.items()}

def evaluate_demand(model, context):
    return evaluate(model, context, 2)
"""
METRICS = {
    "default": {"evaluator": 1, "weight": 1, "head": 3, "state": 3},
    "demand": {"evaluator": 2, "weight": 51, "head": 7, "state": 7},
}


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    """Each job has version 1. No site runs the job `idle`."""
    directory = tmp_path_factory.mktemp("jobs")
    (directory / "store.py").write_text(SITE_SOURCE)
    settings = {"round_seconds": 600, "back_to_back": "true", "max_versions": 1, "paused": "true"}
    federation = create_small_federation(directory / "federation", 3, settings=settings)
    save_model({"weight": np.full(2, 50.0)}, model_path := directory / "demand.safetensors")
    with LocalCluster(path := federation.path) as cluster, contextlib.ExitStack() as stack:
        cluster.start_all_nodes()
        options = [f"--set={name}={value}" for name, value in settings.items()]
        for job in ("demand", "idle"):
            run_command(
                "job", "create", path, job, "--model", model_path, "--accept-disclosure", *options
            )
        for site_id in federation.site_ids:
            command = [*COMMAND, "site", "run", federation.get_site_directory(site_id).path]
            command += ["--job=demand=store:train", "--job=default=store:train"]
            command += ["--evaluator=store:evaluate", "--evaluator=demand=store:evaluate_demand"]
            process = subprocess.Popen([*command, "--task=describe=store:describe"], cwd=directory)
            stack.callback(stack.enter_context(process).kill)
        for job, metrics in METRICS.items():
            run_command("config", "set", path, "--job", job, f"head={metrics['head']}")
            run_command("resume", path, "--job", job)
        clients = [Client(path, job=job, timeout_seconds=120) for job in METRICS]
        wait_until(lambda: all(item.get_version().version for item in clients), "both are trained")
        yield path


def evaluate_models(path, *options):
    models = read_json_output("evaluate", path, *options)["models"]
    return [(item["job"], item["metrics"]) for item in models]


@pytest.mark.parametrize(
    ("options", "expected_jobs"),
    [
        ("--version=demand=1", ["demand"]),
        ("--version=default=1 --version=demand=1", ["default", "demand"]),
        ("--version=demand=1 --version=1", ["demand", "default"]),
        ("--version=default=1 --version=1 --job=demand", ["default", "demand"]),
        ("--version=demand=1 --job=idle", ["demand"]),
    ],
)
def test_each_model_has_its_own_jobs_evaluator_state_and_config(path, options, expected_jobs):
    assert evaluate_models(path, *options.split()) == [(job, METRICS[job]) for job in expected_jobs]


def test_config_option_overrides_that_of_every_job(path):
    selections = ["--version=1", "--version=demand=0", "--version=demand=1"]

    models = evaluate_models(path, *selections, "--config=horizon=4")

    assert [(item["head"], item["horizon"]) for _, item in models] == [(3, 4), (7, 4), (7, 4)]


def test_file_is_of_the_only_job_that_the_versions_name(path):
    options = [f"--file={path.parent / 'demand.safetensors'}", "--version=demand=1"]

    assert evaluate_models(path, *options)[1] == ("demand", METRICS["demand"] | {"weight": 50})
    assert "pass --job" in read_error_output("evaluate", path, *options, "--version=default=1")


def test_job_without_an_evaluator_is_not_scored_by_another(path):
    error = read_error_output("evaluate", path, "--version=1", "--version=idle=0")

    assert "--evaluator idle=" in error


@pytest.mark.parametrize("job", METRICS)
def test_list_names_the_job_of_every_other_jobs_model(path, job):
    task_id = Client(path).evaluate([1, "demand=1"]).task_id

    [listed] = [
        item for item in Client(path, job=job).list_evaluations() if item.task_id == task_id
    ]

    first_label = "1" if job == "default" else "default=1"
    assert [model.label for model in listed.models] == [first_label, "demand=1"]


@pytest.mark.parametrize("job", METRICS)
def test_sum_has_the_state_and_the_newest_version_of_its_job(path, job):
    sums = Client(path, job=job).sum("describe").sums

    assert sums == {"state": 3 * METRICS[job]["state"], "version": 3}


def test_state_of_a_running_call_is_not_visible(path):
    run_command("settings", "set", path, "--job=demand", "max_versions=2")
    wait_until(lambda: len(list(path.parent.glob("saved-*"))) == 3, "every call has saved")

    assert evaluate_models(path, "--job=demand") == [("demand", METRICS["demand"])]
    assert Client(path, job="demand").sum("describe").sums["state"] == 21


def test_sum_that_names_the_default_job_reads_no_other_jobs_state(tmp_path):
    source = "import secagg\ndef read(context): return {'state': int(secagg.load_state(context))}\n"
    (tmp_path / "store.py").write_text(SITE_SOURCE + source)
    federation = create_small_federation(tmp_path / "federation", 3, settings={"paused": "true"})
    with LocalCluster(path := federation.path) as cluster, contextlib.ExitStack() as stack:
        cluster.start_all_nodes()
        save_model({"weight": np.zeros(2)}, model_path := tmp_path / "demand.safetensors")
        options = ["--model", model_path, "--accept-disclosure", "--set=paused=true"]
        run_command("job", "create", path, "demand", *options)
        for site in map(federation.get_site_directory, federation.site_ids):
            for job, state in (("default", b"1"), ("demand", b"1000")):
                (directory := site.get_job_directory(job) / "trainer").mkdir(parents=True)
                save_state(TrainContext("", 0, 0.0, directory), state)
            command = [*COMMAND, "site", "run", site.path, "--job=demand=store:train"]
            process = subprocess.Popen([*command, "--task=read=store:read"], cwd=tmp_path)
            stack.callback(stack.enter_context(process).kill)
        wait_until(
            lambda: read_json_output("status", path, "--job=demand")["connected_site_count"] == 3,
            "all sites are connected",
        )

        assert Client(path, job="default").sum("read").sums == {"state": 3}
        assert read_json_output("sum", path, "--task=read", "--job=default")["sums"] == {"state": 3}
        assert Client(path).sum("read").sums == {"state": 3000}
