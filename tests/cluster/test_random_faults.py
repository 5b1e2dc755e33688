"""Seeded random kills, pauses, wipes and rollbacks under a continuous writer."""

import asyncio
import contextlib
import itertools
import os
import random
import signal
import threading
import time

import pytest

from secagg.errors import UnavailableError
from tests.support.replica_group import (
    create_replicas,
    kill_replicas,
    start_replicas,
    wait_until,
)

FAULT_COUNT = int(os.environ.get("SECAGG_TEST_FAULT_COUNT", "8"))


async def write_keys(replica, acknowledged_keys, stop_requested):
    async with replica.create_client() as client:
        for index in itertools.count():
            if stop_requested.is_set():
                return
            key = f"{replica.path.name}/{index}"
            with contextlib.suppress(UnavailableError):
                await replica.request_child(client, "POST", {key: b""})
                acknowledged_keys.append(key)
            await asyncio.sleep(0.01)


def inject_fault(replicas, generator):
    minority = generator.sample(replicas, generator.randint(1, len(replicas) // 2))
    others = [replica for replica in replicas if replica not in minority]
    fault = generator.choice(["kill", "pause", "wipe", "file_copy", "block_snapshot"])
    print(time.strftime("%X"), fault, [replica.path.name for replica in minority])
    if fault == "pause":
        for signal_number in (signal.SIGSTOP, signal.SIGCONT):
            for replica in minority:
                replica.send_signal(signal_number)
            time.sleep(generator.uniform(0, 2))
        return
    if fault in ("file_copy", "block_snapshot"):
        for replica in minority:
            replica.copy_disk()
        time.sleep(generator.uniform(0, 0.5))
    targets = minority + generator.sample(others, generator.randint(0, len(others)))
    kill_replicas(*targets)
    for replica in minority:
        if fault == "wipe":
            replica.wipe_disk()
        elif fault != "kill":
            replica.restore_disk()
    generator.shuffle(targets)
    start_replicas(*targets)


@pytest.mark.parametrize(("replica_count", "seed"), [(3, 1), (3, 2), (5, 3)])
def test_no_acknowledged_write_is_lost(tmp_path, replica_count, seed):
    generator = random.Random(seed)
    acknowledged_keys = []
    stop_requested = threading.Event()
    with create_replicas(tmp_path, replica_count) as replicas:
        start_replicas(*replicas)
        writers = [write_keys(replica, acknowledged_keys, stop_requested) for replica in replicas]
        threads = [threading.Thread(target=asyncio.run, args=(writer,)) for writer in writers]
        for thread in threads:
            thread.start()
        try:
            for _ in range(FAULT_COUNT):
                inject_fault(replicas, generator)
                count = len(acknowledged_keys)
                wait_until(lambda c=count: len(acknowledged_keys) > c + 10, "writes resume")
        finally:
            stop_requested.set()
            for thread in threads:
                thread.join()
        for replica in replicas:
            assert not set(acknowledged_keys) - replica.read_values().keys()
