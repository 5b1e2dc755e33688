"""Draw the plot of docs/performance.md from benchmarks/results. Requires matplotlib.

python benchmarks/plot_results.py
"""

import json
import statistics
from pathlib import Path

from matplotlib import pyplot

ROOT = Path(__file__).parents[1]
COLOR_BY_SYSTEM = {"flower": "tab:orange", "baseline": "tab:gray", "current": "tab:blue"}
LATER_ATTEMPTS = slice(1, None)
"""The first attempt of a run also downloads the whole model."""


def read_runs():
    paths = sorted((ROOT / "benchmarks/results").glob("*.jsonl"))
    runs = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
    return [run for run in runs if run["passed"]]


def select_values(runs, scenario, field):
    """Return the values by system. A system that is named after a commit is the current one."""
    values = {system: [] for system in COLOR_BY_SYSTEM}
    for run in runs:
        if run["scenario"] == scenario:
            system = run["system"] if run["system"] in values else "current"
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
    figure, panels = pyplot.subplots(1, 4, figsize=(11, 3), layout="constrained")
    cells = [(size, measure) for size in ("100x1m", "600x100k") for measure in ("round", "publish")]
    for axes, (size, measure) in zip(panels, cells, strict=True):
        values = select_values(runs, f"peer-{size}", f"{measure}_seconds")
        draw_bars(axes, f"{size}: {measure}, s", values)
        axes.set(yscale="log", ylim=(0.1, 400))
    return figure


def main():
    draw_peer_comparison(read_runs()).savefig(ROOT / "docs/images/flower.png", dpi=90)


if __name__ == "__main__":
    main()
