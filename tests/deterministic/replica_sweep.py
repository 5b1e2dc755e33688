"""The main job's rounds before, during and after one replica's fault, in virtual time.

    python -m tests.deterministic.replica_sweep follower:link=250 leader:disk=2@200 --jobs 2

A point is `TARGET:RESOURCE=VALUE[@SECONDS]`. The fault starts that long after the second round's
opening, and ends with its version. `link` is in Mbps at full size, `disk` is the seconds of an
fsync, `mibps` caps the disk at 100 IOPS and that many MiB a second, `cpu` is a factor, and
`cut` isolates the replica for that many seconds.
"""

import argparse
import concurrent.futures
import functools
import gc
import re

from tests.deterministic.disk import HEALTHY_FSYNC_SECONDS
from tests.deterministic.scaled_job import NODE_MBPS, open_scaled_job

POINTS = (
    f"follower:link={NODE_MBPS}",
    *(f"follower:link={mbps}" for mbps in (50, 150, 250, 400, 700)),
    *(f"leader:link={mbps}" for mbps in (50, 250, 400)),
    "follower:link=50@250",
    "follower:link=250@200",
    "leader:link=100@300",
    "follower:disk=0.8",
    "leader:disk=0.8",
    "leader:disk=3",
    "leader:mibps=8",
    "follower:mibps=20",
    "follower:cpu=300",
    "leader:cut=200@280",
)
_POINT_PATTERN = re.compile(r"(leader|follower):(link|disk|mibps|cpu|cut)=([\d.]+)(?:@([\d.]+))?")


def run_point(point, seed=0, round_count=3, **options):
    """Return the index of the affected node, and each round's result."""
    target, resource, value, delay_seconds = _POINT_PATTERN.fullmatch(point).groups("0")
    with open_scaled_job(seed, **options) as job:
        world, nodes = job.world, []

        def start_fault():
            followers = [node for node in world.nodes if node is not world.leader]
            node = world.leader if target == "leader" else followers[seed % len(followers)]
            nodes.append(node)
            if resource == "link":
                job.set_node_mbps(node, float(value))
            elif resource == "disk":
                node.disk.fsync_seconds = float(value)
            elif resource == "mibps":
                job.set_disk_mibps(node, float(value))
            elif resource == "cpu":
                node.cpu_slowdown = float(value)
            else:
                node.isolate(float(value))

        results = [job.run_round()]
        world.scheduler.call_later(float(delay_seconds), start_fault)
        results.append(job.run_round())
        if not nodes:
            raise ValueError(f"point={point!r} starts after the round's {results[1].seconds:.0f} s")
        job.set_node_mbps(nodes[0], NODE_MBPS)
        job.set_disk_mibps(nodes[0], None)
        nodes[0].disk.fsync_seconds, nodes[0].cpu_slowdown = HEALTHY_FSYNC_SECONDS, 1.0
        results += [job.run_round() for _ in range(round_count - 2)]
        return world.nodes.index(nodes[0]), results


def format_round(result, node_index):
    def format_nodes(values):
        return "/".join(f"{item:.0f}" + "!" * (i == node_index) for i, item in enumerate(values))

    return (
        f"{result.seconds:.0f} s{'*' * result.abort_count}{' early' * result.has_early_plan}; "
        f"{result.cut_off_count} cut off; {result.uploaded_gigabytes:.1f} GB up; "
        f"in {format_nodes(result.received_gigabytes)}; out {format_nodes(result.sent_gigabytes)}; "
        f"{result.move_count} moves"
    )


def describe_point(point, **options):
    gc.freeze()
    try:
        node_index, results = run_point(point, **options)
    except Exception as error:
        return f"| {point} | {type(error).__name__}: {error} |"
    return f"| {point} | {' | '.join(format_round(item, node_index) for item in results[1:])} |"


def main():
    parser = argparse.ArgumentParser(prog=f"python -m {__spec__.name}", description=__doc__)
    parser.add_argument("points", nargs="*", default=POINTS)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=3, dest="round_count")
    parser.add_argument("--sample-size", type=int, default=40)
    parser.add_argument("--sites", type=int, default=60, dest="site_count")
    parser.add_argument("--log-level")
    options = vars(parser.parse_args())
    points, job_count = options.pop("points"), options.pop("jobs")
    print("The second and later rounds. A star is an abort, and ! marks the affected node.")
    with concurrent.futures.ProcessPoolExecutor(job_count, max_tasks_per_child=1) as executor:
        for line in executor.map(functools.partial(describe_point, **options), points):
            print(line, flush=True)


if __name__ == "__main__":
    main()
