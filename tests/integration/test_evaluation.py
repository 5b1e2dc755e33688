"""Sums and evaluations as their users run them: real sites, functions and commands."""

import contextlib
import subprocess
import sys

import numpy as np
import pytest

from secagg import Client, save_model
from secagg.administration.roster import RosterRow
from secagg.errors import ConfigurationError, SecaggError
from secagg.simulation.nodes.local_cluster import LocalCluster
from tests.support.commands import COMMAND, read_error_output, read_json_output, run_command
from tests.support.federations import create_small_federation
from tests.support.replica_group import wait_until

BASE = np.arange(700_000, dtype=np.float32) % 7
"""The frozen part takes several ranges."""
MODEL = {"weight": np.zeros(2), "base": BASE}
SITE_SOURCE = """
import pathlib, sys, time
import numpy as np
import secagg

def get_number(context):
    return int(context.site_id[-1])

def train(model, context):
    model["weight"] += 1
    return secagg.TrainResult(model, 1)

def describe(context):
    number = get_number(context)
    assert context.data_directory.is_dir()
    if context.config.get("overflow") == number:
        return {"count": 0, "sales": 7.31e60}
    if context.config.get("hang"):
        pathlib.Path(f"hung-{number}").touch()
        time.sleep(1000)
    values = {"count": 2**63 + number, "sales": number / 4 if number > 1 else 0}
    return dict(sorted(values.items(), reverse=number == 2))

def evaluate(model, context):
    number = get_number(context)
    error = number * (model["weight"][0] + model["base"].sum(dtype=float))
    ratios = {"error": secagg.Ratio(error, 2 * number), "none": secagg.Ratio(1, 0)}
    return ratios | {"seen": context.version}

if __name__ == "__main__":
    trainer = train if sys.argv[2] == "train" else None
    functions = {"tasks": {"describe": describe}, "evaluator": evaluate}
    secagg.Site(sys.argv[1]).run(trainer, job=sys.argv[3], **functions)
"""


@pytest.fixture(scope="module", params=["default", "demand"])
def job(request):
    return request.param


@pytest.fixture(scope="module")
def federation(tmp_path_factory, job):
    """Three of five sites train. Two sites use the Python API, one of them without a trainer.

    Beside another job, `default` is paused and has a model of another layout.
    """
    path = tmp_path_factory.mktemp("evaluation")
    (path / "store.py").write_text(SITE_SOURCE)
    settings = {"round_seconds": 120, "back_to_back": "true", "max_versions": 14, "sample_size": 3}
    options = {"model": MODEL, "settings": settings, "frozen_patterns": ["base"]}
    if job != "default":
        options = {"model": {"other": np.zeros(3)}, "settings": {"paused": True}}
    federation = create_small_federation(path / "federation", 5, **options)
    sites = [federation.get_site_directory(site_id).path for site_id in federation.site_ids]
    functions = ["--task", "describe=store:describe", "--evaluator", f"{job}=store:evaluate"]
    trainer = "--trainer=store:train" if job == "default" else f"--job={job}=store:train"
    commands = [
        [sys.executable, "store.py", sites[0], "train", job],
        [*COMMAND, "site", "run", sites[1], trainer, *functions],
        [*COMMAND, "site", "run", sites[2], trainer, *functions],
        [sys.executable, "store.py", sites[3], "evaluate", job],
        [*COMMAND, "site", "run", sites[4], *functions],
    ]
    with LocalCluster(federation.path) as cluster, contextlib.ExitStack() as stack:
        cluster.start_all_nodes()
        if job != "default":
            save_model(MODEL, model_path := path / "model.safetensors")
            run_command(
                *("job", "create", federation.path, job, "--model", model_path, "--frozen=base"),
                *(
                    "--accept-disclosure",
                    *(f"--set={name}={item}" for name, item in settings.items()),
                ),
            )
        for site, command in zip(sites, commands, strict=True):
            log = stack.enter_context((site / "site.log").open("w"))
            process = stack.enter_context(subprocess.Popen(command, cwd=path, stderr=log))
            stack.callback(process.kill)
        client = Client(federation.path, job=job, timeout_seconds=120)
        wait_until(lambda: client.get_version().version == 14, "version 14 exists")
        command = ("sum", federation.path, "--task", "describe")
        wait_until(
            lambda: run_command(*command, expected_exit_code=None).stdout, "all sites answer"
        )
        yield federation


def get_error(weight, base=BASE):
    return (weight + base.sum(dtype=float)) / 2


def test_sum_is_exact_whatever_the_sites_types_and_key_order(federation, job):
    result = Client(federation.path, job=job).sum("describe")

    assert {name: array.item() for name, array in result.sums.items()} == {
        "count": 5 * 2**63 + 15,
        "sales": 3.5,
    }
    assert result.site_ids == list(federation.site_ids)


def test_site_with_a_value_out_of_range_withdraws(federation, job):
    client = Client(federation.path, job=job)

    result = client.sum("describe", config={"overflow": np.int64(5)}, accepts_disclosure=True)
    with pytest.raises(SecaggError, match="invalid value: site-5"):
        client.sum("describe", config={"overflow": 5})

    assert (result.sums["sales"], len(result.site_ids)) == (2.25, 4)
    log = (federation.get_site_directory("site-5").path / "site.log").read_text()
    assert "'sales' holds a value that is out of range" in log
    assert "7.31" not in log


