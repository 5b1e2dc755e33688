"""Several copies of the main job on nodes whose link has one limit for both directions.

Times are those of the full size. A transfer has `1 / BYTE_SCALE` of its bytes, and a sample has a
fraction of its 600 sites. Rates and sizes in the arguments and in the results are at full size.
"""

import asyncio
import collections
import contextlib
import os
import sys
import types

import numpy as np
import pytest

from secagg.coordinator.health_reporter import HealthReporter
from secagg.coordinator.ingest.staging import Staging
from secagg.protocol.health import NodeSample
from secagg.site.training import TrainedUpdate, TrainResult
from tests.deterministic import network
from tests.deterministic.environment import get_process_loop
from tests.deterministic.federation import Layout
from tests.deterministic.job_world import JobWorld
from tests.deterministic.workload import Workload
from tests.deterministic.world import open_world

BYTE_SCALE = 40
PARAMETER_COUNT = 20_000_000 // BYTE_SCALE
FULL_SAMPLE_SIZE = 600
ROUND_SECONDS = 600
LINKS = [(2, 2, 120), *[(20, 5, 60)] * 3, *[(100, 20, 30)] * 4, (1000, 1000, 10)]
LINKS = [*LINKS, (100, 20, 30), *LINKS, (1000, 1000, 10)]
"""Mbps down and up, and the round trip in ms, in the proportions of the main job."""
_TRANSFER_CONSTANTS = {
    "MIN_QUEUED_BYTES",
    "MIN_MEASURED_BYTES",
    "MIN_PLANE_UPLOAD_BYTES",
    "CHUNK_BYTES",
    "PIECE_BYTES",
    "_BUFFERED_BYTES",
    "_BURST_PROBE_BYTES",
    "_CATCH_UP_RATE",
    "_CHECKPOINT_BYTES_PER_SECOND",
    "_SOCKET_BUFFER_BYTES",
    "_SEND_BUFFER_BYTES",
    "_DISTANT_BYTES_PER_SECOND",
}
"""They describe one transfer."""
_NODE_CONSTANTS = {"_MIN_RATE", "_UNTRAINED_RATE", "_MIN_UNCOMMITTED_BYTES"}
"""They describe all transfers of a node."""


class NormalWorkload(Workload):
    """Normally distributed changes, whose deltas have a realistic size."""

    def __init__(self, generator):
        super().__init__(generator)
        self._changes = np.random.default_rng(0).standard_normal(3 * PARAMETER_COUNT, np.float32)
        self._changes *= 1e-3

    def create_result(self, site_index, version, base_values):
        offset = (7919 * site_index + 104_729 * version) % PARAMETER_COUNT
        values = base_values + self._changes[offset : offset + len(base_values)]
        return TrainResult({"weight": values}, 100 + 7 * (site_index % 16))

    async def produce_update(self, site_index, model, context):
        await asyncio.sleep(10 + 50 * (site_index * 0.618 % 1))
        result = self.create_result(site_index, context.version, model.get_values(0))
        return TrainedUpdate(model, result)


class SharedNodeWorld(JobWorld):
    other_jobs = ("demand", "prices", "returns")

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.count_scale = FULL_SAMPLE_SIZE / self.layout.sample_size
        self.node_scale = BYTE_SCALE * self.count_scale
        self.bytes_by_kind = dict.fromkeys(("from sites", "to sites", "between nodes"), 0.0)
        for job, checker in self.checkers.items():
            self.workloads[job] = checker._workload = NormalWorkload(self.generator)
            checker.max_error = 6e-4
        for index, site in enumerate(self.sites):
            down_mbps, up_mbps, round_trip_ms = LINKS[index % len(LINKS)]
            site.downlink.bytes_per_second = down_mbps * 125e3 / BYTE_SCALE
            site.uplink.bytes_per_second = up_mbps * 125e3 / BYTE_SCALE
            site.can_start_programs = self._has_all_jobs
            site.latency = round_trip_ms / 3000
        for node in self.nodes:
            node.uplink, node.latency = node.downlink, 0.013

    def _has_all_jobs(self):
        return all(checker.state for checker in self.checkers.values())

    def get_weights(self):
        return self.links_by_process[f"{self.leader.name} core"]._peers.weights

    def set_node_rate(self, bytes_per_second):
        for node in self.nodes:
            node.set_link_rate(bytes_per_second / self.node_scale)


