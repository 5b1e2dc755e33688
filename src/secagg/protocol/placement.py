"""Each node's weight, which is its share of the sites. No I/O; the caller passes the time.

A paced or idle node does not show its capacity, so the weights follow congestion. A node that stays
congested while its peers do not gets less than the share that its throughput covers. If its peers
are congested too, all throughputs are capacities, and the weights become proportional to them.
Nodes that are equally loaded keep their weights, whatever that load is.

A node regains weight slowly, or quickly if its peers need it. No weight affects safety.
journal/placement-weights.md has the measurements.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Collection, Mapping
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
_EXCESS_DEMAND_FACTOR = 1.25
"""Of a node's throughput. Sites overstate their rates by less."""
_CONGESTED_FRACTION = 0.7
_UNCONGESTED_FRACTION = 0.3
"""Both are of the recent time."""
_LASTING_CONFIRMATION_COUNT = 3
"""How long a node may be the only congested one before its weight halves, whatever its rate."""
_SUSTAINED_CONFIRMATION_COUNT = 2
"""The time constant of `_NodeLoad.sustained_rate`."""
_RECOVERY_FRACTION = 1 / 4
"""Of `round_seconds`: the time without congestion after which a weight doubles."""
_MAX_RELAPSE_FACTOR = 8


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
    # Loaded peers or a busy event loop also delay all probes, but none of the node's transfers.
    is_link_full = core.queued_demand_rate > _EXCESS_DEMAND_FACTOR * samples[name].total_rate
    return core.is_congested or is_link_full or (has_slow_probe and is_loaded)


@dataclass
class _NodeLoad:
    """`congestion` and `rate` are moving averages."""

    congestion: float = 0.0
    rate: float = 0.0
    sustained_rate: float = 0.0
    """A slower average, which outlasts a dip of `rate`."""
    capacity: float = 0.0
    """The throughput at `congested_at`."""
    peak_rate: float = 0.0
    """A decaying maximum of `rate` under congestion. `rate` also falls when sites leave."""
    weight: float = 1.0
    congested_at: float = -math.inf
    uncongested_at: float = 0.0
    alone_since: float = math.inf
    """Since when the node has been congested while most of its peers have not."""
    adjusted_at: float = -math.inf
    was_raised: bool = False
    """By the last adjustment."""
    relapse_factor: int = 1
    """It delays the first rise after congestion, so a node that stays slow is tried ever less."""

    def record_adjustment(self, now: float, *, is_raised: bool) -> None:
        if self.was_raised and not is_raised:
            self.relapse_factor = min(2 * self.relapse_factor, _MAX_RELAPSE_FACTOR)
        self.adjusted_at, self.was_raised = now, is_raised

    def add_sample(self, rate: float, gain: float, now: float, *, is_congested: bool) -> None:
        self.congestion += gain * (is_congested - self.congestion)
        self.rate += gain * (rate - self.rate)
        self.peak_rate *= (1 - gain) ** (1 / (2 * _LASTING_CONFIRMATION_COUNT))
        if self.congestion >= _CONGESTED_FRACTION:
            self.congested_at, self.capacity = now, max(self.rate, self.sustained_rate)
            self.peak_rate = max(self.peak_rate, self.rate)
        elif self.congestion <= _UNCONGESTED_FRACTION:
            self.uncongested_at, self.peak_rate = now, 0.0


