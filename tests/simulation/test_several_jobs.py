"""Scenarios with several jobs: their files, their draws, and runs on a real cluster."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from secagg.errors import ConfigurationError
from secagg.simulation import audit
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import CompareVersion
from secagg.simulation.records.checker import Limits, check_history
from secagg.simulation.records.history import History
from secagg.simulation.records.usage_report import UsageReporter
from secagg.simulation.runner import run_simulation
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import parse_scenario, read_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
MINIMAL = "versions = 1\nfederation = {sites = 10}\nmodel = {parameters = 100}\n"
FAULT = 'faults = [{{action = "kill", target = "leader", {}}}]'
LIMITS = Limits(replica_count=3, min_survivors=9, max_attempt_seconds=62, accuracy_floor=1e-4)


@pytest.fixture(scope="module")
def two_jobs(tmp_path_factory):
    """The output, the report and the history of one run."""
    directory = tmp_path_factory.mktemp("two-jobs")
    command = [sys.executable, "-m", "secagg", "simulate", SCENARIO_DIRECTORY / "two-jobs.toml"]
    options = ["--report", directory / "report.json", "--logs", directory]
    result = subprocess.run([*command, *options], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    event_types = {item.__name__: item for item in events.Event.__subclasses__()}
    history = History(
        msgspec.json.decode(line, type=event_types[json.loads(line)["type"]])
        for line in (directory / "history.jsonl").read_text().splitlines()
    )
    return result.stdout, json.loads((directory / "report.json").read_text()), history


def check_run(output, report, history):
    assert "version 3 of job demand: " in output
    assert "period 3: " in output
    assert [fault["index"] for fault in report["faults"]] == [0, 1]
    for job, sample_size in (("default", 20), ("demand", 16)):
        attempts = report["jobs"][job]["attempts"]
        assert [attempt["version"] for attempt in attempts] == [1, 2, 3]
        for attempt in attempts:
            assert (attempt["sampled_count"], attempt["cut_off_count"]) == (sample_size, 0)
            assert attempt["vanished_count"] >= 2
            assert attempt["max_relative_error"] <= 1e-5
    assert [period["sampled_count"] for period in report["periods"]] == [36, 36, 36]
    upload_bytes = sum(
        attempt["survivor_count"] * (attempt["narrow_upload_bytes"] or attempt["upload_bytes"])
        for job in report["jobs"].values()
        for attempt in job["attempts"]
    )
    assert sum(period["bytes_from_sites"] for period in report["periods"]) > 0.9 * upload_bytes
    _, demand = read_scenario(SCENARIO_DIRECTORY / "two-jobs.toml").list_job_scenarios()
    readers = {read.site for read in history.select_job("demand").list_events(events.VersionRead)}
    assert readers <= set(np.flatnonzero(Population(demand).is_subscriber))


def check_swapped_events(history):
    """Give each job the other's events of one type, as if the product had mixed them up."""
    other_job = {"default": "demand", "demand": "default"}
    for event_type, expected_violation in (
        (events.VersionRead, "P1: version 1 changed after it was published"),
        (events.ChainListed, "P1: version 1 changed after it was published"),
        (events.BlobsListed, "P1: version 1 was published when blob"),
        (events.UploadStarted, "P2: version 1 lists sites="),
    ):
        swapped = History(
            replace(event, job=other_job[event.job]) if isinstance(event, event_type) else event
            for event in history.events
        )
        for job in other_job:
            assert check_history(history.select_job(job), LIMITS) == []
            violations = check_history(swapped.select_job(job), LIMITS)
            assert any(item.startswith(expected_violation) for item in violations), violations


def test_two_jobs_publish_and_mixed_up_histories_fail(two_jobs):
    check_run(*two_jobs)
    check_swapped_events(two_jobs[2])


def test_version_with_another_jobs_updates_fails_only_its_job(monkeypatch):
    """Both models have one shape, and the oracle of `demand` expects the updates of `default`."""
    scenario = parse_scenario(
        "versions = 1\nfederation = {sites = 6, replicas = 1}\n"
        'model = {parameters = 1000, tensors = 1}\njobs = [{name = "demand"}]'
    )
    monkeypatch.setattr(audit, "CompareVersion", lambda _, *rest: CompareVersion(scenario, *rest))
    report = asyncio.run(run_simulation(scenario))

    assert (report["passed"], report["jobs"]["default"]["passed"]) == (False, True)
    assert report["violations"][0].startswith("job demand: P2: version 1 differs from the average")


