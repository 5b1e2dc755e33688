"""The cores that three replicas use between two rounds of 600 s, while all sites are connected.

python -m benchmarks.idle_cost [--sites 2400] [--seconds 45]
"""

import argparse
import asyncio
import tempfile
from pathlib import Path

from benchmarks.cluster_control import PROCESS_ROLES, ClusterControl, run_script
from secagg.protocol.operations import ChangeSettings
from secagg.protocol.settings import Settings

SETTLING_SECONDS = 20.0


def read_cpu_seconds(control: ClusterControl, role: str) -> float:
    processes = (item for name in control.names for item in control.list_processes(name, role))
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=2400)
    parser.add_argument("--seconds", type=float, default=45.0)
    arguments = parser.parse_args()
    scenario = (
        "versions = 2\n"
        f"federation = {{sites = {arguments.sites}, sample_size = {arguments.sites // 4}}}\n"
        "model = {parameters = 1000}\n"
        "timing = {round_seconds = 600, back_to_back = false}\n"
        "settings = {worker_count = 5}\n"
    )

    async def measure_cores(control: ClusterControl) -> None:
        await control.train_until(2)
        await control.wait_for_version(1)
        await asyncio.sleep(SETTLING_SECONDS)
        roles = (*PROCESS_ROLES, "supervisor")
        before = {role: read_cpu_seconds(control, role) for role in roles}
        await asyncio.sleep(arguments.seconds)
        cores = {
            role: (read_cpu_seconds(control, role) - before[role]) / arguments.seconds
            for role in roles
        }
        parts = ", ".join(f"{role} {value:.3f}" for role, value in cores.items())
        print(f"{sum(cores.values()):.3f} cores: {parts}", flush=True)
        await control.client.send_command(
            ChangeSettings(Settings(back_to_back=True), ("back_to_back",))
        )

    with tempfile.TemporaryDirectory() as log_directory:
        run_script(scenario, measure_cores, Path(log_directory))


if __name__ == "__main__":
    main()
