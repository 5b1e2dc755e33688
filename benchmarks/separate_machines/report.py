"""Merges the outputs of machine.py into the simulator's report, with figures for each machine.

The simulator's checks apply, except the one of a blob's copies at the instant of publication.
Traffic comes from the counters of the network interfaces, so it includes packet headers.
"""

import argparse
import gzip
import json
import math
import sys
from pathlib import Path
from typing import Union

import msgspec
import numpy as np

from secagg.protocol.descriptor import Descriptor
from secagg.protocol.wire import decode, unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.checker import Limits, check_history, select_accuracy_floor
from secagg.simulation.records.combined_report import combine_reports
from secagg.simulation.records.report import build_report
from secagg.simulation.records.usage_report import get_peak_window_seconds
from secagg.simulation.workload.scenario import read_scenario


def read_machine(directory):
    machine = json.loads(gzip.decompress((directory / "usage.json.gz").read_bytes()))
    samples = machine.pop("samples")
    machine["columns"] = {name: np.array([item[name] for item in samples]) for name in samples[0]}
    return machine


def interpolate_column(machine, name, times):
    return np.interp(times, machine["columns"]["time"], machine["columns"][name])


def read_events(directories):
    """Several replicas may have listed an attempt's record, which is kept once."""
    decoder = msgspec.json.Decoder(Union[*events.Event.__subclasses__()])
    history, ended_attempts = events.History(), {}
    for directory in directories:
        data = gzip.decompress((directory / "history.jsonl.gz").read_bytes())
        for event in decoder.decode_lines(data):
            if isinstance(event, events.AttemptEnded):
                ended_attempts[event.job, event.record.attempt] = event
            else:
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


def append_plans(history):
    """As in the simulator, a site that drops out of one job has vanished from all open attempts."""
    absences, starts = list_absences(history), {}
    end_times = {
        (event.job, event.record.attempt): event.record.ended_at
        for event in history.list_events(events.AttemptEnded)
    }
    for event in sorted(history.list_events(events.RunStarted), key=lambda item: item.time):
        starts.setdefault(event.descriptor, event)
    for start in starts.values():
        descriptor, job = decode(start.descriptor, Descriptor), start.job
        attempt, sample = descriptor.attempt, tuple(unpack_indexes(descriptor.sample))
        history.append_event(events.AttemptPlanned(attempt, sample, True, time=start.time, job=job))
        end_time, sampled_sites = end_times.get((job, attempt), math.inf), set(sample)
        for dropout, return_time in absences:
            is_concurrent = dropout.time < end_time and return_time > start.time
            if dropout.job != job and dropout.site in sampled_sites and is_concurrent:
                history.append_event(
                    events.SiteDropped(attempt, dropout.site, time=dropout.time, job=job)
                )


def append_usage(history, machines):
    bounds = [machine["columns"]["time"][index] for machine in machines for index in (0, -1)]
    times = np.arange(min(bounds), max(bounds), 0.1)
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


def check_job(scenario, history):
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
    return build_report(scenario, scenario.model.parameters, history, violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("directories", nargs="+", type=Path)
    parser.add_argument(
        "--lost", nargs=2, metavar=("REPLICA", "UNIX_SECONDS"), help="it was cut off from then on"
    )
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    machines = list(map(read_machine, options.directories))
    history = read_events(options.directories)
    append_plans(history)
    append_usage(history, machines)
    if options.lost:
        name, time = options.lost
        history.append_event(events.FaultInjected(0, (name,), 1.0, time=float(time)))
    reports = {
        job.selected_job: check_job(job, history.select_job(job.selected_job))
        for job in scenario.list_job_scenarios()
    }
    round_seconds = scenario.merge_settings()["round_seconds"]
    report = combine_reports(reports, history, round_seconds)
    start_time = history.list_events(events.SitesReady)[0].time
    for period in report["periods"]:
        end_time = start_time + period["seconds"]
        period["machines"] = [
            describe_machine(machine, start_time, end_time, get_peak_window_seconds(round_seconds))
            for machine in machines
        ]
        start_time = end_time
    print(json.dumps(report, indent=2))
    sys.exit(not report["passed"])


if __name__ == "__main__":
    main()
