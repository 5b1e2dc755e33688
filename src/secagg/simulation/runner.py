"""Runs a scenario from provisioning to the report, in a temporary directory."""

import contextlib
import resource
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec

from secagg.administration.provisioning.federation import Federation, RosterRow, create_federation
from secagg.simulation.audit import audit_versions
from secagg.simulation.director import Director, Script
from secagg.simulation.machine_limits import MachineLimits, plan_fleet
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.nodes.replica_paths import create_replica_paths
from secagg.simulation.records.checker import Limits, check_history, select_accuracy_floor
from secagg.simulation.records.history import Event, History, StorageMeasured
from secagg.simulation.records.report import build_report
from secagg.simulation.workload.frozen_part import create_frozen_tensors
from secagg.simulation.workload.population import Population, format_site_id
from secagg.simulation.workload.scenario import Scenario
from secagg.simulation.workload.update_sources import create_update_source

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
        federation, parameter_count = _provision_federation(scenario, directory)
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
        history.append_event(StorageMeasured(cluster.measure_stored_bytes()))
        await audit_versions(history, scenario, federation.node_directories, groups)
        settings = federation.settings
        limits = Limits(
            scenario.federation.replicas,
            federation.policy.min_survivors,
            settings.round_seconds + settings.liveness_timeout_seconds,
            select_accuracy_floor(scenario, settings.round_seconds),
        )
        report = build_report(scenario, parameter_count, history, check_history(history, limits))
        if not report["passed"]:
            report["log_tails"] = {
                path.name: path.read_text(errors="replace").splitlines()[-_LOG_TAIL_LINE_COUNT:]
                for path in _list_logs(directory)
            }
        return report


def _provision_federation(scenario: Scenario, directory: Path) -> tuple[Federation, int]:
    """Return the paused federation and the parameter count of its model."""
    model = create_update_source(scenario, directory).create_initial_model()
    frozen_tensors = create_frozen_tensors(scenario)
    rows = [
        RosterRow(format_site_id(index), f"organization-{organization}")
        for index, organization in enumerate(Population(scenario).organizations)
    ]
    federation = create_federation(
        directory / "federation",
        model | frozen_tensors,
        rows,
        frozen_patterns=list(frozen_tensors),
        replica_count=scenario.federation.replicas,
        settings={**scenario.merge_settings(), "max_versions": scenario.versions, "paused": True},
    )
    return federation, sum(tensor.size for tensor in model.values())


def _list_logs(directory: Path) -> list[Path]:
    return sorted([*directory.glob("*.log"), *directory.glob("federation/*.log")])


def _save_logs(directory: Path, history: History, log_directory: Path) -> None:
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in _list_logs(directory):
        shutil.copy(path, log_directory)
    encoded_history = msgspec.json.Encoder().encode_lines(history.events)
    (log_directory / "history.jsonl").write_bytes(encoded_history)
