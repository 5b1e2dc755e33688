"""Runs a scenario from provisioning to the report, in a temporary directory."""

import contextlib
import resource
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.simulation.audit import audit_versions
from secagg.simulation.director import Director, Script
from secagg.simulation.job_director import JobDirector
from secagg.simulation.machine_limits import MachineLimits, plan_fleet
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.nodes.replica_paths import create_replica_paths
from secagg.simulation.provisioning import count_parameters, provision_federation
from secagg.simulation.records.checker import Limits, check_history, select_accuracy_floor
from secagg.simulation.records.combined_report import combine_reports
from secagg.simulation.records.history import Event, History, StorageMeasured
from secagg.simulation.records.report import build_report
from secagg.simulation.workload.scenario import Scenario

_LOG_TAIL_LINE_COUNT = 20


async def run_simulation(
    scenario: Scenario,
    *,
    shares_signatures: bool = True,
    idle_seconds: float = 0.0,
    log_directory: Path | None = None,
    observe_event: Callable[[Event], None] = lambda event: None,
    script: Script | None = None,
) -> dict[str, Any]:
    """Return the report. `log_directory` receives the logs of all processes and the history."""
    machine = MachineLimits.measure_machine()
    plan_fleet(scenario, machine)  # Refuses before the sites are provisioned.
    resource.setrlimit(resource.RLIMIT_NOFILE, (machine.descriptor_count, machine.descriptor_count))
    history = History()
    with ProcessGroups() as groups, contextlib.ExitStack() as cleanup:
        directory = groups.temporary_directory
        if log_directory:
            cleanup.callback(_save_logs, directory, history, log_directory)
        federation = provision_federation(scenario, directory)
        gate_path = directory / "gate"
        with LocalCluster(
            federation.path,
            is_partitionable=script is not None
            or scenario.has_action("partition", "throttle", "lose_region"),
            paths=create_replica_paths(scenario),
            has_fsync_filter=script is not None or scenario.has_action("slow_disk"),
            gate_path=gate_path,
            process_groups=groups,
        ) as cluster:
            director = Director(scenario, federation, cluster, groups, history, observe_event)
            await director.run_scenario(
                gate_path,
                shares_signatures=shares_signatures,
                idle_seconds=idle_seconds,
                script=script,
            )
        reports = {}
        for job_scenario in scenario.list_job_scenarios():
            if job := director.jobs.get(job_scenario.selected_job):
                await _audit_job(job_scenario, history, cluster, groups)
                reports[job.name] = _check_job(job_scenario, job, history, directory)
        report = reports[DEFAULT_JOB]
        if scenario.jobs:
            report = combine_reports(reports, history, federation.settings.round_seconds)
        if not report["passed"]:
            report["log_tails"] = {
                path.name: path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
                for path in _list_logs(directory)
            }
        return report


async def _audit_job(
    scenario: Scenario, history: History, cluster: LocalCluster, groups: ProcessGroups
) -> None:
    """Append what the stopped replicas store of the scenario's selected job to `history`."""
    job = scenario.selected_job
    job_history = history.select_job(job)
    recorded_count = len(job_history.events)
    job_history.append_event(StorageMeasured(cluster.measure_stored_bytes(job)))
    await audit_versions(job_history, scenario, list(cluster.nodes.values()), groups)
    for event in job_history.events[recorded_count:]:
        history.append_event(msgspec.structs.replace(event, job=job))


def _check_job(
    scenario: Scenario, job: JobDirector, history: History, work_directory: Path
) -> dict[str, Any]:
    settings, job_history = job.settings, history.select_job(job.name)
    limits = Limits(
        scenario.federation.replicas,
        job.policy.min_survivors,
        settings.round_seconds + settings.liveness_timeout_seconds,
        select_accuracy_floor(scenario, settings.round_seconds),
    )
    parameter_count = count_parameters(scenario, work_directory)
    return build_report(scenario, parameter_count, job_history, check_history(job_history, limits))


def _list_logs(directory: Path) -> list[Path]:
    return sorted([*directory.glob("*.log"), *directory.glob("federation/*.log")])


def _save_logs(directory: Path, history: History, log_directory: Path) -> None:
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in _list_logs(directory):
        shutil.copy(path, log_directory)
    encoded_history = msgspec.json.Encoder().encode_lines(history.events)
    (log_directory / "history.jsonl").write_bytes(encoded_history)
