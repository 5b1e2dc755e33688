"""Merges the outputs of machine.py into the simulator's report, with figures for each machine.

The simulator's checks apply, except the one of a blob's copies at the instant of publication.
Traffic comes from the counters of the network interfaces, so it includes packet headers.
A stopped run is checked up to the first machine's SIGTERM. table.py summarizes the report.
"""

import argparse
import itertools
import json
import lzma
import math
import sys
from collections import Counter
from pathlib import Path
from typing import Union

import msgspec
import numpy as np

from secagg.administration.settings import apply_settings
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.settings import Settings
from secagg.protocol.vector.encoding import estimate_upload_size
from secagg.protocol.wire import compute_digest, decode, unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.checker import Limits, check_history, select_accuracy_floor
from secagg.simulation.records.combined_report import combine_reports
from secagg.simulation.records.report import build_report
from secagg.simulation.records.usage_report import get_peak_window_seconds
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import read_scenario

EVENT_DECODER = msgspec.json.Decoder(Union[*events.Event.__subclasses__()])
STALL_ROUND_COUNT = 2
"""A stopped run fails if no attempt of a job had ended for this multiple of `round_seconds`."""


def read_machine(directory):
    def read_file(name):
        return lzma.decompress((directory / f"{name}.xz").read_bytes())

    machine = json.loads(read_file("usage.json"))
    machine["columns"] = {name: np.array(values) for name, values in machine["columns"].items()}
    machine["events"] = EVENT_DECODER.decode_lines(read_file("history.jsonl"))
    has_rewinds = (directory / "rewinds.log.xz").exists()
    lines = read_file("rewinds.log").splitlines() if has_rewinds else ()
    machine["rewinds"] = list(map(json.loads, lines))
    return machine


def interpolate_column(machine, name, times):
    return np.interp(times, machine["columns"]["time"], machine["columns"][name])


def get_event_version(event):
    if isinstance(event, events.ManifestSeen):
        return event.manifest.version
    return getattr(event, "version", 0)


def list_intact_versions(machine):
    """Return each job and version that the machine has audited without finding a blob missing."""
    history = events.History(machine["events"])
    listed_versions = {
        (chain.job, version)
        for chain in history.list_events(events.ChainListed)
        for version in range(len(chain.manifest_digests))
    }
    return listed_versions - {
        (event.job, event.version) for event in history.list_events(events.BlobLost)
    }


def merge_events(machines, stop_time):
    """Return one history, without the attempts and versions that ended after `stop_time`.

    Each auditing replica lists all records, and reports the blobs that its own disk lacks. One that
    was throttled or cut off may lag, so a version is lost only if each of them lacks a blob.
    """
    all_events = [event for machine in machines for event in machine["events"]]
    intact_versions = set().union(*map(list_intact_versions, machines))
    ended_attempts, head_versions = {}, Counter()
    for event in all_events:
        if isinstance(event, events.AttemptEnded) and event.record.ended_at <= stop_time:
            ended_attempts[event.job, event.record.attempt] = event
            head_versions[event.job] = max(head_versions[event.job], event.record.version or 0)
    history = events.History()
    for event in all_events:
        version = get_event_version(event)
        is_after_stop = event.time > stop_time and version > head_versions[event.job]
        is_lag = isinstance(event, events.BlobLost) and (event.job, version) in intact_versions
        if not (is_after_stop or is_lag or isinstance(event, events.AttemptEnded)):
            history.append_event(event)
    for _, event in sorted(ended_attempts.items()):
        history.append_event(event)
    return history


def list_absences(history):
    """Return each dropout with the time at which its site connected again."""
    return_times = {}
    for event in history.list_events(events.SiteReturned):
        return_times.setdefault(event.site, []).append(event.time)
    return [
        (
            event,
            min((t for t in return_times.get(event.site, ()) if t > event.time), default=math.inf),
        )
        for event in history.list_events(events.SiteDropped)
    ]