def test_versions_tags_and_files_are_compared_in_one_sum(federation, job, tmp_path):
    save_model(MODEL | {"weight": np.full(2, 0.5)}, same_base := tmp_path / "same.safetensors")
    save_model(MODEL | {"base": 2 * BASE}, other_base := tmp_path / "other.safetensors")
    run_command("model", "tag", federation.path, "--job", job, "production", 2)
    cache_path = federation.get_site_directory("site-2").get_job_directory(job) / "model"
    cached_files = sorted(cache_path.iterdir())

    evaluation = read_json_output(
        *("evaluate", federation.path, "--job", job, "--version", 0, "--version", "production"),
        *("--file", same_base, "--file", other_base),
    )

    assert evaluation["site_ids"] == list(federation.site_ids)
    assert [(item["version"], item["metrics"]) for item in evaluation["models"]] == [
        (0, {"error": get_error(0), "none": None, "seen": 0}),
        (2, {"error": pytest.approx(get_error(2), abs=1e-4), "none": None, "seen": 10}),
        (None, {"error": get_error(0.5), "none": None, "seen": 0}),
        (None, {"error": get_error(0, 2 * BASE), "none": None, "seen": 0}),
    ]
    assert evaluation in read_json_output(
        "evaluations", federation.path / "sites/site-4", "--job", job
    )
    assert "undefined" in run_command("evaluations", federation.path, "--job", job).stdout
    assert sorted(cache_path.iterdir()) == cached_files


def test_corrupt_files_of_a_site_are_not_evaluated(federation, job):
    client = Client(federation.path, job=job)
    client.evaluate(0)
    [frozen_path] = (
        federation.get_site_directory("site-5").get_job_directory(job).glob("evaluation/*")
    )
    [model_path] = (
        federation.get_site_directory("site-2").get_job_directory(job).glob("model/*.safetensors")
    )
    for path in (frozen_path, model_path):
        path.write_bytes(path.read_bytes()[:-1] + b"\x42")
    version = int(model_path.name.partition("-")[0])

    evaluation = client.evaluate(version)

    assert len(evaluation.site_ids) == 5
    assert evaluation.models[0].metrics["error"] == pytest.approx(get_error(version), abs=1e-3)


@pytest.mark.parametrize(
    ("arrays", "expected_message"),
    [
        (MODEL | {"weight": np.zeros(3)}, r"weight changes from float64 \[2\] to float64 \[3\]"),
        (MODEL | {"base": BASE[:5]}, "base changes from"),
        (MODEL | {"bias": np.zeros(1)}, "bias is added"),
        ({"weight": np.zeros(2)}, "base is removed"),
    ],
)
def test_candidate_with_another_layout_is_refused(
    federation, job, tmp_path, arrays, expected_message
):
    save_model(arrays, path := tmp_path / "candidate.safetensors")

    with pytest.raises(ConfigurationError, match=expected_message):
        Client(federation.path, job=job).evaluate(files=path)


@pytest.mark.parametrize(
    ("selection", "expected_message"),
    [("99", "99"), ("-1", "-1"), ("staging", "'staging' does not exist"), ("other=1", "no job")],
)
def test_unknown_version_is_refused(federation, job, selection, expected_message):
    assert expected_message in read_error_output(
        "evaluate", federation.path, "--job", job, "--version", selection
    )


def test_training_and_scheduled_evaluations_continue_beside_a_hung_task(federation, job):
    client = Client(federation.path, job=job)
    command = [*COMMAND, "sum", federation.path, "--task", "describe", "--config", "hang=true"]
    with subprocess.Popen([*command, "--task-timeout", "600"]) as process:
        try:
            wait_until(
                lambda: len(list(federation.path.parent.glob("hung-*"))) == 5, "every task hangs"
            )
            run_command(
                "settings",
                "set",
                federation.path,
                "--job",
                job,
                "evaluate_every=2",
                "max_versions=18",
            )
            wait_until(lambda: 18 in list_scheduled_errors(client), "version 18 is evaluated")
            assert process.poll() is None
        finally:
            process.kill()

    errors = list_scheduled_errors(client)
    assert {18} <= errors.keys() <= {14, 16, 18}
    assert errors == {version: pytest.approx(get_error(version), abs=1e-3) for version in errors}


def list_scheduled_errors(client):
    models = [item.models[0] for item in client.list_evaluations() if item.is_scheduled]
    return {item.version: item.metrics["error"] for item in models}


def test_scheduled_evaluations_need_groups_or_the_authoritys_acceptance(tmp_path):
    rows = [RosterRow(f"store-{index}", f"chain-{index % 2}") for index in range(4)]
    settings = {"min_organizations": 2, "evaluate_every": 5}

    with pytest.raises(ConfigurationError, match="set evaluation_accepts_disclosure=true"):
        create_small_federation(tmp_path / "refused", rows=rows, settings=settings)
    settings["evaluation_accepts_disclosure"] = "true"
    federation = create_small_federation(tmp_path / "accepted", rows=rows, settings=settings)

    assert any("can give its values" in note for note in federation.notes)
    assert "complete fixed groups" in read_error_output(
        "settings", "set", federation.path, "evaluation_accepts_disclosure=false"
    )
