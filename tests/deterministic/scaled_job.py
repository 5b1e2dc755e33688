"""The main job in three regions, with a smaller sample and model, and every duration unchanged.

A site's link is scaled like the model, and a node's link like the product of the model and the
sample. Bytes whose number does not follow those factors, such as the checkpoints and the control
messages, are discounted on the links.
"""

import asyncio
import contextlib
import dataclasses
import os
import re
import sys

import numpy as np
import pytest

from tests.deterministic import network
from tests.deterministic.federation import Layout
from tests.deterministic.world import open_world

PARAMETER_COUNT = 2**20
MODEL_FACTOR = PARAMETER_COUNT / 20e6
LINK_MBPS = [(2, 2)] * 2 + [(20, 5)] * 6 + [(100, 20)] * 9 + [(1000, 1000)] * 3
"""Down and up. Site i has the link `i % 20`."""
NODE_MBPS = 4000
_FULL_SAMPLE_SIZE = 600
_NODE_LATENCIES = (0.0017, 0.0217, 0.025)
"""With the network's jitter, the round trips are about 70, 80 and 140 ms."""
_RECORD_RANGE, _TRAINING_SECONDS_RANGE = (2_000, 1_000_000), (10, 60)
_NODE_SEGMENT_SECONDS = 0.01

_MODEL_CONSTANTS = (
    "CHUNK_BYTES",
    "MAX_PENDING_BYTES",
    "MIN_MEASURED_BYTES",
    "MIN_PLANE_UPLOAD_BYTES",
    "MIN_QUEUED_BYTES",
    "_BUFFERED_BYTES",
    "_BURST_PROBE_BYTES",
    "_CHECKPOINT_BYTES_PER_SECOND",
    "_DISTANT_HEDGE_BYTES_PER_SECOND",
    "_FAST_RATE",
    "_HEDGE_BYTES_PER_SECOND",
    "_MIN_COMPARED_BYTES",
    "_SOCKET_BUFFER_BYTES",
)
_NODE_CONSTANTS = (
    "_DISK_PROBE_BYTES_PER_SECOND",
    "_MIN_BUSY_DISK_RATE",
    "_MIN_RATE",
    "_MIN_UNCOMMITTED_BYTES",
    "_UNTRAINED_RATE",
)
_REQUEST_LINE = re.compile(rb"[A-Z]+ /v1/(?:jobs/[^/ ]+/)?([a-z-]+)")
_BULK_PATHS = {b"catch-ups", b"mirrors", b"probe", b"uploads", b"versions"}
_BLOB_PATHS = {b"blobs", b"masks", b"offers"}


def _scale_constants(patch, node_factor):
    factors = dict.fromkeys(_MODEL_CONSTANTS, MODEL_FACTOR)
    factors |= dict.fromkeys(_NODE_CONSTANTS, node_factor)
    for module_name, module in list(sys.modules.items()):
        if module_name.startswith(("secagg.coordinator", "secagg.protocol", "secagg.site")):
            for name in factors.keys() & vars(module).keys():
                value = getattr(module, name)
                patch.setattr(module, name, type(value)(value * factors[name]))
            if module_name.startswith(("secagg.coordinator.probe", "secagg.protocol.health")):
                for name in {"MAX_PROBE_BYTES", "_SHORT_PROBE_BYTES"} & vars(module).keys():
                    patch.setattr(module, name, int(getattr(module, name) * node_factor))