def create_plan(scenario, start):
    """Return the event from which the checker derives whether a site's own link was too slow."""
    descriptor, population = decode(start.descriptor, Descriptor), Population(scenario)
    sample, parameter_count = tuple(unpack_indexes(descriptor.sample)), scenario.model.parameters
    settings = apply_settings(Settings(), scenario.merge_settings())
    return events.AttemptPlanned(
        descriptor.attempt,
        sample,
        True,
        run=compute_digest(start.descriptor),
        profiles=tuple(
            events.SiteProfile(
                site, population.get_train_seconds(site), *(population.get_link_rates(site) or ())
            )
            for site in sample
        ),
        window_seconds=settings.upload_window_seconds,
        liveness_timeout_seconds=settings.liveness_timeout_seconds,
        typical_upload_bytes=estimate_upload_size(parameter_count, is_narrow=False),
        typical_narrow_upload_bytes=estimate_upload_size(parameter_count, is_narrow=True),
        time=start.time,
        job=start.job,
    )


def append_plans(history, job_scenarios):
    """As in the simulator, a site that drops out of one job has vanished from all open attempts."""
    absences, starts = list_absences(history), {}
    end_times = {
        (event.job, event.record.attempt): event.record.ended_at
        for event in history.list_events(events.AttemptEnded)
    }
    for event in sorted(history.list_events(events.RunStarted), key=lambda item: item.time):
        starts.setdefault(event.descriptor, event)
    for start in starts.values():
        history.append_event(plan := create_plan(job_scenarios[start.job], start))
        attempt, job = plan.attempt, plan.job
        end_time, sampled_sites = end_times.get((job, attempt), math.inf), set(plan.sample)
        for dropout, return_time in absences:
            is_concurrent = dropout.time < end_time and return_time > start.time
            if dropout.job != job and dropout.site in sampled_sites and is_concurrent:
                history.append_event(
                    events.SiteDropped(attempt, dropout.site, time=dropout.time, job=job)
                )


def append_usage(history, machines):
    bounds = [machine["columns"]["time"][index] for machine in machines for index in (0, -1)]
    times = np.arange(min(bounds), max(bounds), 0.5)
    nodes = [machine for machine in machines if machine["nodes"]]
    sites = [machine for machine in machines if not machine["nodes"]]

    def sum_column(group, name):
        return sum(interpolate_column(machine, name, times) for machine in group)

    columns = {
        "time": times,
        "coordinator_cpu_seconds": sum_column(nodes, "cpu_seconds"),
        "coordinator_rss_bytes": sum_column(nodes, "rss_bytes"),
        "coordinator_anonymous_bytes": sum_column(nodes, "anonymous_bytes"),
        "site_cpu_seconds": sum_column(sites, "cpu_seconds"),
        "simulator_cpu_seconds": np.zeros_like(times),
        "peer_bytes": sum_column(nodes, "received_bytes") - sum_column(sites, "sent_bytes"),
        "bytes_from_sites": sum_column(sites, "sent_bytes"),
        "bytes_to_sites": sum_column(sites, "received_bytes"),
    }
    for values in zip(*columns.values(), strict=True):
        history.append_event(events.UsageSampled(**dict(zip(columns, values, strict=True))))


def describe_machine(machine, start_time, end_time, window_seconds):
    """Return the totals and peaks of one machine. `cpu_seconds` are those of its own processes."""
    fields = {name: machine[name] for name in ("nodes", "link", "core_count")}
    times = np.append(np.arange(start_time, end_time, 0.5), end_time)
    for name in ("cpu_seconds", "busy_seconds", "iowait_seconds", "steal_seconds"):
        fields[name] = np.ptp(interpolate_column(machine, name, times))
    for name in ("received_bytes", "sent_bytes", "written_bytes", "dropped_packets"):
        fields[name] = np.ptp(interpolate_column(machine, name, times))
    for name in ("rss_bytes", "anonymous_bytes", "disk_bytes"):
        fields[f"peak_{name}"] = interpolate_column(machine, name, times).max()
    for name in ("busy_seconds", "received_bytes", "sent_bytes"):
        earlier_values = interpolate_column(machine, name, times - window_seconds)
        increases = interpolate_column(machine, name, times) - earlier_values
        fields[f"peak_{name}_per_second"] = increases.max() / window_seconds
    return fields


