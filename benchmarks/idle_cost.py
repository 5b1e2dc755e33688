"""What three replicas use while all sites are connected and no model bytes move.

python -m benchmarks.idle_cost [--sites 2400] [--seconds 45] [--period idle]

It reports the cores and the wake-ups of each role, and the traffic between idle replicas. The
period is the pause between two rounds of 600 s, an attempt without training and the time after
it, a whole round, the report phase while the sampled sites train, or the upload phase while they
send a small model over very slow links.
"""

import argparse
import asyncio
import contextlib
import itertools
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
from secagg.simulation import director
from secagg.simulation.nodes.socket_diagnostics import iterate_connections

SETTLING_SECONDS = 60.0
"""Sites return to their home nodes meanwhile."""
MONITORING_SECONDS = 15.0
"""The simulator then asks for the status as often as Prometheus would, not every second."""
VERSION_COUNT = 3
"""The second is measured, and the third keeps the sites running meanwhile."""
STATUS_POLL_SECONDS = 2.0
PHASE_PERIODS = ("report", "upload")
UPLOAD_PARAMETER_COUNT = 600_000
ROLES = (*PROCESS_ROLES, "supervisor")
PORT_NAMES = ("core", "peer", "supervisor", "etcd_peer")
HEADER_BYTES = 66
"""Of Ethernet, IPv4 and TCP with timestamps."""
TCP_INFO_COUNTS = struct.Struct("=120xQQII")
"""tcpi_bytes_acked, tcpi_bytes_received, tcpi_segs_out and tcpi_segs_in."""


def read_process_counters(control: ClusterControl) -> Counter[tuple[str, str]]:
    """Return the totals so far, by quantity and role."""
    counters: Counter[tuple[str, str]] = Counter()
    for role, name in itertools.product(ROLES, control.names):
        for process in control.list_processes(name, role):
            counters["cpu_seconds", role] += sum(process.cpu_times()[:2])
            for thread in process.threads():
                with contextlib.suppress(psutil.NoSuchProcess):
                    switches = psutil.Process(thread.id).num_ctx_switches()
                    counters["wake_ups", role] += switches.voluntary
    return counters


def read_byte_counts(control: ClusterControl) -> Counter[tuple[str, bytes]]:
    """Return those of the open connections between two nodes, by port name and cookie."""
    byte_counts: Counter[tuple[str, bytes]] = Counter()
    for name, node in control.cluster.nodes.items():
        processes = control.list_processes(name, *ROLES)
        own_ports = {item.laddr.port for process in processes for item in process.net_connections()}
        for port_name in PORT_NAMES:
            port = getattr(node.config.listen_ports, port_name)
            for cookie, remote_port, tcp_info in iterate_connections([port]):
                sent, received, *packet_counts = TCP_INFO_COUNTS.unpack_from(tcp_info)
                if remote_port not in own_ports:
                    header_bytes = HEADER_BYTES * sum(packet_counts)
                    byte_counts[port_name, cookie] = sent + received + header_bytes
    return byte_counts


def print_rates(title: str, rates: dict[str, float], digit_count: int) -> None:
    parts = ", ".join(f"{name} {value:.{digit_count}f}" for name, value in rates.items())
    print(f"{sum(rates.values()):.{digit_count}f} {title}: {parts}", flush=True)


@contextlib.contextmanager
def measure_rates(control: ClusterControl, period: str) -> Iterator[None]:
    first_bytes = read_byte_counts(control)
    first_counters, started_at = read_process_counters(control), time.monotonic()
    yield
    counters = read_process_counters(control) - first_counters
    seconds = time.monotonic() - started_at
    cores = {role: counters["cpu_seconds", role] / seconds for role in ROLES}
    print_rates(f"cores for {seconds:.0f} s", cores, 3)
    wake_rates = {role: counters["wake_ups", role] / seconds for role in ROLES}
    print_rates("wake-ups a second", wake_rates, 0)
    if period == "idle":  # A round closes connections, whose bytes the kernel no longer reports.
        gigabytes = dict.fromkeys(PORT_NAMES, 0.0)
        for (port_name, _), byte_count in (read_byte_counts(control) - first_bytes).items():
            gigabytes[port_name] += byte_count / 1e9 * 86_400 / seconds
        print_rates("GB a day between the replicas", gigabytes, 2)


def create_scenario(site_count: int, period: str, phase_seconds: float) -> str:
    train_seconds = {"report": phase_seconds, "round": 60}.get(period, 0)
    parameter_count = UPLOAD_PARAMETER_COUNT if period == "upload" else 1000
    up_mbps = 20 * parameter_count / phase_seconds / 1e6  # A plan has about 20 bits a parameter.
    links = f"links = [{{fraction = 1.0, down_mbps = 100, up_mbps = {up_mbps}}}]\n"
    return (
        f"versions = {1 if period in PHASE_PERIODS else VERSION_COUNT}\n"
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


async def open_next_attempt(control: ClusterControl) -> None:
    await control.client.send_command(
        ChangeSettings(Settings(back_to_back=True), ("back_to_back",))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=2400)
    parser.add_argument("--seconds", type=float, default=90.0)
    parser.add_argument(
        "--period", choices=("idle", "attempt", "round", *PHASE_PERIODS), default="idle"
    )
    arguments = parser.parse_args()
    period, seconds = arguments.period, arguments.seconds

    async def measure_phase(control: ClusterControl) -> None:
        await control.train_until(2)  # Otherwise no next sample is announced.
        await poll_status(control, lambda item: bool(item.attempt and item.attempt.phase == period))
        await asyncio.sleep(SETTLING_SECONDS)
        with measure_rates(control, period):
            await asyncio.sleep(seconds)

    async def measure_after_version(control: ClusterControl) -> None:
        await control.train_until(2)
        await poll_status(control, lambda status: status.head_version >= 1)
        await asyncio.sleep(SETTLING_SECONDS)
        with measure_rates(control, period):
            if period == "attempt":
                await open_next_attempt(control)
            await asyncio.sleep(600 if period == "round" else seconds)
        await control.train_until(VERSION_COUNT)
        await open_next_attempt(control)

    director._MAX_POLLED_SITES_PER_SECOND = arguments.sites // 4 / MONITORING_SECONDS
    scenario = create_scenario(arguments.sites, period, 2 * SETTLING_SECONDS + seconds)
    script = measure_phase if period in PHASE_PERIODS else measure_after_version
    with tempfile.TemporaryDirectory() as log_directory:
        run_script(scenario, script, Path(log_directory))


if __name__ == "__main__":
    main()