def _scale_network(patch, world, sample_factor):
    """Connections share a node's link in equal segments, as TCP flows do in equal rates."""
    transport_type, nodes = network.Transport, set(world.nodes)
    write, send_segment = transport_type.write, transport_type._send_segment
    reserve, byte_factor = network.Link.reserve, 1.0

    def classify_request(transport, data):
        if transport._handshake is not None and (match := _REQUEST_LINE.match(data)):
            is_between_nodes = {transport._source, transport._target} <= nodes
            factor = MODEL_FACTOR * (sample_factor if is_between_nodes else 1)
            if match[1] in _BULK_PATHS:
                factor = 1.0
            elif match[1] in _BLOB_PATHS:
                factor = sample_factor
            transport.byte_factor = transport.peer.byte_factor = factor
        write(transport, data)

    def send_scaled_segment(transport):
        nonlocal byte_factor
        byte_factor = transport.byte_factor
        ends = (transport._source, transport._target)
        node_rate = min(item.uplink.bytes_per_second for item in ends if item in nodes)
        size = node_rate * _NODE_SEGMENT_SECONDS / byte_factor
        network._MAX_SEGMENT_BYTES = max(size, network._MIN_SEGMENT_BYTES)
        send_segment(transport)

    patch.setattr(network, "_MAX_SEGMENT_BYTES", network._MAX_SEGMENT_BYTES)
    patch.setattr(network, "_SEGMENT_SECONDS", 4 * network._SEGMENT_SECONDS)
    patch.setattr(network, "_SEND_BUFFER_BYTES", network._SEND_BUFFER_BYTES // 4)
    patch.setattr(transport_type, "byte_factor", MODEL_FACTOR, raising=False)
    patch.setattr(transport_type, "write", classify_request)
    patch.setattr(transport_type, "_send_segment", send_scaled_segment)
    patch.setattr(
        network.Link, "reserve", lambda link, now, size: reserve(link, now, size * byte_factor)
    )


def _set_workload(world):
    workload, site_count = world.workload, len(world.sites)
    counts = np.random.default_rng(0).permutation(np.geomspace(*_RECORD_RANGE, site_count))
    workload.sample_counts_by_site = dict(enumerate(counts.astype(int).tolist()))
    produce_update = workload.produce_update

    async def train(index, model, context):
        await asyncio.sleep(float(np.interp(counts[index], _RECORD_RANGE, _TRAINING_SECONDS_RANGE)))
        return await produce_update(index, model, context)

    workload.produce_update = train


@dataclasses.dataclass(frozen=True)
class RoundResult:
    seconds: float
    """From the first attempt's opening to the version."""
    abort_count: int
    cut_off_count: int
    has_early_plan: bool
    received_gigabytes: list[float]
    """At full size, by node."""
    sent_gigabytes: list[float]
    uploaded_gigabytes: float
    """By all sites. It grows if they repeat bytes."""
    move_count: int
    """How often a site's session changed its node."""


class ScaledJob:
    def __init__(self, world, node_factor):
        self.world, self._node_factor = world, node_factor
        world.checker.is_abort_allowed = world.checker.is_exclusion_allowed = True
        world.checker.max_error = 2e-4
        world.nodes_by_site = self._moves = _MoveCounter()
        for node, latency in zip(world.nodes, _NODE_LATENCIES, strict=True):
            node.latency = latency
            self.set_node_mbps(node, NODE_MBPS)
        for index, site in enumerate(world.sites):
            down_mbps, up_mbps = LINK_MBPS[index % len(LINK_MBPS)]
            site.downlink.bytes_per_second = down_mbps * 125_000 * MODEL_FACTOR
            site.uplink.bytes_per_second = up_mbps * 125_000 * MODEL_FACTOR
        _set_workload(world)

    def set_node_mbps(self, node, mbps):
        """`mbps` is the rate at full size."""
        node.set_link_rate(mbps * 125_000 * self._node_factor)

    def set_disk_mibps(self, node, mibps):
        """`mibps` is in MiB a second at full size, or None. A blob's bytes are discounted."""

        def get_write_size(descriptor):
            is_probe = os.readlink(f"/proc/self/fd/{descriptor}").endswith("probe")
            factor = 1.0 if is_probe else self._node_factor / MODEL_FACTOR
            return factor * os.fstat(descriptor).st_size

        node.disk.get_write_size = get_write_size
        node.disk.set_limits(mibps and mibps * 2**20 * self._node_factor)

    def _count_gigabytes(self):
        world = self.world
        counts = [
            *(node.downlink.byte_count for node in world.nodes),
            *(node.uplink.byte_count for node in world.nodes),
            sum(site.uplink.byte_count for site in world.sites),
        ]
        return np.array(counts) / self._node_factor / 1e9

    def run_round(self):
        world, checker = self.world, self.world.checker
        version, attempt_count = checker.head_version + 1, len(checker.attempts)
        gigabytes, move_count = self._count_gigabytes(), self._moves.count
        world.wait_for_version(version, 4 * world.layout.round_seconds)
        records, node_count = checker.attempts[attempt_count:], len(world.nodes)
        gigabytes = (self._count_gigabytes() - gigabytes).tolist()
        return RoundResult(
            seconds=records[-1].ended_at - records[0].opened_at,
            abort_count=len(records) - 1,
            cut_off_count=world.layout.sample_size - records[-1].survivor_count,
            has_early_plan=any(record.has_early_plan for record in records),
            received_gigabytes=gigabytes[:node_count],
            sent_gigabytes=gigabytes[node_count:-1],
            uploaded_gigabytes=gigabytes[-1],
            move_count=self._moves.count - move_count,
        )


class _MoveCounter(dict):
    count = 0

    def __setitem__(self, site, node):
        self.count += self.get(site, node) is not node
        super().__setitem__(site, node)


@contextlib.contextmanager
def open_scaled_job(seed, *, sample_size=40, site_count=60, log_level=None):
    layout = Layout(
        site_count=site_count,
        sample_size=sample_size,
        min_survivors=2 * sample_size // 3,
        parameter_count=PARAMETER_COUNT,
        round_seconds=600,
    )
    sample_factor = sample_size / _FULL_SAMPLE_SIZE
    with pytest.MonkeyPatch.context() as patch:
        _scale_constants(patch, sample_factor * MODEL_FACTOR)
        with open_world(seed, layout, log_level=log_level) as world:
            _scale_network(patch, world, sample_factor)
            yield ScaledJob(world, sample_factor * MODEL_FACTOR)
