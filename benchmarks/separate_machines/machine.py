"""Runs one machine's part of a scenario, and exits after the last version or after SIGTERM.

The machines communicate only through the federation. Each writes its history and its resource
usage to the output directory, and report.py merges those. Their clocks must agree. Inject faults
from outside, by limiting a replica's link or disk or by cutting it off in the network.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import lzma
import re
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections import deque
from pathlib import Path

import msgspec
import psutil
import safetensors.numpy
from shaping import get_first_port, get_segment_bytes, shape_links

from secagg.administration.authority.record import read_authority_state
from secagg.administration.directories import FederationDirectory
from secagg.administration.queries.client import ClusterClient
from secagg.administration.settings import apply_settings
from secagg.concurrency import get_core_count, wait_for_event
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.kernel import get_backend_name
from secagg.protocol.operations import ChangeSettings
from secagg.simulation.audit import audit_versions
from secagg.simulation.nodes.activity import ActivitySampler
from secagg.simulation.nodes.local_cluster import LocalCluster
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.nodes.resource_usage import ResourceUsage, measure_groups
from secagg.simulation.provisioning import provision_job
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import Channel, EndAttempt, StartSites, StopSites
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import read_scenario
from secagg.simulation.workload.synthetic_updates import SyntheticSource
from secagg.storage.blobs import BlobStore

SAMPLE_SECONDS = 1.0
ACTIVITY_SECONDS = 1.0
POLL_SECONDS = 4.0
"""Each status costs the leader about 10 ms with 2,400 sites, so site machines read only heads."""
PROGRESS_SECONDS = 10.0
LOG_POLL_SECONDS = 0.05
SITE_EXIT_DELAY_SECONDS = 2.0
NODE_EXIT_DELAY_SECONDS = 3 * POLL_SECONDS
RESTART_DELAY_SECONDS = 120.0
JOB_CREATION_TIMEOUT_SECONDS = 120.0
CONNECTED_FRACTION = 0.99
"""Of the sites, before training starts. Links that reset keep a few of them reconnecting."""
PROCESSES_PER_CORE = 2
OUTCOME_TIMEOUT_SECONDS = 30.0
"""The run may be stopped during an election."""
SUBMILLISECOND_DIGITS = re.compile(rb'("(?:time|seconds|body_seconds)":\d+\.\d{3})\d+')
"""They would be a third of a compressed history."""


class Machine:
    def __init__(self, options, groups):
        self.options, self.groups, self.directory = options, groups, groups.temporary_directory
        self.scenario, self.history = read_scenario(options.scenario), events.History()
        self.samples, self.stop_requested = [], asyncio.Event()
        excluded = [] if options.sites else ["--exclude=federation/sites"]
        subprocess.run(["tar", "-xf", options.archive, "-C", self.directory, *excluded], check=True)
        self.federation = FederationDirectory(self.directory / "federation")
        self.client = ClusterClient(self.federation.path, timeout_seconds=5.0)
        self.job_scenarios = {job.selected_job: job for job in self.scenario.list_job_scenarios()}
        self.job_clients, self.leaders, self.stopped_at = {}, [], None
        self.measured_transfers = set()

    def request_stop(self):
        self.stopped_at = self.stopped_at or time.time()
        self.stop_requested.set()

    async def iterate_statuses(self):
        """Yield the status of the default job until it has ended, or until SIGTERM."""
        while not self.stop_requested.is_set():
            with contextlib.suppress(UnavailableError):
                status = await self.client.get_status()
                yield status
                if status.head_version >= self.scenario.versions:
                    return
            await asyncio.sleep(POLL_SECONDS)

    async def iterate_heads(self):
        """Yield each job and its newest manifest, until all have the last version or SIGTERM."""
        pending_jobs = deque(self.job_clients)
        while pending_jobs:
            await wait_for_event(self.stop_requested, POLL_SECONDS / len(self.job_clients))
            if self.stop_requested.is_set():
                return
            job, version = pending_jobs.popleft(), 0
            with contextlib.suppress(SecaggError):  # The job may not exist yet.
                manifest = (await self.job_clients[job].get_head()).manifest
                version = manifest.version
                yield job, manifest
            if version < self.scenario.versions:
                pending_jobs.append(job)

    def take_sample(self, measure_usage):
        usage, times = measure_usage(), psutil.cpu_times()
        interface = psutil.net_io_counters(pernic=True)[self.options.device]
        disk = psutil.disk_io_counters()
        return {
            "time": time.time(),
            "cpu_seconds": usage.cpu_seconds,
            "rss_bytes": usage.rss_bytes,
            "anonymous_bytes": usage.anonymous_bytes,
            "busy_seconds": times.user + times.nice + times.system + times.irq + times.softirq,
            "iowait_seconds": times.iowait,
            "steal_seconds": times.steal,
            "available_bytes": psutil.virtual_memory().available,
            "disk_bytes": shutil.disk_usage(self.directory).used,
            "written_bytes": disk.write_bytes if disk else 0,
            "received_bytes": interface.bytes_recv,
            "sent_bytes": interface.bytes_sent,
            "dropped_packets": interface.dropin + interface.dropout,
        }

    async def sample_usage(self, measure_usage):
        printed_sample = None
        while True:
            self.samples.append(sample := await asyncio.to_thread(self.take_sample, measure_usage))
            printed_sample = printed_sample or sample
            if sample["time"] >= printed_sample["time"] + PROGRESS_SECONDS:
                print(time.strftime("%T"), describe_interval(printed_sample, sample))
                printed_sample = sample
            await asyncio.sleep(SAMPLE_SECONDS)

    async def sample_activity(self, list_group_ids, replica):
        sampler = ActivitySampler()
        while True:
            with contextlib.suppress(KeyError):  # The node is killed.
                group_ids = list_group_ids()
                event = await asyncio.to_thread(sampler.sample_groups, group_ids, replica=replica)
                self.history.append_event(event)
            await asyncio.sleep(ACTIVITY_SECONDS)

    async def run_nodes(self):
        model = safetensors.numpy.save(SyntheticSource(self.scenario).create_initial_model())
        with LocalCluster(self.federation.path, process_groups=self.groups) as cluster:
            for name in self.options.nodes:
                if cluster.nodes[name].config.is_replica:
                    BlobStore(cluster.nodes[name].blob_directory).write_blob(0, model)
            cluster.start_nodes(*self.options.nodes)
            tasks = [asyncio.create_task(self.sample_usage(cluster.measure_usage))]
            tasks.append(asyncio.create_task(self.report_node_exit(cluster)))
            for name in self.options.nodes:
                activity = self.sample_activity(lambda n=name: [cluster.get_process_id(n)], name)
                tasks.append(asyncio.create_task(activity))
            if self.options.kill_in_attempt:
                tasks.append(asyncio.create_task(self.kill_during_upload(cluster)))
            if self.options.kill_in_reveal:
                tasks.append(asyncio.create_task(self.kill_during_reveal(cluster)))
            if self.options.control:
                await self.start_training()
            if self.options.audit:
                tasks.append(asyncio.create_task(self.print_progress()))
            async for _ in self.iterate_heads():
                pass
            if self.options.audit:
                await self.record_outcomes()
            await asyncio.sleep(NODE_EXIT_DELAY_SECONDS)
            for task in tasks:
                task.cancel()
        for job in self.job_scenarios:
            sizes = cluster.measure_stored_bytes(job)
            self.history.append_event(events.StorageMeasured(sizes, job=job))

    async def report_node_exit(self, cluster):
        while not (names := cluster.list_exited_nodes()):
            await asyncio.sleep(SAMPLE_SECONDS)
        message = f"nodes={names} exited although no fault stopped them"
        print(message, cluster.read_logs(), sep="\n")
        self.history.append_event(events.RunFailed(message))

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
        else:
            return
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

    async def start_training(self):
        """Create the further jobs, and resume all once every node and stable site is connected."""
        await self.wait_for_cluster(site_count=0)
        async with ClusterClient(
            self.federation.path, timeout_seconds=JOB_CREATION_TIMEOUT_SECONDS
        ) as client:
            for scenario in self.scenario.list_job_scenarios()[1:]:
                await provision_job(client, self.federation, scenario)
            await self.wait_for_cluster(self.scenario.federation.sites * CONNECTED_FRACTION)
            await asyncio.sleep(POLL_SECONDS)  # The sites move to the announced aggregators.
            self.history.append_event(events.SitesReady())
            for job, scenario in self.job_scenarios.items():
                job_client = client.select_job(job)
                values = {"max_versions": scenario.versions, **scenario.merge_settings()}
                settings = (await job_client.get_status()).settings
                settings = apply_settings(settings, values | {"paused": False})
                await job_client.send_command(ChangeSettings(settings))

    async def wait_for_cluster(self, site_count):
        async for status in self.iterate_statuses():
            node_count = sum(node.is_connected for node in status.nodes)
            print(time.strftime("%T"), f"nodes={node_count} sites={status.connected_site_count}")
            if node_count >= self.options.control and status.connected_site_count >= site_count:
                return
        raise SecaggError(f"the run was stopped before {site_count:.0f} sites had connected")

    async def print_progress(self):
        for job in itertools.cycle(self.job_clients):
            await asyncio.sleep(PROGRESS_SECONDS)
            with contextlib.suppress(SecaggError):
                status = await self.job_clients[job].get_status()
                self.leaders.append((status.time, status.leader))
                attempt = status.attempt
                print(
                    time.strftime("%T"),
                    f"job={job} version={status.head_version} leader={status.leader}",
                    f"sites={status.connected_site_count}",
                    (attempt.attempt, attempt.phase, attempt.site_counts)
                    if attempt
                    else status.waiting_reason,
                )

    async def record_outcomes(self):
        """A replica that is cut off from the leader records nothing, and so audits nothing."""
        with contextlib.suppress(UnavailableError):
            for job, client in self.job_clients.items():
                client.timeout_seconds = OUTCOME_TIMEOUT_SECONDS
                await client.get_status()
                records, chain = await client.list_attempts(), await client.list_manifests()
                for record in records:
                    self.history.append_event(events.AttemptEnded(record, job=job))
                digests = tuple(item.digest for item in chain)
                self.history.append_event(events.ChainListed(digests, job=job))
                for item in chain:
                    event = events.ManifestSeen(item.digest, item.manifest, job=job)
                    self.history.append_event(event)

    async def audit_jobs(self):
        """Compare each version on this machine's disk with the oracle."""
        nodes = list(map(self.federation.get_node_directory, self.options.nodes))
        for job, scenario in self.job_scenarios.items():
            history = self.history.select_job(job)
            recorded_count = len(history.events)
            await audit_versions(history, scenario, nodes, self.groups)
            for event in history.events[recorded_count:]:
                self.history.append_event(msgspec.structs.replace(event, job=job))

    async def run_sites(self):
        sites = range(self.scenario.federation.sites)
        link_indexes = Population(self.scenario).link_indexes
        if self.options.link is not None:
            sites = [site for site in sites if link_indexes[site] == self.options.link]
        machine_index, machine_count = self.options.sites
        sites = sites[machine_index::machine_count]
        # Only the dropout `before_reveal` depends on a job's own parameters.
        policy = read_authority_state(self.federation.authority_path).policy
        parameters = dict.fromkeys(self.job_scenarios, policy.parameters)
        process_count = min(PROCESSES_PER_CORE * get_core_count(), len(sites))
        channels, process_ids = [], set()
        limits = dict.fromkeys(sites, (self.options.max_segment_bytes, 0, None))
        if self.options.shape:
            links = [self.scenario.links[link_indexes[site]] for site in sites]
            shape_links(self.options.device, links)
            limits = {
                site: (get_segment_bytes(link), get_first_port(index), link.reset_seconds)
                for index, (site, link) in enumerate(zip(sites, links, strict=True))
            }
        async for job, _ in self.iterate_heads():
            if job == list(self.job_scenarios)[-1]:
                break
        for index in range(process_count):
            indexes = tuple(sites[index::process_count])
            channel, process_id = await self.start_site_process({i: limits[i] for i in indexes})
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
        activity_sampler = asyncio.create_task(self.sample_activity(lambda: process_ids, None))
        readers = asyncio.gather(*map(self.record_events, channels))
        async for job, manifest in self.iterate_heads():
            for channel in channels if manifest.evidence else ():
                channel.send_message(EndAttempt(manifest.evidence.attempt, job))
        await asyncio.sleep(SITE_EXIT_DELAY_SECONDS)
        sampler.cancel()
        activity_sampler.cancel()
        for channel in channels:
            channel.send_message(StopSites())
        await readers

    async def start_site_process(self, limits_by_site):
        own_end, child_end = socket.socketpair()
        with child_end:
            rewind_path = self.directory / "rewinds.log"
            arguments = (str(child_end.fileno()), json.dumps(limits_by_site), rewind_path)
            process = self.groups.start_process(
                [sys.executable, Path(__file__).with_name("site_process.py"), *arguments],
                self.directory / "sites.log",
                environment={"OPENBLAS_NUM_THREADS": "1"},
                inherited_descriptors=[child_end.fileno()],
            )
        return await Channel.open_socket(own_end), process.pid

    async def record_events(self, channel):
        """Keep only the first measurement of each transfer.

        A shaped link has a constant rate, so the checker must project a transfer at that rate.
        Otherwise a transfer that a throttled replica delayed would excuse the site's omission.
        """
        async for message in channel.iterate_messages():
            if isinstance(message, events.TransferMeasured):
                key = (message.job, message.attempt, message.site, message.direction)
                if key in self.measured_transfers:
                    continue
                self.measured_transfers.add(key)
            if isinstance(message, events.Event):
                self.history.append_event(message)

    async def run_role(self):
        """SIGTERM ends the run early, with the audit of the versions that exist."""
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, self.request_stop)
        try:
            async with self.client, asyncio.timeout(self.options.timeout):
                self.job_clients = {job: self.client.select_job(job) for job in self.job_scenarios}
                await (self.run_sites() if self.options.sites else self.run_nodes())
            if self.options.audit:
                await self.audit_jobs()
        except (SecaggError, TimeoutError) as error:
            self.history.append_event(events.RunFailed(f"{socket.gethostname()}: {error!r}"))
            raise
        finally:
            self.write_output(self.options.output)

    def write_output(self, output_directory):
        output_directory.mkdir(parents=True, exist_ok=True)
        usage = {
            "nodes": self.options.nodes,
            "link": self.options.link,
            "core_count": get_core_count(),
            "kernel": get_backend_name(),
            "stopped_at": self.stopped_at,
            "leaders": self.leaders,
            "columns": {
                name: [round(sample[name], 2) for sample in self.samples]
                for name in (self.samples[0] if self.samples else ())
            },
        }
        log_paths = (*self.directory.glob("*.log"), *self.federation.path.glob("*.log"))
        history = msgspec.json.Encoder().encode_lines(self.history.events)
        files = {path.name: path.read_bytes() for path in log_paths} | {
            "history.jsonl": SUBMILLISECOND_DIGITS.sub(rb"\1", history),
            "usage.json": json.dumps(usage).encode(),
        }
        for name, data in files.items():
            (output_directory / f"{name}.xz").write_bytes(lzma.compress(data))


