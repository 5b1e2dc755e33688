"""Runs one machine's part of a scenario, and exits after the last version.

The machines communicate only through the federation. Each writes its history and its resource
usage to the output directory, and report.py merges those. Their clocks must agree.
"""

import argparse
import asyncio
import contextlib
import json
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import msgspec
import psutil
import safetensors.numpy
from shaping import get_first_port, get_segment_bytes, shape_links

from secagg.administration.authority.record import read_authority_state
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.administration.settings import apply_settings
from secagg.concurrency import get_core_count
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.kernel import get_backend_name
from secagg.protocol.operations import ChangeSettings
from secagg.simulation.audit import audit_versions
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.nodes.resource_usage import ResourceUsage, measure_groups
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import Channel, EndAttempt, StartSites, StopSites
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import read_scenario
from secagg.simulation.workload.synthetic_updates import SyntheticSource
from secagg.storage.blobs import BlobStore

SAMPLE_SECONDS = 0.2
POLL_SECONDS = 4.0
"""Each status costs the leader about 10 ms with 2,400 sites."""
LOG_POLL_SECONDS = 0.05
SITE_EXIT_DELAY_SECONDS = 2.0
NODE_EXIT_DELAY_SECONDS = 3 * POLL_SECONDS
RESTART_DELAY_SECONDS = 120.0