def list_leaders(machines, start_time, end_time):
    """Return the leaders that answered the replicas' periodic status requests, in their order."""
    answers = sorted(answer for machine in machines for answer in machine["leaders"])
    names = (name for time, name in answers if start_time <= time <= end_time)
    return [name for name, _ in itertools.groupby(names)]


def describe_attempt(event, machines, window_seconds):
    """The replicas' figures include the traffic of all jobs."""
    record = event.record
    return {
        "opened_at": record.opened_at,
        "leaders": list_leaders(machines, record.opened_at, record.ended_at),
        "repeated_upload_bytes": sum(
            byte_count
            for machine in machines
            for job, attempt, byte_count in machine["rewinds"]
            if (job, attempt) == (event.job, record.attempt)
        ),
        "machines": [
            describe_machine(machine, record.opened_at, record.ended_at, window_seconds)
            for machine in machines
            if machine["nodes"]
        ],
    }


def check_job(scenario, history, stop_time):
    round_seconds = scenario.merge_settings()["round_seconds"]
    limits = Limits(
        scenario.federation.replicas,
        scenario.federation.min_survivors or 1,
        round_seconds,
        select_accuracy_floor(scenario, round_seconds),
    )
    audited_versions = {item.version for item in history.list_events(events.AccuracyMeasured)}
    violations = check_history(history, limits) + [
        f"version {record.version} was not compared with the oracle"
        for record in history.list_records()
        if record.version and record.version not in audited_versions
    ]
    if stop_time < math.inf:
        end_times = [event.time for event in history.list_events(events.SitesReady)]
        end_times += [record.ended_at for record in history.list_records()]
        is_finished = max(audited_versions, default=0) >= scenario.versions
        seconds = stop_time - max(end_times)
        if seconds > STALL_ROUND_COUNT * round_seconds and not is_finished:
            violations.append(f"no attempt had ended for {seconds:.0f} s when the run was stopped")
    report = build_report(scenario, scenario.model.parameters, history, violations)
    if stop_time < math.inf:
        report["passed"] = report["version_count"] > 0 and not violations
    return report


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument(
        "--lost", nargs=2, metavar=("REPLICA", "UNIX_SECONDS"), help="it was cut off from then on"
    )
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    job_scenarios = {job.selected_job: job for job in scenario.list_job_scenarios()}
    machines = sorted(map(read_machine, options.directories), key=lambda item: item["nodes"] or [])
    stop_time = min(machine["stopped_at"] or math.inf for machine in machines)
    history = merge_events(machines, stop_time)
    append_plans(history, job_scenarios)
    append_usage(history, machines)
    if options.lost:
        name, time = options.lost
        history.append_event(events.FaultInjected(0, (name,), 1.0, time=float(time)))
    reports = {
        job: check_job(job_scenario, history.select_job(job), stop_time)
        for job, job_scenario in job_scenarios.items()
    }
    round_seconds = scenario.merge_settings()["round_seconds"]
    report = combine_reports(reports, history, round_seconds)
    window_seconds = get_peak_window_seconds(round_seconds)
    for job, job_report in reports.items():
        ends = (event for event in history.list_events(events.AttemptEnded) if event.job == job)
        for attempt, event in zip(job_report["attempts"], ends, strict=True):
            attempt.update(describe_attempt(event, machines, window_seconds))
    start_time = history.list_events(events.SitesReady)[0].time
    for period in report["periods"]:
        end_time = start_time + period["seconds"]
        period["leaders"] = list_leaders(machines, start_time, end_time)
        period["machines"] = [
            describe_machine(machine, start_time, end_time, window_seconds) for machine in machines
        ]
        start_time = end_time
    print(json.dumps(report, indent=2))
    sys.exit(not report["passed"])


if __name__ == "__main__":
    main()
