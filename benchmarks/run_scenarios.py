"""Measure scenarios on one or more checkouts in alternating runs. Prints one JSON line per run.

`secagg simulate` checks each version against the plaintext mean, and each Flower round is checked
here. The exit code is 1 if any check failed. docs/performance.md lists the commands.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

GIB = 2**30
POLL_INTERVAL_SECONDS = 0.5
MAX_FLOWER_ERROR = 1e-6
# Flower's share count is the mask degree plus one. The degrees are secagg's for these samples.
FLOWER_SHARE_COUNT_BY_SAMPLE_SIZE = {100: 41, 600: 45}
ATTEMPT_FIELDS = (
    "round_seconds",
    "publish_seconds",
    "coordinator_cpu_seconds",
    "site_cpu_seconds",
    "max_abs_error",
    "survivor_count",
    "cut_off_count",
    "mask_degree",
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_argument = parser.add_argument
    add_argument("scenarios", type=Path, nargs="+")
    add_argument(
        "--checkouts",
        type=Path,
        nargs="*",
        default=[Path(__file__).parents[1]],
        help="directories prepared by scripts/setup (default: this one)",
    )
    add_argument("--repeats", type=int, default=3)
    add_argument("--cores", type=int, help="restrict all processes to this many cores")
    add_argument("--no-shared-cache", action="store_true", help="passed to secagg simulate")
    add_argument("--timeout", type=float, default=1800, help="seconds for one simulation")
    add_argument("--logs", type=Path, help="keep the logs of the last simulation here")
    add_argument(
        "--flower",
        nargs=2,
        metavar=("PYTHON", "DRIVER"),
        help="also run Flower: an interpreter with flwr installed, and the path of the driver",
    )
    return parser.parse_args()


def round_value(value: Any) -> Any:
    return float(f"{value:.3g}") if isinstance(value, float) else value


def transpose_rows(rows: list[dict[str, Any]]) -> dict[str, list[Any]]:
    """Return one list per key, with None for each row that lacks the key."""
    keys = dict.fromkeys(key for row in rows for key in row)
    return {key: [round_value(row.get(key)) for row in rows] for key in keys}


def read_step_seconds(log_directory: Path) -> list[dict[str, float]]:
    """Return the leader's durations of the publication steps, in order of attempts."""
    steps_by_attempt = {
        int(attempt): {step: float(seconds) for step, seconds in map(str.split, text.split(", "))}
        for path in log_directory.glob("*.log")
        for attempt, text in re.findall(
            r"attempt (\d+): seconds by step: ([\w., ]+)", path.read_text(errors="replace")
        )
    }
    return [steps_by_attempt[attempt] for attempt in sorted(steps_by_attempt)]


def measure_peak_disk_bytes(process: subprocess.Popen[bytes], timeout_seconds: float) -> int:
    """Wait for `process`; return the peak growth of the temporary directory's file system."""
    deadline = time.monotonic() + timeout_seconds
    samples = [shutil.disk_usage(tempfile.gettempdir()).used]
    while process.poll() is None:
        if time.monotonic() > deadline:
            process.terminate()
            process.wait()
        time.sleep(POLL_INTERVAL_SECONDS)
        samples.append(shutil.disk_usage(tempfile.gettempdir()).used)
    return max(samples) - samples[0]


def measure_simulation(
    scenario: Path, checkout: Path, arguments: argparse.Namespace
) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        log_directory = arguments.logs or Path(directory)
        command = [checkout / ".venv/bin/secagg", "simulate", scenario]
        command += ["--report", report_path, "--logs", log_directory]
        command += ["--no-shared-cache"] if arguments.no_shared_cache else []
        environment = {**os.environ, "PATH": f"{os.environ['PATH']}:{checkout}/.tools/bin"}
        start_time = time.monotonic()
        with subprocess.Popen(command, env=environment, stdout=sys.stderr) as process:
            peak_disk_bytes = measure_peak_disk_bytes(process, arguments.timeout)
        result = {
            "passed": process.returncode == 0,
            "wall_seconds": round(time.monotonic() - start_time),
            "peak_disk_gib": round_value(peak_disk_bytes / GIB),
        }
        if not report_path.exists():
            return result
        report = json.loads(report_path.read_text())
        attempts = report["attempts"]
        rows = [
            {field: attempt[field] for field in ATTEMPT_FIELDS}
            | {"coordinator_rss_gib": attempt["coordinator_peak_rss_bytes"] / GIB}
            # Reports of older checkouts lack this field.
            | {"anonymous_gib": attempt.get("coordinator_peak_anonymous_bytes", 0) / GIB or None}
            for attempt in attempts
        ]
        problems = report["violations"] + [
            attempt["abort_message"] for attempt in attempts if attempt["outcome"] == "aborted"
        ]
        return {
            **result,
            **({"problems": problems} if problems else {}),
            **transpose_rows(rows),
            "phase_seconds": transpose_rows([attempt["phase_seconds"] for attempt in attempts]),
            "step_seconds": transpose_rows(read_step_seconds(log_directory)),
        }


def measure_flower(scenario: Path, command: list[str]) -> dict[str, Any]:
    """Run one round with the scenario's sample size, parameter count and dropout fraction."""
    tables = tomllib.loads(scenario.read_text())
    sample_size = tables["federation"]["sample_size"]
    share_count = FLOWER_SHARE_COUNT_BY_SAMPLE_SIZE[sample_size]
    options = {
        "sites": sample_size,
        "parameters": tables["model"]["parameters"],
        "num-shares": share_count,
        "threshold": share_count // 2 + 1,
        "dropout-before-upload": tables["dropouts"][0]["fraction"],
    }
    command = [*command, *(f"--{name}={value}" for name, value in options.items())]
    report = json.loads(subprocess.check_output(command).splitlines()[-1])
    if not report["completed"]:
        return {"passed": False}
    row = {
        "round_seconds": report["round_wall_seconds"],
        "publish_seconds": report["server_seconds_last_vector_to_result"],
        "site_cpu_seconds": report["mean_client_cpu_seconds"],
        "max_abs_error": report["max_abs_error"],
        "survivor_count": report["counted_site_count"],
        "coordinator_rss_gib": report["peak_server_rss_bytes"] / GIB,
    }
    return {"passed": report["max_abs_error"] <= MAX_FLOWER_ERROR, **transpose_rows([row])}


def print_result(scenario: Path, system: str, result: dict[str, Any]) -> bool:
    """Print one JSON line and return whether the run passed its checks."""
    line = {"scenario": scenario.stem, "system": system, **result}
    print(json.dumps(line, separators=(",", ":")), flush=True)
    return bool(result["passed"])


def main() -> int:
    arguments = parse_arguments()
    if arguments.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.cores])
    outcomes = []
    for scenario in arguments.scenarios * arguments.repeats:
        for checkout in map(Path.resolve, arguments.checkouts):
            result = measure_simulation(scenario, checkout, arguments)
            outcomes.append(print_result(scenario, checkout.name, result))
        if arguments.flower:
            result = measure_flower(scenario, arguments.flower)
            outcomes.append(print_result(scenario, "flower", result))
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