class Machine:
    def __init__(self, options, groups):
        self.options, self.groups, self.directory = options, groups, groups.temporary_directory
        self.scenario, self.history = read_scenario(options.scenario), events.History()
        self.samples = []
        excluded = [] if options.sites else ["--exclude=federation/sites"]
        subprocess.run(["tar", "-xf", options.archive, "-C", self.directory, *excluded], check=True)
        self.federation = FederationDirectory(self.directory / "federation")
        self.client = ClusterClient(self.federation.path, timeout_seconds=5.0)

    async def iterate_statuses(self):
        while True:
            with contextlib.suppress(UnavailableError):
                status = await self.client.get_status()
                yield status
                last_attempt = status.last_attempt.attempt if status.last_attempt else 0
                if (
                    status.head_version >= self.scenario.versions
                    or last_attempt >= self.scenario.attempt_limit
                ):
                    return
            await asyncio.sleep(POLL_SECONDS)

    async def sample_usage(self, measure_usage):
        while True:
            usage, times = await asyncio.to_thread(measure_usage), psutil.cpu_times()
            busy_seconds = times.user + times.system + times.irq + times.softirq
            used_bytes = shutil.disk_usage(self.directory).used
            interface = psutil.net_io_counters(pernic=True)[self.options.device]
            self.samples.append(
                (
                    time.time(),
                    usage.cpu_seconds,
                    usage.rss_bytes,
                    busy_seconds,
                    used_bytes,
                    usage.anonymous_bytes,
                    interface.bytes_recv,
                    interface.bytes_sent,
                )
            )
            await asyncio.sleep(SAMPLE_SECONDS)

    async def run_nodes(self):
        model = safetensors.numpy.save(SyntheticSource(self.scenario).create_initial_model())
        with LocalCluster(self.federation.path, process_groups=self.groups) as cluster:
            for name in self.options.nodes:
                if cluster.nodes[name].config.is_replica:
                    BlobStore(cluster.nodes[name].blob_directory).write_blob(0, model)
            cluster.start_nodes(*self.options.nodes)
            tasks = [asyncio.create_task(self.sample_usage(cluster.measure_usage))]
            if self.options.kill_in_attempt:
                tasks.append(asyncio.create_task(self.kill_during_upload(cluster)))
            if self.options.kill_in_reveal:
                tasks.append(asyncio.create_task(self.kill_during_reveal(cluster)))
            if self.options.control:
                await self.control_training()
            else:
                async for _ in self.iterate_statuses():
                    pass
            await asyncio.sleep(NODE_EXIT_DELAY_SECONDS)
            for task in tasks:
                task.cancel()
        self.history.append_event(events.StorageMeasured(cluster.measure_stored_bytes()))

    async def kill_during_upload(self, cluster):
        """Kill this node if it is the target once that fraction of the sample is committed."""
        [name], options = self.options.nodes, self.options
        leader_name = None
        async for status in self.iterate_statuses():
            attempt = status.attempt
            committed_count = attempt.site_counts.get("committed", 0) if attempt else 0
            is_due = committed_count >= options.kill_progress * self.scenario.federation.sample_size
            if is_due and attempt.attempt == options.kill_in_attempt:
                break
            leader_name = status.leader  # A later status may already name its successor.
        if options.kill_only_leader and leader_name != name:
            return
        cluster.kill_nodes(name)
        event = events.FaultInjected(len(self.scenario.faults), (name,), options.kill_progress)
        self.history.append_event(event)
        print(f"killed {name} with {committed_count} committed uploads", flush=True)
        if options.kill_only_leader:
            await asyncio.sleep(RESTART_DELAY_SECONDS)
            await asyncio.to_thread(cluster.start_nodes, name)

    async def kill_during_reveal(self, cluster):
        """Only the leader logs a phase. Polling its status this often would load it."""
        [name] = self.options.nodes
        line = f"attempt {self.options.kill_in_reveal} is in phase reveal"
        [log_path] = self.federation.path.glob("*.log")
        while line not in log_path.read_text():
            await asyncio.sleep(LOG_POLL_SECONDS)
        cluster.kill_nodes(name)
        self.history.append_event(events.FaultInjected(len(self.scenario.faults), (name,), 1.0))
        await asyncio.sleep(POLL_SECONDS)
        await asyncio.to_thread(cluster.start_nodes, name)

    async def control_training(self):
        """Resume training once all nodes and sites are connected, and record its outcome."""
        scenario, printed_at = self.scenario, 0.0
        async for status in self.iterate_statuses():
            node_count = sum(node.is_connected for node in status.nodes)
            if time.time() > printed_at + 10:
                printed_at = time.time()
                progress = status.attempt and (status.attempt.phase, status.attempt.site_counts)
                print(time.strftime("%T"), node_count, status.connected_site_count, progress)
            if (
                status.settings.paused
                and node_count >= self.options.control
                and status.connected_site_count >= scenario.federation.sites
            ):
                await asyncio.sleep(3)  # The sites move to the aggregators that were announced.
                values = {"max_versions": scenario.versions, "paused": False}
                settings = apply_settings(status.settings, scenario.merge_settings() | values)
                await self.client.send_command(ChangeSettings(settings))
        for record in await self.client.list_attempts():
            self.history.append_event(events.AttemptEnded(record))
        chain = await self.client.list_manifests()
        self.history.append_event(events.ChainListed(tuple(item.digest for item in chain)))
        for item in chain:
            self.history.append_event(events.ManifestSeen(item.digest, item.manifest))

    async def run_sites(self):
        sites = range(self.scenario.federation.sites)
        link_indexes = Population(self.scenario).link_indexes
        if self.options.link is not None:
            sites = [site for site in sites if link_indexes[site] == self.options.link]
        machine_index, machine_count = self.options.sites
        sites = sites[machine_index::machine_count]
        policy = read_authority_state(self.federation.authority_path).policy
        parameters = {policy.job: policy.parameters}
        process_count, channels, process_ids = min(get_core_count(), len(sites)), [], set()
        socket_limits = [(self.options.max_segment_bytes, 0)] * process_count
        if self.options.shape:
            links = [self.scenario.links[link_indexes[site]] for site in sites]
            shape_links(self.options.device, links)
            process_count = len(sites)
            socket_limits = [
                (get_segment_bytes(link), get_first_port(index)) for index, link in enumerate(links)
            ]
        await anext(self.iterate_statuses())
        for index in range(process_count):
            channel, process_id = await self.start_site_process(*socket_limits[index])
            indexes = tuple(sites[index::process_count])
            channel.send_message(
                StartSites(self.scenario, str(self.directory), indexes, parameters, (), True)
            )
            channels.append(channel)
            process_ids.add(process_id)

        def measure_usage():
            usages = measure_groups(process_ids).values()
            return ResourceUsage(
                sum(item.cpu_seconds for item in usages), sum(item.rss_bytes for item in usages)
            )

        sampler = asyncio.create_task(self.sample_usage(measure_usage))
        readers = asyncio.gather(*map(self.record_events, channels))
        async for status in self.iterate_statuses():
            for channel in channels if status.last_attempt else ():
                channel.send_message(EndAttempt(status.last_attempt.attempt))
        await asyncio.sleep(SITE_EXIT_DELAY_SECONDS)
        sampler.cancel()
        for channel in channels:
            channel.send_message(StopSites())
        await readers

    async def start_site_process(self, segment_bytes, first_port):
        own_end, child_end = socket.socketpair()
        with child_end:
            arguments = map(str, (child_end.fileno(), segment_bytes, first_port))
            process = self.groups.start_process(
                [sys.executable, Path(__file__).with_name("site_process.py"), *arguments],
                self.directory / "sites.log",
                environment={"OPENBLAS_NUM_THREADS": "1"},
                inherited_descriptors=[child_end.fileno()],
            )
        return await Channel.open_socket(own_end), process.pid

    async def record_events(self, channel):
        async for message in channel.iterate_messages():
            if isinstance(message, events.Event):
                self.history.append_event(message)

    async def run_role(self):
        """SIGTERM ends the run early, with its output."""
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
        try:
            async with self.client, asyncio.timeout(self.options.timeout):
                await (self.run_sites() if self.options.sites else self.run_nodes())
            if self.options.control:
                nodes = list(map(self.federation.get_node_directory, self.options.nodes))
                await audit_versions(self.history, self.scenario, nodes, self.groups)
        except (SecaggError, TimeoutError) as error:
            self.history.append_event(events.RunFailed(f"{socket.gethostname()}: {error!r}"))
            raise
        finally:
            self.write_output(self.options.output)

    def write_output(self, output_directory):
        output_directory.mkdir(parents=True, exist_ok=True)
        for path in (*self.directory.glob("*.log"), *self.federation.path.glob("*.log")):
            shutil.copy(path, output_directory)
        history = msgspec.json.Encoder().encode_lines(self.history.events)
        (output_directory / "history.jsonl").write_bytes(history)
        usage = {
            "nodes": self.options.nodes,
            "core_count": get_core_count(),
            "kernel": get_backend_name(),
            "samples": [[round(value, 3) for value in sample] for sample in self.samples],
        }
        (output_directory / "usage.json").write_text(json.dumps(usage))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path, help="its faults are not supported")
    parser.add_argument("archive", type=Path, help="from provision.py; unpacked under TMPDIR")
    parser.add_argument("output", type=Path)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--nodes", nargs="+", metavar="NAME")
    role.add_argument("--sites", nargs=2, type=int, metavar=("MACHINE_INDEX", "MACHINE_COUNT"))
    parser.add_argument(
        "--control",
        type=int,
        metavar="EXPECTED_NODES",
        help="on one replica: start training, and check each version against the oracle",
    )
    parser.add_argument("--kill-in-attempt", type=int, help="kill this machine's node mid-upload")
    parser.add_argument("--kill-progress", type=float, default=0.5, metavar="COMMITTED_FRACTION")
    parser.add_argument("--kill-only-leader", action="store_true", help="and restart it in 120 s")
    parser.add_argument("--kill-in-reveal", type=int, metavar="ATTEMPT", help="kill its leader")
    parser.add_argument("--device", default="eth0", help="the interface to the other machines")
    parser.add_argument("--shape", action="store_true", help="one process and link for each site")
    parser.add_argument("--link", type=int, help="run only sites of this entry of `links`")
    parser.add_argument("--max-segment-bytes", type=int, default=0, help="the sites' TCP_MAXSEG")
    parser.add_argument("--timeout", type=float, default=3600, metavar="SECONDS")
    options = parser.parse_args()
    if read_scenario(options.scenario).faults:
        parser.error("the scenario has faults, expected none")
    sys.stdout.reconfigure(line_buffering=True)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    with ProcessGroups() as groups:
        asyncio.run(Machine(options, groups).run_role())


if __name__ == "__main__":
    main()
