"""Counted sites and round times with long trainers, in the deterministic simulation.

The model and all links are those of the main job, divided by 38, so every duration is unchanged.
Run `python -m benchmarks.long_trainers` in the repository's root. The script uses only what release
0.3.0 has too, so `PYTHONPATH=. python PATH/long_trainers.py` measures that checkout instead.
"""

import argparse
import asyncio
import dataclasses
import itertools

import numpy as np

from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PARAMETER_COUNT = 2**19
BYTES_PER_MEGABIT = 125_000 * PARAMETER_COUNT / 20e6
LINK_MBPS = [(2, 2)] * 2 + [(20, 5)] * 6 + [(100, 20)] * 9 + [(1000, 1000)] * 3
"""Down and up, slowest first. Site i has the link `i % 20`."""
MIN_RECORDS, MAX_RECORDS = 2_000, 1_000_000


@dataclasses.dataclass(frozen=True)
class Case:
    max_training_seconds: float
    """Of the largest site. The time is linear in the records, and 10 s for the smallest."""
    slow_sites: str = "any"
    """Which sites have the slowest links: `any`, `small` or `large` ones."""
    has_uniform_records: bool = False
    """Otherwise they are log-uniform, and few sites train long."""


CASES = {
    "main": Case(60),
    "180": Case(180, "small"),
    "300": Case(300, "small"),
    "500": Case(500),
    "500-small-slow": Case(500, "small"),
    "500-large-slow": Case(500, "large"),
    "500-uniform": Case(500, "small", has_uniform_records=True),
    "550": Case(550, "small"),
}


def list_sample_counts(case: Case, site_count: int, seed: int) -> list[int]:
    space = np.linspace if case.has_uniform_records else np.geomspace
    counts = space(MIN_RECORDS, MAX_RECORDS, site_count).astype(int).tolist()
    if case.slow_sites == "any":
        return np.random.default_rng(seed).permutation(counts).tolist()
    counts.sort(reverse=case.slow_sites == "large")
    ranks = np.argsort(np.argsort(np.arange(site_count) % len(LINK_MBPS), kind="stable"))
    return [counts[rank] for rank in ranks]


def run_case(case: Case, site_count: int, version_count: int, seed: int) -> str:
    layout = Layout(
        replica_count=1,
        site_count=site_count,
        sample_size=len(LINK_MBPS),
        min_survivors=14,
        parameter_count=PARAMETER_COUNT,
        round_seconds=600,
    )
    counts = list_sample_counts(case, site_count, seed)
    with open_world(seed, layout) as world:
        checker, workload = world.checker, world.workload
        checker.is_abort_allowed = checker.is_exclusion_allowed = True
        checker.max_error = 2e-4
        create_result, produce_update = workload.create_result, workload.produce_update

        async def train(index, model, context):
            seconds = np.interp(
                counts[index], (MIN_RECORDS, MAX_RECORDS), (10, case.max_training_seconds)
            )
            await asyncio.sleep(float(seconds))
            return await produce_update(index, model, context)

        workload.produce_update = train
        workload.create_result = lambda index, *arguments: dataclasses.replace(
            create_result(index, *arguments), sample_count=counts[index]
        )
        for site, (down_mbps, up_mbps) in zip(world.sites, itertools.cycle(LINK_MBPS)):
            site.downlink.bytes_per_second = down_mbps * BYTES_PER_MEGABIT
            site.uplink.bytes_per_second = up_mbps * BYTES_PER_MEGABIT
        world.run_for(1800 * version_count, lambda: checker.head_version >= version_count)
    cells = []
    for _, group in itertools.groupby(checker.attempts, lambda record: record.base_version):
        records = list(group)
        seconds = records[-1].ended_at - records[0].opened_at
        counted = records[-1].survivor_count if records[-1].version else "none"
        cells.append(f"{seconds:.0f} s, {counted}" + "*" * (len(records) - 1))
    return " | ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--sites", type=int, default=len(LINK_MBPS))
    parser.add_argument("--versions", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    print("For each round: its duration, the counted sites of 20, and a star for each abort")
    for name in options.cases:
        result = run_case(CASES[name], options.sites, options.versions, options.seed)
        print(f"| {name} | {result} |", flush=True)


if __name__ == "__main__":
    main()
