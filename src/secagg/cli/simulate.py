"""`secagg simulate`."""

import asyncio
import json
import os
import signal
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.jobs import DEFAULT_JOB, format_job_suffix

if TYPE_CHECKING:
    from secagg.simulation.records.history import Event

_MAX_PRINTED_VIOLATION_COUNT = 20


def simulate_scenario(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    report_path: Annotated[
        Path | None, typer.Option("--report", help="Write the JSON report to this file.")
    ] = None,
    log_directory: Annotated[
        Path | None,
        typer.Option("--logs", help="Keep the process logs and the history in this directory."),
    ] = None,
    shared_cache: Annotated[
        bool, typer.Option(help="Let the sites of one process share their signature checks.")
    ] = True,
    idle_seconds: Annotated[
        float,
        typer.Option(min=0, help="Keep running after the last version, and report the idle CPU."),
    ] = 0.0,
) -> None:
    """Run a scenario on a real local cluster, inject its faults and check every promise."""
    # Imported here, so that other commands do not load the simulator.
    from secagg.simulation.runner import run_simulation
    from secagg.simulation.workload.scenario import read_scenario

    scenario = read_scenario(scenario_path)
    if report_path and (report_path.is_dir() or not os.access(report_path.parent, os.W_OK)):
        raise ConfigurationError(
            f"report={report_path} is invalid: expected a file in a writable directory"
        )
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Unwinds, so that logs are saved.
    report = asyncio.run(
        run_simulation(
            scenario,
            shares_signatures=shared_cache,
            idle_seconds=idle_seconds,
            log_directory=log_directory,
            observe_event=_print_event,
        )
    )
    if report_path:
        report_path.write_text(json.dumps(report, indent=2) + "\n")
    for job, job_report in report.get("jobs", {DEFAULT_JOB: report}).items():
        for attempt in job_report["attempts"]:
            if attempt["max_relative_error"] is not None:
                typer.echo(_format_version(job, attempt))
    for period in report.get("periods", ()):
        typer.echo(_format_period(period))
    if report["idle_cores"] is not None:
        typer.echo(f"idle coordinator: {report['idle_cores']:.2f} cores")
    violations = report["violations"]
    summary = (
        f"published {report['version_count']} of {scenario.versions} versions "
        f"with {len(violations)} violation(s), seed={scenario.seed}"
    )
    if not report["passed"]:
        raise SecaggError("\n  ".join([summary, *violations[:_MAX_PRINTED_VIOLATION_COUNT]]))
    typer.echo(summary)


def _print_event(event: "Event") -> None:
    from secagg.simulation.records.history import AttemptEnded, FaultInjected

    if isinstance(event, FaultInjected):
        replicas = ", ".join(event.replicas)
        typer.echo(f"faults[{event.fault_index}] hit {replicas} at progress {event.progress:.2f}")
    elif isinstance(event, AttemptEnded):
        record = event.record
        outcome = f"published version {record.version}" if record.version else "aborted"
        cause = "" if record.version else f": {record.abort_message or record.abort_reason}"
        attempt = f"attempt {record.attempt}{format_job_suffix(event.job)}"
        seconds = record.ended_at - record.opened_at
        typer.echo(f"{attempt} {outcome} after {seconds:.1f} s{cause}")


def _format_version(job: str, attempt: dict[str, Any]) -> str:
    cpu_seconds = attempt.get("coordinator_cpu_seconds")
    return (
        "version {version}{suffix}: {survivor_count} of {sampled_count} sites counted, "
        "{cut_off_count} cut off, round {round_seconds:.2f} s, publish {publish_seconds:.2f} s, "
        "{cpu}relative error {max_relative_error:.1e}"
    ).format(
        **attempt,
        suffix=format_job_suffix(job),
        cpu="" if cpu_seconds is None else f"coordinator CPU {cpu_seconds:.1f} s, ",
    )


def _format_period(period: dict[str, Any]) -> str:
    return (
        "period {version}: {survivor_count} of {sampled_count} sites counted, "
        "{cut_off_count} cut off, {abort_count} abort(s), {seconds:.1f} s, "
        "coordinator CPU {coordinator_cpu_seconds:.1f} s"
    ).format_map(period)
