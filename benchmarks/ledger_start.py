"""Measure the start time, the memory and the reads of a core with a long ledger.

Usage: python benchmarks/ledger_start.py DIRECTORY [--version-count 52560] [--state-bytes 20000]
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.protocol.rounds.state import get_attempt_key, get_version_key
from secagg.protocol.rounds.transitions import RETAINED_ATTEMPT_COUNT
from secagg.storage.files import evict_cached_pages
from secagg.storage.ledger.directory import LedgerDirectory
from secagg.storage.ledger.entry import Entry, create_successor

RECORD_BYTES = 500


def write_ledger(directory, version_count, state_bytes):
    state, record = os.urandom(state_bytes), os.urandom(RECORD_BYTES)
    entry = Entry(generation=0, offset=1, members=("a", "b", "c"), state=state)
    for version in range(1, version_count + 1):
        records = {get_version_key(version): record, get_attempt_key(version): record}
        expired_attempt = version - RETAINED_ATTEMPT_COUNT
        deleted_keys = [get_attempt_key(expired_attempt)] if expired_attempt > 0 else []
        entry = create_successor(entry, state, records, deleted_keys)
        directory.list_paths(entry.id)[0].write_bytes(entry.encoded)
    directory.write_released(entry.id)


def evict_files(path):
    for file_path in path.iterdir():
        with file_path.open("rb") as file:
            os.fsync(file.fileno())
            evict_cached_pages(file.fileno())


def read_resident_megabytes():
    return int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 1e6


async def measure_start(directory, label):
    peers = SimpleNamespace(config=SimpleNamespace(name="a", replicas="abc"))
    ledger = LedgerReplica(directory, peers, None)
    megabytes, started_at = read_resident_megabytes(), time.perf_counter()
    await ledger.load_directory()
    loaded_at = time.perf_counter()
    megabytes = read_resident_megabytes() - megabytes
    records = await ledger.list_records(get_version_key(1), get_version_key(10**9), 1000)
    print(
        f"{label}: start {loaded_at - started_at:.2f} s, {megabytes:+.0f} MB resident, "
        f"{len(records)} manifests in {1000 * (time.perf_counter() - loaded_at):.0f} ms"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk to measure")
    parser.add_argument("--version-count", type=int, default=52_560)
    parser.add_argument("--state-bytes", type=int, default=20_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = LedgerDirectory(Path(name))
        write_ledger(directory, arguments.version_count, arguments.state_bytes)
        asyncio.run(measure_start(directory, "cached"))
        evict_files(directory.path)
        asyncio.run(measure_start(directory, "uncached"))


if __name__ == "__main__":
    main()
