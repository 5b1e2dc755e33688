"""Each node's weight, which is its share of the sites. No I/O; the caller passes the time.

A paced or idle node does not show its capacity, so the weights follow congestion. A node that stays
congested while its peers do not loses weight until its congestion ends. If its peers are congested
too, all throughputs are capacities, and the weights become proportional to them. Nodes that are
equally loaded keep their weights, whatever that load is.

A node regains weight slowly, or quickly if its peers need it. No weight affects safety.
journal/placement-weights.md has the measurements.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from secagg.protocol.health import CPU_STEP_SECONDS, PROBE_SECONDS, NodeSample, Workload

NodeWeights = dict[str, float]
"""By node name. A node that is omitted has the highest weight, 1."""

MIN_WEIGHT = 1 / 32
_SLOW_WEIGHT = 1 / 2
"""A node with less is slow: it should hold nothing for which a round waits."""
_STEP_FACTOR = 2.0
_SIMILAR_RATE_FRACTION = 0.7
"""Of the peers' throughput. The sites of equal nodes differ by chance."""
_CONGESTED_FRACTION = 0.7
_UNCONGESTED_FRACTION = 0.3
"""Both are of the recent time."""
_LASTING_CONFIRMATION_COUNT = 3
"""How long a node that keeps up with its peers may be the only congested one."""
_SUSTAINED_CONFIRMATION_COUNT = 2
"""The time constant of `_NodeLoad.sustained_rate`."""
_RECOVERY_FRACTION = 1 / 4
"""Of `round_seconds`: the time without congestion after which a weight doubles."""


def is_slow_node(weights: Mapping[str, float], name: str) -> bool:
    return weights.get(name, 1.0) < _SLOW_WEIGHT


def _is_congested(name: str, samples: Mapping[str, NodeSample], workload: Workload) -> bool:
    """Unlike for a verdict, a node's load excuses no slow probe. One slow path is its peer's."""
    cores = {key: item.core for key, item in samples.items() if item.core is not None}
    if (core := cores.pop(name, None)) is None:
        return False
    inbound_rates = [rate for key, rate in core.probe_rates.items() if key in cores]
    outbound_rates = [item.probe_rates[name] for item in cores.values() if name in item.probe_rates]
    has_slow_probe = (
        core.disk_seconds > PROBE_SECONDS
        or core.step_seconds > CPU_STEP_SECONDS
        or max(inbound_rates, default=math.inf) < workload.flow_rate
        or max(outbound_rates, default=math.inf) < workload.flow_rate
    )
    # An unloaded node's probes may date from a restart. If not, they give it a verdict.
    is_loaded = samples[name].total_rate >= workload.flow_rate / 2
    return core.is_congested or (has_slow_probe and is_loaded)


@dataclass
class _NodeLoad:
    """`congestion` and `rate` are moving averages."""

    congestion: float = 0.0
    rate: float = 0.0
    sustained_rate: float = 0.0
    """A slower average, which outlasts a dip of `rate`."""
    capacity: float = 0.0
    """The throughput at `congested_at`."""
    congested_at: float = -math.inf
    alone_since: float = math.inf
    """Since when the node has been congested while most of its peers have not."""
    adjusted_at: float = -math.inf

    def add_sample(self, rate: float, gain: float, now: float, *, is_congested: bool) -> None:
        self.congestion += gain * (is_congested - self.congestion)
        self.rate += gain * (rate - self.rate)
        if self.congestion >= _CONGESTED_FRACTION:
            self.congested_at, self.capacity = now, max(self.rate, self.sustained_rate)


class WeightController:
    """Every replica runs one on the published weights, so that a new leader continues from them."""

    def __init__(self) -> None:
        self._loads: dict[str, _NodeLoad] = defaultdict(_NodeLoad)
        self._updated_at = 0.0

    def adjust_weights(
        self,
        weights: NodeWeights,
        samples: Mapping[str, NodeSample],
        workload: Workload,
        now: float,
    ) -> NodeWeights:
        """`samples` are those of the nodes that accept sites. The others keep their weights."""
        seconds, self._updated_at = now - self._updated_at, now
        gain = 1 - math.exp(-2 * seconds / workload.confirmation_seconds)
        sustained_seconds = _SUSTAINED_CONFIRMATION_COUNT * workload.confirmation_seconds
        sustained_gain = 1 - math.exp(-seconds / sustained_seconds)
        for name in self._loads.keys() - samples.keys():
            del self._loads[name]
        for name, sample in samples.items():
            is_congested = _is_congested(name, samples, workload)
            load = self._loads[name]
            load.sustained_rate += sustained_gain * (sample.total_rate - load.sustained_rate)
            load.add_sample(sample.total_rate, gain, now, is_congested=is_congested)
        new_weights = dict(weights)
        for name, load in self._loads.items():
            peers = [item for item in self._loads.values() if item is not load]
            weight = weights.get(name, 1.0)
            target = _select_weight(weight, load, peers, workload, now) if peers else weight
            if (target := round(min(max(target, MIN_WEIGHT), 1.0), 5)) != weight:
                new_weights[name], load.adjusted_at = target, now
        highest = max((new_weights.get(name, 1.0) for name in samples), default=1.0)
        return {name: item / highest for name, item in new_weights.items() if item < highest}


def _get_min_weight(
    load: _NodeLoad, peers: list[_NodeLoad], workload: Workload, now: float
) -> float:
    """A congested node is not slow if its peers were recently congested at a similar throughput.

    Under a common overload the congestion alternates between the nodes. Uploads would leave each
    of them in turn, and repeat their bytes on a node that is no faster.
    """
    min_time = now - _RECOVERY_FRACTION * workload.round_seconds
    if any(item.congested_at < min_time for item in peers):
        return MIN_WEIGHT
    peer_capacity = statistics.mean(max(item.capacity, item.rate) for item in peers)
    return _SLOW_WEIGHT if load.capacity >= _SLOW_WEIGHT * peer_capacity else MIN_WEIGHT


def _select_weight(
    weight: float, load: _NodeLoad, peers: list[_NodeLoad], workload: Workload, now: float
) -> float:
    is_congested = load.congestion >= _CONGESTED_FRACTION
    peer_congestion = statistics.median_high(item.congestion for item in peers)
    is_alone = is_congested and peer_congestion <= _UNCONGESTED_FRACTION
    load.alone_since = min(load.alone_since, now) if is_alone else math.inf
    if load.adjusted_at == -math.inf and weight < 1:  # Another replica has published that weight.
        load.adjusted_at = now
    if now < load.adjusted_at + workload.confirmation_seconds:
        return weight  # The reports do not show the effect of the last change yet.
    if is_congested:
        peer_rate = statistics.mean(item.rate for item in peers)
        ratio = load.rate / peer_rate if load.rate < _SIMILAR_RATE_FRACTION * peer_rate else 1.0
        lasting_seconds = _LASTING_CONFIRMATION_COUNT * workload.confirmation_seconds
        if is_alone and (ratio < 1 or now >= load.alone_since + lasting_seconds):
            weight *= ratio / _STEP_FACTOR
        elif ratio < _SIMILAR_RATE_FRACTION * weight:
            weight = ratio
        return max(weight, _get_min_weight(load, peers, workload, now))
    if load.congestion > _UNCONGESTED_FRACTION:
        return weight
    is_needed = statistics.median_low(item.congestion for item in peers) >= _CONGESTED_FRACTION
    quiet_seconds = now - max(load.congested_at, load.adjusted_at)
    has_recovered = quiet_seconds >= _RECOVERY_FRACTION * workload.round_seconds
    return weight * _STEP_FACTOR if is_needed or has_recovered else weight
