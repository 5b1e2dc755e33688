"""Prints a report of report.py as Markdown: a table of each job's versions, and one of the periods.

Times are seconds from the attempt's opening. `python -m benchmarks.timeline_table` prints every
phase and request of the same report.
"""

import argparse
import json
import time
from pathlib import Path
from statistics import fmean

PHASES = ("keys", "shares", "download", "report", "upload", "commit")
SITE_STATES = {
    "transferring": ("uploading", "downloading"),
    "training": ("training",),
    "waiting for a node": (
        "waiting_for_download_slot",
        "waiting_for_upload_slot",
        "waiting_for_checkpoint",
    ),
    "for other sites": ("waiting_for_other_reports", "waiting_for_other_uploads"),
}
REPLICA_STATES = {
    "computing": ("computing",),
    "on disk": ("on_disk",),
    "waiting": ("waiting_for_links", "waiting_for_sites"),
}


def format_values(values, unit=1, digits=0):
    return "; ".join("-" if value is None else f"{value / unit:.{digits}f}" for value in values)


def describe_machines(machines, leaders, seconds):
    """Return the cells of an attempt or a period. Values are in the order of the nodes' names."""
    nodes = [machine for machine in machines if machine["nodes"]]

    def format_field(name, unit, digits):
        return format_values((machine[name] for machine in nodes), unit, digits)

    return {
        "Leader": ", then ".join(leaders),
        "GB into each replica": format_field("received_bytes", 1e9, 1),
        "GB out of each replica": format_field("sent_bytes", 1e9, 1),
        "Peak Mbps into each replica": format_field("peak_received_bytes_per_second", 125e3, 0),
        "Core-seconds of each replica": format_field("cpu_seconds", 1, 0),
        "Stolen cores of each replica": format_field("steal_seconds", seconds, 1),
        "Peak GB on each replica's disk": format_field("peak_disk_bytes", 1e9, 1),
    }


def describe_timeline(timeline):
    def sum_states(fractions, groups):
        return [sum(fractions.get(state, 0) for state in states) for states in groups.values()]

    cells = {"Limit of the links, for the plan, s": f"{timeline['link_limit_seconds']:.0f}"}
    for name in PHASES:
        phase = timeline["phases"].get(name, {})
        values = map(phase.get, ("p50", "p90", "last"))
        cells[f"`{name}`: 50%; 90%; last, s"] = format_values(values)
    for name, request in timeline["requests"].items():
        if name == "POST /v1/uploads/*" or name.endswith(("model headers", "delta headers")):
            values = (request["p50"], request["p99"])
            cells[f"`{name}`: median; 99%, s"] = format_values(values, digits=1)
    site_fractions = sum_states(timeline["site_fractions"], SITE_STATES)
    cells[f"Sites to the 90% mark, %: {'; '.join(SITE_STATES)}"] = format_values(
        site_fractions, 0.01
    )
    replicas = (
        sum_states(item["fractions"], REPLICA_STATES) for item in timeline["replicas"].values()
    )
    cells[f"Replicas, %: {'; '.join(REPLICA_STATES)}"] = format_values(
        map(fmean, zip(*replicas, strict=True)), 0.01
    )
    cells["The last 10%, by link"] = format_values(timeline["tail_by_link"])
    last_site = timeline["last_sites"][0]
    waits = (last_site["seconds"][f"waiting_for_{kind}_slot"] for kind in ("download", "upload"))
    cells["The last site: link; wait for a download slot; an upload slot, s"] = format_values(
        (last_site["link"], *waits)
    )
    return cells


def describe_attempt(attempt):
    plan_kind = "early" if attempt["has_early_plan"] else "measured"
    cells = {
        "Opened at, UTC": time.strftime("%T", time.gmtime(attempt["opened_at"])),
        "**Round, s**": format_values([attempt["round_seconds"]]),
        "Since the previous version, s": format_values(
            [attempt["publish_interval_seconds"] if attempt["version"] else None]
        ),
        "Survivors; live sites cut off": format_values(
            (attempt["survivor_count"], attempt["cut_off_count"])
        ),
        "Plan; a narrow upload in MB": f"{plan_kind}; {attempt['narrow_upload_bytes'] / 1e6:.0f}",
        "From the last upload to the version, s": format_values(
            [attempt["publish_seconds"]], digits=1
        ),
        "MB of uploads sent twice": format_values([attempt["repeated_upload_bytes"]], 1e6),
    }
    if attempt["max_relative_error"] is not None:
        cells["Relative error"] = f"{attempt['max_relative_error']:.1e}"
    if attempt["timeline"]:
        cells |= describe_timeline(attempt["timeline"])
    return cells | describe_machines(
        attempt["machines"], attempt["leaders"], attempt["round_seconds"]
    )


def describe_period(period, jobs):
    attempts = [
        attempt
        for job in jobs.values()
        for attempt in job["attempts"]
        if attempt["version"] == period["version"]
    ]
    node_bytes = sum(
        machine["received_bytes"] + machine["sent_bytes"]
        for machine in period["machines"]
        if machine["nodes"]
    )
    busy_fractions = (
        machine["busy_seconds"] / machine["core_count"] / period["seconds"]
        for machine in period["machines"]
        if not machine["nodes"]
    )
    return {
        "Seconds": format_values([period["seconds"]]),
        "Each job's round, s": format_values(item["round_seconds"] for item in attempts),
        "**Since each job's previous version, s**": format_values(
            item["publish_interval_seconds"] for item in attempts
        ),
        "Aborts; live sites cut off": format_values(
            (period["abort_count"], period["cut_off_count"])
        ),
        "GB from sites; to sites; between replicas": format_values(
            (period[name] for name in ("bytes_from_sites", "bytes_to_sites", "peer_bytes")), 1e9, 1
        ),
        "GB over the replicas' links, both directions": format_values([node_bytes], 1e9, 1),
        "Peak Mbps from sites; to sites": format_values(
            (period["peak_mbps_from_sites"], period["peak_mbps_to_sites"])
        ),
        **describe_machines(period["machines"], period["leaders"], period["seconds"]),
        "The busiest site machine, % of its cores": format_values([max(busy_fractions)], 0.01),
    }


def print_table(title, columns):
    print(f"\n| {title} |", " | ".join(columns), "|")
    print("| --- " * (1 + len(columns)) + "|")
    for row in dict.fromkeys(row for cells in columns.values() for row in cells):
        print("|", row, "|", " | ".join(cells.get(row, "") for cells in columns.values()), "|")


def format_attempt_title(attempt):
    outcome = f"version {attempt['version']}" if attempt["version"] else attempt["abort_reason"]
    return f"Attempt {attempt['attempt']}: {outcome}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    report = json.loads(parser.parse_args().report.read_text())
    print("PASSED" if report["passed"] else "FAILED", f"with {report['version_count']} versions")
    for violation in report["violations"]:
        print("-", violation)
    jobs = report["jobs"]
    for name, job in jobs.items():
        columns = {format_attempt_title(item): describe_attempt(item) for item in job["attempts"]}
        print_table(f"Job `{name}`", columns)
    print_table(
        "All jobs",
        {f"Period {item['version']}": describe_period(item, jobs) for item in report["periods"]},
    )


if __name__ == "__main__":
    main()
