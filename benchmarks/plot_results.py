"""Draw the plot of docs/performance.md from benchmarks/results. Requires matplotlib.

python benchmarks/plot_results.py
"""

import json
import statistics
from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parents[1]
COLOR_BY_SYSTEM = {"flower": "tab:orange", "0.3.0": "tab:gray", "current": "tab:blue"}
SYSTEM_BY_NAME = {"flower": "flower", "3f62261": "0.3.0"}
LATER_ATTEMPTS = slice(1, None)
"""The first attempt of a run also downloads the whole model."""


def read_runs():
    paths = sorted((ROOT / "benchmarks/results").glob("*.jsonl"))
    runs = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return [run for run in runs if run["passed"]]


def select_values(runs, scenario, field):
    """Return the values by system. Any commit but that of 0.3.0 is the current one."""
    values = {system: [] for system in COLOR_BY_SYSTEM}
    for run in runs:
        if run["scenario"] == scenario:
            system = SYSTEM_BY_NAME.get(run["system"], "current")
            if system == "flower":  # It runs one round.
                values[system] += run[field]
            else:
                values[system] += run[field][LATER_ATTEMPTS]
    return {system: items for system, items in values.items() if items}


def draw_bars(axes, title, values_by_system):
    """A bar is the median, and each dot is one measurement."""
    for system, values in values_by_system.items():
        median = statistics.median(values)
        label = f"{system}\n{median:.3g}"
        axes.bar(label, median, color=COLOR_BY_SYSTEM[system])
        axes.plot([label] * len(values), values, "k.", markersize=4)
    axes.set_title(title, fontsize=10)
    axes.spines[["top", "right"]].set_visible(False)


def draw_peer_comparison(runs):
    figure, panels = pyplot.subplots(1, 2, figsize=(7, 3), layout="constrained")
    for axes, measure in zip(panels, ("round", "publish"), strict=True):
        values = select_values(runs, "peer-100x1m", f"{measure}_seconds")
        draw_bars(axes, f"100 sites, 1M parameters: {measure}, s", values)
        axes.set(yscale="log", ylim=(0.1, 100))
    return figure


def main():
    draw_peer_comparison(read_runs()).savefig(ROOT / "docs/images/flower.png", dpi=90)


if __name__ == "__main__":
    main()
