"""Prints the `timeline` of each published attempt of a simulator's report as one Markdown table."""

import argparse
import json
from pathlib import Path
from statistics import fmean


def format_seconds(*values):
    return "; ".join(
        f"{value:.{0 if value >= 100 else 1 if value >= 1 else 3}f}" for value in values
    )


def format_percent(fraction):
    return f"{100 * fraction:.1f}"


def describe_attempt(attempt):
    """Return the cells of one column, by the titles of their rows."""
    timeline = attempt["timeline"]
    cells = {
        "Round; limit of the links, s": format_seconds(
            attempt["round_seconds"], timeline["link_limit_seconds"]
        ),
        "Publication, s": format_seconds(attempt["publish_seconds"]),
    }
    if "coordinator_cpu_seconds" in attempt:
        cells["Core-seconds"] = format_seconds(attempt["coordinator_cpu_seconds"])
        for title, field, unit in (("GB", "bytes", 1e9), ("Peak Gbps", "peak_mbps", 1e3)):
            values = (attempt[f"{field}_{name}_sites"] / unit for name in ("from", "to"))
            cells[f"{title} from; to sites"] = "; ".join(f"{value:.1f}" for value in values)
    for name, phase in timeline["phases"].items():
        cells[f"Phase `{name}`: 50%; 90%; last, s"] = format_seconds(
            phase["p50"], phase["p90"], phase["last"]
        )
    for name, request in timeline["requests"].items():
        cells[f"`{name}`: median; 99%, s"] = format_seconds(request["p50"], request["p99"])
    for state, fraction in timeline["site_fractions"].items():
        cells[f"Sites `{state}`, %"] = format_percent(fraction)
    for name in ("cpu", "disk"):
        if (fraction := timeline[f"site_{name}_fraction"]) is not None:
            cells[f"Sites' {name} time, %"] = f"{100 * fraction:.2f}"
    replicas = timeline["replicas"].values()
    for field, title, format_value in (
        ("fractions", "Replicas `{}`, %", format_percent),
        ("cores_by_role", "A replica's `{}`, cores", "{:.3f}".format),
    ):
        for key in sorted({key for replica in replicas for key in replica[field]}):
            cells[title.format(key)] = format_value(
                fmean(replica[field].get(key, 0.0) for replica in replicas)
            )
    cells["The last 10%, by link"] = "; ".join(map(str, timeline["tail_by_link"]))
    last_site = timeline["last_sites"][0]
    cells["The last site's link; interrupted transfers"] = (
        f"{last_site['link']}; {last_site['interrupted_transfer_count']}"
    )
    for state, seconds in last_site["seconds"].items():
        cells[f"The last site `{state}`, s"] = f"{seconds:.1f}"
    return cells


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    report = json.loads(parser.parse_args().report.read_text())
    columns = {
        f"{job} version {attempt['version']}".strip(): describe_attempt(attempt)
        for job, job_report in report.get("jobs", {"": report}).items()
        for attempt in job_report["attempts"]
        if attempt["timeline"]
    }
    print("| |", " | ".join(columns), "|")
    print("| --- " * (1 + len(columns)) + "|")
    for title in dict.fromkeys(title for cells in columns.values() for title in cells):
        print("|", title, "|", " | ".join(cells.get(title, "") for cells in columns.values()), "|")


if __name__ == "__main__":
    main()
