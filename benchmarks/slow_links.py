"""Run variations of a shaped scenario side by side, and print one table row for each.

python benchmarks/slow_links.py scenarios/alliance-small.toml --output DIRECTORY [VARIANT]...

With `--sites` and `--sample-size`, the full model runs in real time on about one core.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fault_matrix import format_toml


def add_unusable_links(scenario):
    scenario["links"][1]["fraction"] -= 0.05
    scenario["links"].append({"fraction": 0.05, "down_mbps": 0.2, "up_mbps": 0.2, "rtt_ms": 120})


def make_links_asymmetric(scenario):
    slowest = scenario["links"].pop()
    half = {**slowest, "fraction": slowest["fraction"] / 2}
    scenario["links"] += [
        {**half, "down_mbps": 1.5, "up_mbps": 3},
        {**half, "down_mbps": 16, "up_mbps": 1.5},
    ]


def use_slowest_cadence(scenario):
    """Three classes below 2 Mbps, and every site trains for the longest time."""
    slowest = scenario["links"].pop()
    scenario["links"][1]["fraction"] -= 0.15 - slowest["fraction"]
    scenario["links"] += [
        {**slowest, "fraction": 0.05, "down_mbps": mbps, "up_mbps": mbps}
        for mbps in (1.4, 1.3, 1.2)
    ]
    timing = scenario["timing"]
    timing.update(back_to_back=False, train_seconds=[timing["train_seconds"][1]] * 2)
    del scenario["faults"]


def set_slowest_rate(scenario, mbps, **settings):
    scenario["links"][-1].update(down_mbps=mbps, up_mbps=mbps)
    scenario.update(settings=settings, faults=[])


def lengthen_training(scenario):
    scenario["timing"]["train_seconds"][1] *= 4
    del scenario["faults"]


def add_two_jumps(scenario):
    scenario.update(versions=5, faults=[])
    scenario["model"]["scale_by_version"] = [1, 1, 12, 1, 100]
    scenario["timing"]["train_seconds"][0] = scenario["timing"]["train_seconds"][1]


VARIANTS = {
    "unchanged": lambda scenario: None,
    "seed-2": lambda scenario: scenario.update(seed=2),
    "seed-3": lambda scenario: scenario.update(seed=3),
    "unusable-links": add_unusable_links,
    "asymmetric": make_links_asymmetric,
    "pareto": lambda scenario: scenario["records"].update(distribution="pareto"),
    "jump": lambda scenario: scenario["model"].update(scale_by_version=[1, 1, 100, 100]),
    "forecaster": lambda scenario: scenario.update(
        model={"parameters": scenario["model"]["parameters"], "source": "forecaster"}
    ),
    "cadence": lambda scenario: scenario["timing"].update(back_to_back=False),
    "slowest-cadence": use_slowest_cadence,
    "1.3-mbps": lambda scenario: set_slowest_rate(scenario, 1.3),
    "1.1-mbps-tolerance-1e-3": lambda scenario: set_slowest_rate(scenario, 1.1, tolerance=1e-3),
    "tolerance-1e-2": lambda scenario: scenario.update(settings={"tolerance": 1e-2}),
    "long-training": lengthen_training,
    "two-jumps": add_two_jumps,
    "steady": lambda scenario: scenario.update(versions=24, faults=[]),
}


def run_variant(arguments, name):
    scenario, output_directory = tomllib.loads(arguments.scenario.read_text()), arguments.output
    if arguments.sites:
        scenario["federation"].update(sites=arguments.sites, organizations=arguments.sites // 3)
    if arguments.sample_size:
        scenario["federation"]["sample_size"] = arguments.sample_size
    VARIANTS[name](scenario)
    path, report_path = output_directory / f"{name}.toml", output_directory / f"{name}.json"
    path.write_text(format_toml(scenario))
    command = [sys.executable, "-m", "secagg", "simulate", path, "--report", report_path]
    result = subprocess.run(
        [*command, "--logs", output_directory / name], capture_output=True, text=True
    )
    if result.returncode:
        print(f"{name} failed: {result.stderr}", flush=True)
        return False
    attempts = json.loads(report_path.read_text())["attempts"]
    later = [attempt for attempt in attempts[1:] if attempt["outcome"] == "published"]
    cells = [
        name,
        len(attempts),
        [attempt["cut_off_by_link"] for attempt in later],
        [round(attempt["publish_interval_seconds"], 1) for attempt in later],
        [round(attempt["delta_bits_per_parameter"], 1) for attempt in later],
        [round(attempt["upload_bits_per_parameter_by_link"][3] or 0, 1) for attempt in later],
        f"{max(attempt['max_relative_error'] for attempt in later):.1e}",
    ]
    print("|", " | ".join(map(str, cells)), "|", flush=True)
    return True


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("variants", nargs="*", default=list(VARIANTS))
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--sites", type=int)
    parser.add_argument("--sample-size", type=int)
    parser.add_argument("--jobs", type=int, default=3)
    arguments = parser.parse_intermixed_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    print("| Variant | Attempts | Cut off | Interval, s | Delta bits | Slow upload bits | Error |")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(lambda name: run_variant(arguments, name), arguments.variants))
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
