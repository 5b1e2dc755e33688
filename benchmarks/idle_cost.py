"""What three replicas use while all sites are connected and no model bytes move.

python -m benchmarks.idle_cost [--sites 2400] [--seconds 45] [--period idle]

It reports the cores and the wake-ups of each role, and the traffic between idle replicas. The
period is the pause between two rounds of 600 s, a whole round, the report phase while the sampled
sites train, or the upload phase while they send a small model over very slow links.
"""

import argparse
import asyncio
import contextlib
import struct
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import psutil

from benchmarks.cluster_control import PROCESS_ROLES, ClusterControl, run_script
from secagg.protocol.operations import ChangeSettings, ClusterStatus
from secagg.protocol.settings import Settings
from secagg.simulation.nodes.socket_diagnostics import iterate_connections

SETTLING_SECONDS = 20.0
STATUS_POLL_SECONDS = 2.0
PHASE_PERIODS = ("report", "upload")
UPLOAD_PARAMETER_COUNT = 600_000
ROLES = (*PROCESS_ROLES, "supervisor")
PORT_NAMES = ("core", "peer", "supervisor", "etcd_peer")
HEADER_BYTES = 66
"""Of Ethernet, IPv4 and TCP with timestamps."""
TCP_INFO_COUNTS = struct.Struct("=120xQQII")
"""tcpi_bytes_acked, tcpi_bytes_received, tcpi_segs_out and tcpi_segs_in."""


def read_counters(control: ClusterControl) -> Counter[tuple[str, str]]:
    """Return the totals so far, by quantity and role, and the bytes by connection and port."""
    counters: Counter[tuple[str, str]] = Counter()
    for role in ROLES:
        for name in control.names:
            for process in control.list_processes(name, role):
                counters["cpu_seconds", role] += sum(process.cpu_times()[:2])
                for thread in process.threads():
                    with contextlib.suppress(psutil.NoSuchProcess):
                        switches = psutil.Process(thread.id).num_ctx_switches()
                        counters["wake_ups", role] += switches.voluntary
    for port_name in PORT_NAMES:
        nodes = control.cluster.nodes.values()
        ports = [getattr(node.config.listen_ports, port_name) for node in nodes]
        for cookie, tcp_info in iterate_connections(ports):
            sent, received, *packet_counts = TCP_INFO_COUNTS.unpack_from(tcp_info)
            counters[cookie.hex(), port_name] = sent + received + HEADER_BYTES * sum(packet_counts)
    return counters


def print_rates(title: str, rates: dict[str, float], digit_count: int) -> None:
    parts = ", ".join(f"{name} {value:.{digit_count}f}" for name, value in rates.items())
    print(f"{sum(rates.values()):.{digit_count}f} {title}: {parts}", flush=True)


@contextlib.contextmanager
def measure_rates(control: ClusterControl, period: str) -> Iterator[None]:
    before, started_at = read_counters(control), time.monotonic()
    yield
    after, seconds = read_counters(control), time.monotonic() - started_at
    for (cookie, name), byte_count in list(after.items()):
        if name in PORT_NAMES and cookie not in ("cpu_seconds", "wake_ups"):
            after["bytes", name] += byte_count - before[cookie, name]

    def get_rates(quantity: str, names: tuple[str, ...], factor: float = 1.0) -> dict[str, float]:
        changes = {name: after[quantity, name] - before[quantity, name] for name in names}
        return {name: change * factor / seconds for name, change in changes.items()}

    print_rates(f"cores for {seconds:.0f} s", get_rates("cpu_seconds", ROLES), 3)
    print_rates("wake-ups a second", get_rates("wake_ups", ROLES), 0)
    if period == "idle":  # A round closes connections, whose bytes the kernel no longer reports.
        title = "GB a day, with the connections from each node to itself"
        print_rates(title, get_rates("bytes", PORT_NAMES, 86_400 / 1e9), 2)


def create_scenario(site_count: int, period: str, phase_seconds: float) -> str:
    train_seconds = {"report": phase_seconds, "round": 60}.get(period, 0)
    parameter_count = UPLOAD_PARAMETER_COUNT if period == "upload" else 1000
    up_mbps = 20 * parameter_count / phase_seconds / 1e6  # A plan has about 20 bits a parameter.
    links = f"links = [{{fraction = 1.0, down_mbps = 100, up_mbps = {up_mbps}}}]\n"
    return (
        f"versions = {1 if period in PHASE_PERIODS else 2}\n"
        f"federation = {{sites = {site_count}, sample_size = {site_count // 4}}}\n"
        f"model = {{parameters = {parameter_count}}}\n"
        "timing = {round_seconds = 600, back_to_back = false, "
        f"train_seconds = [{train_seconds}, {train_seconds}]}}\n"
        "settings = {worker_count = 5}\n"
    ) + (links if period == "upload" else "")


async def poll_status(control: ClusterControl, condition: Callable[[ClusterStatus], bool]) -> None:
    """A status of 2,400 sites takes the leader several milliseconds, so polls are rare."""
    while not condition(await control.client.get_status()):
        await asyncio.sleep(STATUS_POLL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=2400)
    parser.add_argument("--seconds", type=float, default=45.0)
    parser.add_argument("--period", choices=("idle", "round", *PHASE_PERIODS), default="idle")
    arguments = parser.parse_args()
    period, seconds = arguments.period, arguments.seconds

    async def measure_phase(control: ClusterControl) -> None:
        await control.train_until(1)
        await poll_status(control, lambda item: bool(item.attempt and item.attempt.phase == period))
        await asyncio.sleep(SETTLING_SECONDS)
        with measure_rates(control, period):
            await asyncio.sleep(seconds)

    async def measure_after_version(control: ClusterControl) -> None:
        await control.train_until(2)
        await poll_status(control, lambda status: status.head_version >= 1)
        await asyncio.sleep(SETTLING_SECONDS)
        with measure_rates(control, period):
            await asyncio.sleep(600 if period == "round" else seconds)
        await control.client.send_command(
            ChangeSettings(Settings(back_to_back=True), ("back_to_back",))
        )

    scenario = create_scenario(arguments.sites, period, 2 * SETTLING_SECONDS + seconds)
    script = measure_phase if period in PHASE_PERIODS else measure_after_version
    with tempfile.TemporaryDirectory() as log_directory:
        run_script(scenario, script, Path(log_directory))


if __name__ == "__main__":
    main()