def describe_interval(first, last):
    rates = {name: (last[name] - first[name]) / (last["time"] - first["time"]) for name in first}
    return (
        f"cores={rates['cpu_seconds']:.1f} busy={rates['busy_seconds']:.1f} "
        f"steal={rates['steal_seconds']:.1f} iowait={rates['iowait_seconds']:.1f} "
        f"MB/s in={rates['received_bytes'] / 1e6:.0f} out={rates['sent_bytes'] / 1e6:.0f} "
        f"write={rates['written_bytes'] / 1e6:.0f} drops/s={rates['dropped_packets']:.0f} "
        f"GB rss={last['rss_bytes'] / 1e9:.1f} disk={last['disk_bytes'] / 1e9:.1f}"
    )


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
        help="on one replica: create the further jobs, and start training",
    )
    parser.add_argument(
        "--audit",
        action="store_true",
        help="on one or more replicas: print the progress, and check each version",
    )
    parser.add_argument("--kill-in-attempt", type=int, help="kill this machine's node mid-upload")
    parser.add_argument("--kill-progress", type=float, default=0.5, metavar="COMMITTED_FRACTION")
    parser.add_argument("--kill-only-leader", action="store_true", help="and restart it in 120 s")
    parser.add_argument("--kill-in-reveal", type=int, metavar="ATTEMPT", help="kill its leader")
    parser.add_argument("--device", default="eth0", help="the interface to the other machines")
    parser.add_argument("--shape", action="store_true", help="limit and reset each site's link")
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