def test_site_that_vanishes_in_one_job_leaves_the_other():
    """`demand` trains for longer, so its attempt draws no dropout before the site has left."""
    scenario = parse_scenario(
        "versions = 1\nfederation = {sites = 8, replicas = 1}\nmodel = {parameters = 1000}\n"
        'timing = {train_seconds = [1, 1]}\njobs = [{name = "demand", train_seconds = [4, 4]}]\n'
        'dropouts = [{phase = "after_upload", fraction = 0.125, mode = "close"}]'
    )
    history = History()
    report = asyncio.run(run_simulation(scenario, observe_event=history.append_event))

    assert report["violations"] == []
    first, second = history.list_events(events.SiteDropped)[:2]
    assert (first.job, second.job, second.site) == ("default", "demand", first.site)
    assert report["periods"][0]["cut_off_count"] == 0


def test_further_job_inherits_what_it_omits():
    default, inheriting, own = parse_scenario(
        "versions = 1\nfederation = {sites = 30, sample_size = 20, min_survivors = 15}\n"
        "model = {parameters = 100}\ntiming = {round_seconds = 60, train_seconds = [1, 2]}\n"
        'settings = {worker_count = 1}\n[[jobs]]\nname = "a"\n[[jobs]]\nname = "b"\n'
        "model = {parameters = 7}\ntrain_seconds = [3, 4]\nsettings = {sample_size = 9}\n"
    ).list_job_scenarios()

    assert inheriting.merge_settings() | {"worker_count": 1} == default.merge_settings()
    assert (inheriting.model, inheriting.timing.train_seconds) == (default.model, (1, 2))
    assert own.merge_settings() == {"back_to_back": True, "round_seconds": 60, "sample_size": 9}
    assert (own.model.parameters, own.timing.train_seconds) == (7, (3, 4))
    assert len({job.job_seed for job in (default, inheriting, own)}) == 3
    assert default.job_seed == default.seed


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('jobs = [{name = "default"}]', "repeat"),
        ('jobs = [{name = "a"}, {name = "a"}]', "repeat"),
        ('jobs = [{name = "A"}]', "jobs[0].name"),
        ('jobs = [{name = "a", site_fraction = 0.5}]', "expected at most subscribers=5"),
        ('jobs = [{name = "a", settings = {colour = 1}}]', "jobs[0]: "),
        ('jobs = [{name = "a", settings = {worker_count = 1}}]', "belongs to a node"),
        ('jobs = [{name = "a", train_seconds = [2, 1]}]', "jobs[0]: timing.train_seconds[0]"),
        ('selected_job = "a"', "selected_job"),
        (FAULT.format('attempt = 1, phase = "keys", job = "a"'), "faults[0].job='a'"),
        (FAULT.format('attempt = 1, phase = "peak"'), "expected at least 2"),
        ("settings = {server_momentum = 0.9}", "settings.server_momentum is not supported"),
        ('jobs = [{name = "a", settings = {server_learning_rate = 2}}]', "is not supported"),
    ],
)
def test_invalid_scenario_is_refused(text, expected_message):
    with pytest.raises(ConfigurationError) as error:
        parse_scenario(MINIMAL + text)

    assert expected_message in str(error.value)


def test_overlapping_samples_lose_about_the_stated_fraction():
    """Independent draws would remove 24% of each sample."""
    jobs = read_scenario(SCENARIO_DIRECTORY / "alliance-four-jobs.toml").list_job_scenarios()
    generator = np.random.default_rng(1)
    samples = [generator.choice(2400, 600, replace=False).tolist() for _ in jobs]
    dropped_sites = set()
    for job, sample in zip(jobs, samples, strict=True):
        dropped_sites.update(Population(job).draw_dropouts(1, sample))

    for sample in samples:
        assert 90 <= len(dropped_sites.intersection(sample)) <= 105


def test_peak_is_the_window_with_the_most_bytes():
    totals = np.cumsum([0, 1, 1, 5, 9, 9, 2, 1, 20, 20]).tolist()
    usage = UsageReporter(
        History(
            events.UsageSampled(0, 0, 0, 0, 0, 0, total, 0, time=float(second))
            for second, total in enumerate(totals)
        )
    )

    assert usage.measure_peak_rate("bytes_from_sites", 0, 6, window_seconds=2) == 9
    assert usage.measure_last_rate("bytes_from_sites", window_seconds=2) == 20
