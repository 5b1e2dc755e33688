"""Measure joins, rebuilds, and what its removal costs a replica that only paused.

Usage, in the root of the checkout: PYTHONPATH=. python benchmarks/replica_restarts.py DIRECTORY

Three replicas run on loopback. Times include starting Python, and end once a client can tell.
"""

import asyncio
import contextlib
import io
import os
import statistics
import sys
import tempfile
import time
from pathlib import Path

from secagg.cluster.status import read_supervisor_status
from tests.integration.deployment import Deployment
from tests.support.ledger_files import read_head
from tests.support.replica_group import Replica, wait_until

RUN_COUNT = 6
LONG_LOG_ENTRY_COUNT = 6000
LONG_LOG_ENTRY_BYTES = 20_000


def print_times(description, measure):
    times = [measure() for _ in range(RUN_COUNT)]
    print(
        f"{description}: median {statistics.median(times):.2f} s, "
        f"{min(times):.2f} to {max(times):.2f} s",
        file=sys.stderr,
    )


def measure_deployment(deployment):
    cluster = deployment.cluster
    names = list(cluster.nodes)

    def get_follower_name():
        leader_name = deployment.get_status().leader
        return next(name for name in names if name != leader_name)

    def list_members():
        return read_head(cluster.nodes[deployment.get_status().leader]).members

    def wait_until_serving(names):
        for name in names:
            node = cluster.nodes[name]
            wait_until(lambda n=node: read_supervisor_status(n).state == "serving", "it serves")
        deployment.wait_for_status(
            lambda status: {*names} <= {node.name for node in status.nodes if node.is_connected},
            "they follow a leader",
        )

    def measure_restart(restarted_names):
        cluster.kill_nodes(*restarted_names)
        start_time = time.perf_counter()
        cluster.start_nodes(*restarted_names)
        wait_until_serving(restarted_names)
        return time.perf_counter() - start_time

    def publish_without(name):
        version = deployment.get_status().head_version + 1
        deployment.change_settings(max_versions=version)
        deployment.wait_for_version(version)
        wait_until(lambda: name not in list_members(), "the replica is removed")

    def measure_pause():
        cluster.pause_nodes(name := get_follower_name())
        publish_without(name)
        node = cluster.nodes[deployment.get_status().leader]
        start_time = time.perf_counter()
        cluster.resume_nodes(name)
        wait_until(lambda: name in read_head(node).members, "the replica is added")
        seconds = time.perf_counter() - start_time
        wait_until_serving(names)
        return seconds

    async def fill_log(gateway):
        request = {"key": b"filler", "value": os.urandom(LONG_LOG_ENTRY_BYTES)}
        for _ in range(LONG_LOG_ENTRY_COUNT // 20):
            await asyncio.gather(*(gateway.call_method("kv/put", request) for _ in range(20)))

    deployment.start_training()
    deployment.wait_for_version(1)
    print_times("Restart of one replica", lambda: measure_restart([get_follower_name()]))
    print_times("Restart of all replicas", lambda: measure_restart(names))
    print_times("From the end of a pause until it is a member again", measure_pause)
    Replica(cluster.nodes[names[0]].path).call_gateway(fill_log)
    print_times("Restart of one beside a long log", lambda: measure_restart([get_follower_name()]))
    cluster.kill_nodes(names[0])
    publish_without(names[0])
    print_times("Restart of one while another is lost", lambda: measure_restart(names[1:2]))


if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory,
        contextlib.redirect_stdout(io.StringIO()),  # The deployment prints its logs.
        Deployment(Path(directory, "federation"), replica_count=3) as deployment,
    ):
        measure_deployment(deployment)