class WeightController:
    """Every replica runs one on the published weights, so that a new leader continues from them."""

    def __init__(self) -> None:
        self._loads: dict[str, _NodeLoad] = defaultdict(_NodeLoad)
        self._updated_at = 0.0
        self._linked_at: dict[str, float] = {}

    def reset_absent_nodes(
        self, weights: NodeWeights, linked_names: Collection[str], workload: Workload, now: float
    ) -> NodeWeights:
        """A node that is being cut off looks congested, but should return with its full share."""
        self._linked_at = {
            name: now if name in linked_names else self._linked_at.get(name, now)
            for name in weights
        }
        oldest_time = now - workload.stall_seconds
        return {name: item for name, item in weights.items() if self._linked_at[name] > oldest_time}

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
            load.weight = weights.get(name, 1.0)
        new_weights = dict(weights)
        for name, load in self._loads.items():
            peers = [item for item in self._loads.values() if item is not load]
            weight = load.weight
            target = _select_weight(load, peers, workload, now) if peers else weight
            if (target := round(min(max(target, MIN_WEIGHT), 1.0), 5)) != weight:
                new_weights[name] = load.weight = target
                load.record_adjustment(now, is_raised=target > weight)
            elif now > load.adjusted_at + 2 * workload.round_seconds and weight == 1:
                load.was_raised, load.relapse_factor = False, 1
        highest = max((new_weights.get(name, 1.0) for name in samples), default=1.0)
        return {name: item / highest for name, item in new_weights.items() if item < highest}


def _get_min_weight(
    load: _NodeLoad, peers: list[_NodeLoad], workload: Workload, now: float
) -> float:
    """A congested node is not slow if a peer was recently congested and throughputs are similar.

    Under a common overload the congestion alternates between the nodes. Uploads would leave each
    of them in turn, and repeat their bytes on a node that is no faster. No majority is ever slow.
    """
    if 2 * (1 + sum(item.weight < _SLOW_WEIGHT for item in peers)) > 1 + len(peers):
        return _SLOW_WEIGHT
    min_time = now - _RECOVERY_FRACTION * workload.round_seconds
    if all(item.congested_at < min_time for item in peers):
        return MIN_WEIGHT
    peer_capacity = statistics.mean(max(item.capacity, item.rate) for item in peers)
    return _SLOW_WEIGHT if load.capacity >= _SLOW_WEIGHT * peer_capacity else MIN_WEIGHT


def _select_weight(
    load: _NodeLoad, peers: list[_NodeLoad], workload: Workload, now: float
) -> float:
    weight, is_congested = load.weight, load.congestion >= _CONGESTED_FRACTION
    peer_congestion = statistics.median_high(item.congestion for item in peers)
    is_alone = is_congested and peer_congestion <= _UNCONGESTED_FRACTION
    load.alone_since = min(load.alone_since, now) if is_alone else math.inf
    if load.adjusted_at == -math.inf and weight < 1:  # Another replica has published that weight.
        load.adjusted_at = now
    if now < load.adjusted_at + workload.confirmation_seconds:
        return weight  # The reports do not show the effect of the last change yet.
    lasting_seconds = _LASTING_CONFIRMATION_COUNT * workload.confirmation_seconds
    if is_congested:
        full_rate = sum(item.rate for item in peers) / sum(item.weight for item in peers)
        is_lasting = now >= max(load.alone_since, load.adjusted_at) + lasting_seconds
        target = weight / _STEP_FACTOR if is_lasting else weight
        # A healthy node's bandwidth budget often holds it somewhat below its peers for seconds.
        is_brief = now < load.uncongested_at + lasting_seconds
        if load.peak_rate < (_SLOW_WEIGHT if is_brief else _SIMILAR_RATE_FRACTION) * full_rate:
            share = load.peak_rate / full_rate
            if is_alone:  # Checkpoints and probes take more of a slower link, so its margin grows.
                share *= share if weight >= _SLOW_WEIGHT else 1 / _STEP_FACTOR
            target = share if share < _SIMILAR_RATE_FRACTION * weight else target
        return max(target, min(weight, _get_min_weight(load, peers, workload, now)))
    if load.congestion > _UNCONGESTED_FRACTION:
        return weight
    is_needed = now >= load.congested_at + (load.relapse_factor - 1) * lasting_seconds and any(
        item.congestion >= _CONGESTED_FRACTION and item.weight > weight for item in peers
    )
    quiet_seconds = min((now - load.congested_at) / load.relapse_factor, now - load.adjusted_at)
    has_recovered = quiet_seconds >= _RECOVERY_FRACTION * workload.round_seconds
    return weight * _STEP_FACTOR if is_needed or has_recovered else weight
