"""The upload phase on varying links, with and without bit planes, in the deterministic simulation.

The slow links are those of `alliance-degraded.toml`. The model and all times are divided by 3.2.
Both variants of a seed get the same rates, counted from the start of each upload phase.
Run `python -m benchmarks.varying_links` in the repository's root.
"""

import argparse
import math
import random
from unittest import mock

from secagg.protocol.rounds import plans
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PARAMETER_COUNT = 24 * 2**18
TIME_SCALE = PARAMETER_COUNT / 20e6
SLOW_RATE = 1.9e6 / 8


def measure_upload_phase(world, varying_count: int, seed: int) -> float:
    """Return the seconds of the next upload phase, in which the first sites' uplinks vary."""

    def change_rate(site, generator: random.Random) -> None:
        if world.phase == "upload":
            site.uplink.bytes_per_second = SLOW_RATE * generator.uniform(0.6, 1.0)
            delay_seconds = generator.expovariate(1 / 45) * TIME_SCALE
            world.scheduler.call_later(delay_seconds, change_rate, site, generator)

    assert world.run_for(2000, lambda: world.phase == "upload")
    started_at = world.now
    for index, site in enumerate(world.sites[:varying_count]):
        change_rate(site, random.Random(1000 * seed + index))
    assert world.run_for(2000, lambda: world.phase != "upload")
    return (world.now - started_at) / TIME_SCALE


def run_case(options: argparse.Namespace, seed: int, *, has_planes: bool) -> float:
    site_count = options.sites
    layout = Layout(
        replica_count=1,
        site_count=site_count,
        sample_size=site_count,
        min_survivors=math.ceil(2 * site_count / 3),
        parameter_count=PARAMETER_COUNT,
        round_seconds=600 * TIME_SCALE,
    )
    min_size = plans.MIN_PLANE_UPLOAD_BYTES if has_planes else math.inf
    with (
        mock.patch.object(plans, "MIN_PLANE_UPLOAD_BYTES", min_size),
        open_world(seed, layout) as world,
    ):
        world.checker.max_error = 2e-4
        for site in world.sites[: options.slow_sites]:
            site.uplink.bytes_per_second = SLOW_RATE
        seconds = measure_upload_phase(world, options.varying_sites, seed)
        world.wait_for_version(1, layout.round_seconds)
        assert len(world.checker.survivor_sets[0]) == site_count
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=range(3))
    parser.add_argument("--sites", type=int, default=45)
    parser.add_argument("--slow-sites", type=int, default=15)
    parser.add_argument("--varying-sites", type=int, default=5)
    options = parser.parse_args()
    print("| Seed | Fixed widths, s | Bit planes, s |")
    for seed in options.seeds:
        cells = (f"{run_case(options, seed, has_planes=item):.0f}" for item in (False, True))
        print("|", seed, "|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