def _scale_constants(patch, count_scale):
    for module_name, module in list(sys.modules.items()):
        if module_name.startswith("secagg.") or module is network:
            for name in vars(module).keys() & (_TRANSFER_CONSTANTS | _NODE_CONSTANTS):
                scale = BYTE_SCALE * (count_scale if name in _NODE_CONSTANTS else 1)
                value = getattr(module, name)
                patch.setattr(module, name, type(value)(value / scale))
    patch.setattr("secagg.site.network.probes.MIN_PROBE_BYTES", 2048)
    # One fast transfer stands for `count_scale` of them, and would fill a node's link.
    patch.setattr(
        "secagg.coordinator.ingest.bandwidth._FAST_RATE", 100e6 / BYTE_SCALE / count_scale
    )
    patch.setattr("secagg.coordinator.ingest.bandwidth._FAST_TRANSFERS_PER_WORKER", 1)
    patch.setattr("secagg.coordinator.ingest.bandwidth._MAX_BURST_COUNT", 1)
    patch.setattr("secagg.protocol.health.MAX_PROBE_BYTES", 4096)
    # These polls would take a fifth of the simulation's time.
    patch.setattr("secagg.site.network.link._LAG_INTERVAL_SECONDS", 2.0)
    patch.setattr("secagg.site.network.link_queue._POLL_SECONDS", 1.0)


def _scale_traffic(patch, world):
    """Control messages do not shrink with the model, and checkpoints not with the sample."""
    write, take_segment = network.Transport.write, network.Transport._take_segment
    sender = types.SimpleNamespace(is_control=False, is_mirror=False)
    totals = collections.defaultdict(lambda: {"received_rate": 0.0, "sent_rate": 0.0})
    read_totals = HealthReporter._read_totals

    def read_scaled_totals(reporter):
        return read_totals(reporter) | totals[get_process_loop().machine]

    def get_total_rate(sample):
        return max(sample.core.received_rate, sample.core.sent_rate) if sample.core else 0.0

    def classify_connection(transport, data):
        if bytes(data[:12]) == b"HTTP/1.1 101":
            transport.is_control = transport.peer.is_control = True
        elif bytes(data[:4]) in (b"GET ", b"POST", b"PUT "):
            transport.is_mirror = b"/mirrors " in bytes(data[:100])
        write(transport, data)

    def record_sender(transport):
        sender.is_control = getattr(transport, "is_control", False)
        sender.is_mirror = getattr(transport, "is_mirror", False)
        return take_segment(transport)

    def reserve_scaled_path(source, target, size):
        is_between_nodes = source in world.nodes and target in world.nodes
        if sender.is_control or size < 600:
            size /= BYTE_SCALE
        elif is_between_nodes and not sender.is_mirror:
            size /= world.count_scale
        if source is not target:
            kind = "to sites" if source in world.nodes else "from sites"
            kind = "between nodes" if is_between_nodes else kind
            world.bytes_by_kind[kind] += size * world.node_scale
            totals[source]["sent_rate"] += size
            totals[target]["received_rate"] += size
        return network.Network.reserve_path(world.network, source, target, size)

    # The weights compare the nodes' throughputs, so those must count the scaled sizes too.
    patch.setattr(HealthReporter, "_read_totals", read_scaled_totals)
    patch.setattr(NodeSample, "total_rate", property(get_total_rate))
    patch.setattr(network, "_HEADER_BYTES", 0)
    # A connection's share of a full link follows its segments, and TCP's shares are nearly equal.
    patch.setattr(network, "_MAX_SEGMENT_BYTES", 4096)
    patch.setattr(network.Transport, "write", classify_connection)
    patch.setattr(network.Transport, "_take_segment", record_sender)
    patch.setattr(world.network, "reserve_path", reserve_scaled_path)


def _limit_staging(patch, size):
    def get_free_size(_):
        directory = get_process_loop().machine.directory.staging_directory
        paths = (f"{parent}/{name}" for parent, _, names in os.walk(directory) for name in names)
        return max(0, int(size) - sum(os.lstat(path).st_size for path in paths))

    patch.setattr(Staging, "get_free_size", get_free_size)


@contextlib.contextmanager
def open_shared_node_world(seed, node_rate, *, sample_size=60, staging_size=36e9, **options):
    """`node_rate` is in bytes a second. `staging_size` includes the upload memory."""
    layout = Layout(
        site_count=4 * sample_size,
        sample_size=sample_size,
        min_survivors=2 * sample_size // 3,
        parameter_count=PARAMETER_COUNT,
        round_seconds=ROUND_SECONDS,
        back_to_back=False,
    )
    with pytest.MonkeyPatch.context() as patch:
        _scale_constants(patch, FULL_SAMPLE_SIZE / sample_size)
        with open_world(seed, layout, world_type=SharedNodeWorld, **options) as world:
            _scale_traffic(patch, world)
            _limit_staging(patch, staging_size / world.node_scale)
            world.set_node_rate(node_rate)
            for job in world.other_jobs:
                world.create_second_job(job)
            yield world
