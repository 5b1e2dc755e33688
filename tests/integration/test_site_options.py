"""`--available`, `--max-mbps` and `--trainer-version`, on real nodes and site processes."""

import sys
import time

import numpy as np
from safetensors.numpy import save_file

from secagg.protocol.operations import Exclusion
from tests.integration.test_jobs import JOB, TRAINERS, create_job, get_status, wait_for_version
from tests.support.commands import read_error_output, read_json_output, run_command
from tests.support.monitoring import fetch_page
from tests.support.replica_group import wait_until


def format_window(start_minutes, end_minutes):
    """The arguments are relative to now."""
    times = (time.localtime(time.time() + 60 * item) for item in (start_minutes, end_minutes))
    return "\N{EN DASH}".join(time.strftime("%H:%M", item) for item in times)


def read_log(deployment, site_id):
    return (deployment.path / f"{site_id}.log").read_text()


def test_closed_sites_are_not_trained_and_are_no_failures(create_deployment):
    deployment = create_deployment(
        5, sample_size=5, min_survivors=3, round_seconds=600, max_versions=3
    )
    *open_ids, closing_id, closed_id = deployment.site_ids
    for site_id in open_ids[1:]:
        deployment.start_site_process(site_id, "--available", format_window(-60, 120))
    deployment.start_site_process(closing_id, "--available", format_window(-60, 8))
    deployment.start_site_process(closed_id, "--available", format_window(120, 180))
    wait_until(lambda: deployment.get_status().closed_site_count == 2, "two sites are closed")
    deployment.wait_for_connected_sites(4)
    deployment.change_settings(paused=False)

    reason = "2 of 4 connected sites are open for a whole round"
    wait_until(lambda: reason in deployment.get_status().waiting_reason, "the round waits")
    assert deployment.get_status().eligible_site_count == 2
    output = run_command("status", deployment.path, "--check").stdout
    assert f"Closed:  2 of them, by their own windows: {closing_id}, {closed_id}" in output

    deployment.start_site_process(open_ids[0])
    wait_for_version(deployment, "default", 3)
    records = deployment.list_attempts()
    expected = dict.fromkeys((closing_id, closed_id), Exclusion.CLOSED)
    assert [deployment.list_exclusions(record) for record in records] == [expected] * 3
    report = read_json_output("status", deployment.path, "--check")
    assert (report["excluded_sites"], report["excluded_now"], report["problems"]) == ([], [], [])
    metrics = fetch_page(deployment.cluster.nodes[report["leader"]], "/metrics")[1]
    assert "secagg_closed_sites 2.0" in metrics
    assert 'cut_offs_total{reason="closed"}' not in metrics
    for site_id in (closing_id, closed_id):
        log = read_log(deployment, site_id)
        assert "trained on" not in log and "WARNING" not in log and "ERROR" not in log
    assert not list((deployment.get_site_directory(closed_id).data_directory / "model").glob("*"))


def test_job_samples_only_the_sites_that_state_its_trainer_version(create_deployment):
    deployment = create_deployment(5, sample_size=5, min_survivors=3, max_versions=1)
    *matching_ids, old_id, silent_id = deployment.site_ids
    create_job(deployment)
    command = ("settings", "set", deployment.path, "--job", JOB)
    run_command(*command, "trainer_version=V1.10", "min_survivors=3")
    assert "V1.10" in run_command("settings", "show", deployment.path, "--job", JOB).stdout
    versions = dict.fromkeys(matching_ids, "V1.10") | {old_id: "V1.1"}
    for site_id in deployment.site_ids:
        stated = [f"--trainer-version={JOB}={versions[site_id]}"] if site_id in versions else []
        deployment.start_site_process(site_id, f"--job={JOB}={TRAINERS}:train", *stated)
    wait_until(lambda: get_status(deployment, JOB).connected_site_count == 5, "sites connect")
    deployment.start_training()
    run_command(*command, "paused=false")

    for job in ("default", JOB):
        wait_for_version(deployment, job, 1)
    assert deployment.get_status().last_attempt.survivor_count == 5
    assert deployment.list_exclusions(get_status(deployment, JOB).last_attempt) == dict.fromkeys(
        (old_id, silent_id), Exclusion.WRONG_TRAINER_VERSION
    )
    problems = read_json_output("status", deployment.path, "--job", JOB)["problems"]
    assert len(problems) == 1, problems
    [problem] = problems
    assert sorted(problem["site_ids"]) == [old_id, silent_id]
    assert "trainer_version='V1.10' (1 state 'V1.1', 1 state none)" in problem["cause"]
    node = deployment.cluster.nodes[deployment.get_status().leader]
    series = f'secagg_job_attempts_total{{job_name="{JOB}",outcome="published"}} 1.0'
    wait_until(lambda: series in fetch_page(node, "/metrics")[1], "the metrics count the job")
    assert 'secagg_attempts_total{outcome="published"} 1.0' in fetch_page(node, "/metrics")[1]

    path = deployment.get_site_directory(old_id).path
    check = ("site", "check", path, "--job", JOB, "--trainer", f"{TRAINERS}:train")
    assert "the trainer check failed" in read_error_output(*check, "--trainer-version", "V1.1")
    output = run_command(*check, "--trainer-version", "V1.10").stdout
    assert f"2 jobs at once need 0% of the link: {JOB} 0%, default 0%" in output

    run_command(*command, "trainer_version=V2", "max_versions=2")
    [problem] = get_status(deployment, JOB).problems
    assert (problem.severity, problem.site_count) == ("stalled", 5)


def test_check_warns_if_the_limited_link_cannot_carry_both_jobs(create_deployment):
    model = {"weight": np.zeros(150_000, np.float32)}
    deployment = create_deployment(model=model, round_seconds=16)
    save_file(model, path := deployment.path / "second.safetensors")
    options = ("--model", path, "--accept-disclosure", "--set=round_seconds=16")
    run_command("job", "create", deployment.path, JOB, *options)
    site_path = deployment.get_site_directory(deployment.site_ids[0]).path
    check = ("site", "check", site_path, "--trainer", f"{TRAINERS}:train", "--max-mbps", 1.6)

    findings = read_json_output(*check, "--with-job", JOB, "--available", "22-6")

    by_name = {item["check"]: item for item in findings}
    assert by_name["jobs"]["outcome"] == "warning"
    assert f"only 1 of default, {JOB} can sample this site at a time" in by_name["jobs"]["detail"]
    assert by_name["available"]["detail"].startswith("22:00-06:00; it is ")


def test_python_api_passes_its_options_to_the_agent(create_deployment):
    """The limit makes one link slow, and the leader then narrows that site's upload."""
    model = {"weight": np.zeros(2**17, np.float32)}
    deployment = create_deployment(
        model=model, round_seconds=40, max_versions=1, trainer_version="1.10"
    )
    for site_id in deployment.site_ids:
        path = deployment.get_site_directory(site_id).path
        options = {"available": [format_window(-60, 120)]}
        if site_id == deployment.site_ids[0]:
            options["max_mbps"] = 0.55
        program = (
            f"import secagg, {TRAINERS} as module; "
            f"secagg.Site({str(path)!r}, **{options!r}).run(module.train, trainer_version='1.10')"
        )
        deployment.start_site_command(site_id, [sys.executable, "-c", program])

    deployment.start_training()

    wait_for_version(deployment, "default", 1)
    [record] = deployment.list_attempts()
    assert record.survivor_count == 4
    assert record.narrow_upload_bytes < record.upload_bytes
