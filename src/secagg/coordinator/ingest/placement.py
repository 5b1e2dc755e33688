"""Which of a node's transfers in one direction a peer would finish first. No I/O.

A node redirects
- waiting transfers, as far as its backlog exceeds its share by capacity;
- a starting transfer that would exceed its measured capacity;
- while it is saturated, each running transfer that ends sooner on a peer, despite repeated bytes;
- while it is slow, each transfer of a slow link, because the round waits for those.

Each redirect is charged to the peer's load at once, so that no peer gets more than its share.
Times are monotonic, and rates are in bytes a second. journal/placement-redirects.md has the
measurements.
"""

import asyncio
import math
import statistics
from collections import deque
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from secagg.coordinator.ingest.capacity import (
    CapacityEstimator,
    RateWindow,
    compute_service_ratio,
    is_underserved,
)
from secagg.coordinator.ingest.messages import Load, UploadId
from secagg.protocol.settings import Settings

_FAST_RATE = 14e6
"""The most that a transfer demands. The node, not the site, limits a faster one anyway."""
_PEAK_RATE_FACTOR = 6
"""Of a node's mean rate over a round. Until it is saturated, a node is assumed to reach this."""
_MIN_RATE_FACTOR = 2
"""Of that mean rate. A node is slow below this, if a peer has twice its capacity."""
_MAX_UTILIZATION = 0.8
"""Of a measured capacity. The rest keeps the link's queue empty for heartbeats and checkpoints."""
_MIN_GAIN_FACTOR = 1.25
_MIN_SERVICE_RATIO = 0.01
_BACKLOG_DEVIATION_COUNT = 3
"""Standard deviations. The hash of the sites' names explains a smaller imbalance of backlogs."""
_WINDOW_HEARTBEATS = 0.9
"""Two of a worker's reports, which may be slightly late."""
_MOVE_HEARTBEATS = 1
"""The cost of a move: handshakes, the bytes in buffers, and the copy of an upload's prefix."""
_MAX_COMMIT_HEARTBEATS = 2
_DOUBLING_TIMEOUTS = 2
"""Liveness timeouts, in which an estimated capacity doubles and a commit's delay halves."""


@dataclass(eq=False, kw_only=True)
class PlacedTransfer:
    """One site's transfer, from its first request. It outlasts a retry of that request."""

    bytes_left: int
    rate: int
    """As the site states it, or 0."""
    is_critical: bool
    """Whether the site's link is so slow that the round waits for it."""
    avoided_names: Collection[str] = ()
    get_repeated_size: Callable[[], int] = lambda: 0
    """Returns the bytes that the site may have to send again after a redirect."""
    requested_at: float = 0.0
    expires_at: float = math.inf
    progressed_at: float | None = None
    """None while it waits."""
    delivered_size: int = 0
    window: RateWindow = field(default_factory=lambda: RateWindow(0.0))
    worker_transfer: tuple[int, UploadId | int] | None = None
    """The link number of the worker that runs it, and that worker's key."""
    target: str | None = None
    is_redirected: asyncio.Event = field(default_factory=asyncio.Event)

    @property
    def is_movable(self) -> bool:
        """A started transfer can be stopped only once its worker is known."""
        return self.progressed_at is None or self.worker_transfer is not None

    @property
    def demand(self) -> float:
        return min(self.rate or self.window.rate or _FAST_RATE, _FAST_RATE)


class Placement:
    """Tracks the transfers of one direction, and sets the `target` of those that should move.

    The caller reports each request, start and progress. In every interval it calls `measure_load`,
    exchanges loads with the peers if `needs_peers`, and then calls `select_redirects`.
    """

    def __init__(self) -> None:
        self.transfers: dict[Hashable, PlacedTransfer] = {}
        self.settings = Settings()
        self.mean_rate = 0.0
        """Of a node's share of all jobs' rounds."""
        self.is_link_full = False
        """Whether the probes of all peers meet a queue."""
        self.peers: dict[str, Load] = {}
        self._load = Load()
        self._service_ratios: deque[tuple[float, float]] = deque([(-math.inf, 1.0)])
        """Each with its time, the newest last."""
        self._estimator = CapacityEstimator()
        self._commit_seconds, self._commit_measured_at = 0.0, 0.0

    # Transfers

    def add_request(self, key: Hashable, transfer: PlacedTransfer, now: float) -> None:
        transfer.requested_at = now
        transfer.window = RateWindow(_WINDOW_HEARTBEATS * self.settings.heartbeat_seconds)
        if (previous := self.transfers.get(key)) is not None:
            transfer.requested_at = previous.requested_at
            if previous.target is not None and previous.target not in transfer.avoided_names:
                transfer.target = previous.target
        self.transfers[key] = transfer
        if transfer.target is None and self._must_leave(transfer):
            self._redirect_to_fast_peer(transfer)

    def end_request(self, transfer: PlacedTransfer, now: float) -> None:
        """The site asks again at once, or its worker reports progress."""
        is_waiting, settings = transfer.progressed_at is None, self.settings
        seconds = settings.heartbeat_seconds if is_waiting else settings.liveness_timeout_seconds
        transfer.expires_at = now + seconds

    def redirect_or_start(self, transfer: PlacedTransfer, now: float) -> bool:
        """Return whether the transfer, whose turn has come, is redirected instead."""
        load = self._load
        has_capacity = load.demand + transfer.demand <= _MAX_UTILIZATION * load.capacity
        if transfer.target is None and not has_capacity:
            name = self._select_least_utilized(transfer)
            if name and _MIN_GAIN_FACTOR * self._get_utilization(
                self.peers[name], transfer.demand
            ) < self._get_utilization(load, transfer.demand):
                self._redirect(transfer, name)
        if transfer.target is None and transfer.progressed_at is None:
            transfer.progressed_at = now
            self._load = replace(load, demand=load.demand + transfer.demand)
        return transfer.target is not None

    def record_progress(self, transfer: PlacedTransfer, delivered_size: int, now: float) -> None:
        """`delivered_size` counts from the start of the worker's request."""
        if delivered_size > transfer.delivered_size or transfer.progressed_at is None:
            transfer.progressed_at = now
        transfer.bytes_left -= delivered_size - transfer.delivered_size
        transfer.delivered_size = delivered_size
        transfer.window.add_sample(delivered_size, now)
        transfer.expires_at = now + self.settings.liveness_timeout_seconds

    def end_transfer(self, transfer: PlacedTransfer, now: float) -> None:
        """Only its `target` is still needed, for the site's next request."""
        transfer.worker_transfer = None
        if transfer.target is None:
            transfer.expires_at = now

    def _list_local_transfers(self) -> list[PlacedTransfer]:
        return [item for item in self.transfers.values() if item.target is None]

    def _list_running_transfers(self) -> list[PlacedTransfer]:
        return [item for item in self._list_local_transfers() if item.progressed_at is not None]

    def _list_waiting_transfers(self, now: float) -> list[PlacedTransfer]:
        """The peers may not yet have received the requests that are as new as the others."""
        return [
            item
            for item in self._list_local_transfers()
            if item.progressed_at is None
            and now >= item.requested_at + self.settings.heartbeat_seconds
        ]

    # Loads

    @property
    def _doubling_seconds(self) -> float:
        return _DOUBLING_TIMEOUTS * self.settings.liveness_timeout_seconds

    def record_commit_delay(self, seconds: float, now: float) -> None:
        self._commit_seconds = max(seconds, self._get_commit_seconds(now))
        self._commit_measured_at = now

    def _get_commit_seconds(self, now: float) -> float:
        halving_count = (now - self._commit_measured_at) / self._doubling_seconds
        return self._commit_seconds * math.exp2(-halving_count)

    def measure_load(self, now: float) -> Load:
        self.transfers = {
            key: item for key, item in self.transfers.items() if now < item.expires_at
        }
        transfers = self._list_local_transfers()
        stalled_at = now - self.settings.liveness_timeout_seconds / 2
        moving = [item for item in transfers if (item.progressed_at or -math.inf) > stalled_at]
        throughput = sum(item.window.rate for item in moving)
        measured = [item for item in moving if item.window.is_full]
        shortfalls = [item.demand - item.window.rate for item in measured]
        service_ratio = compute_service_ratio(throughput, shortfalls)
        # Mirrors or blobs can fill the link, so with that evidence one starved transfer suffices.
        if self.is_link_full and (critical := [item for item in measured if item.is_critical]):
            critical_rate = sum(item.window.rate for item in critical)
            critical_ratio = critical_rate / sum(item.demand for item in critical)
            service_ratio = min(service_ratio, critical_ratio)
        # Under a common overload the slowest node changes at random, so peers get the minimum.
        self._service_ratios.append((now, service_ratio))
        while self._service_ratios[0][0] < now - self.settings.liveness_timeout_seconds:
            self._service_ratios.popleft()
        self._load = Load(
            capacity=max(self._estimator.get_capacity(now, self._doubling_seconds), throughput),
            throughput=throughput,
            service_ratio=min(ratio for _, ratio in self._service_ratios),
            demand=sum(item.demand for item in moving),
            backlog_size=sum(max(item.bytes_left, 0) for item in transfers),
            commit_seconds=self._get_commit_seconds(now),
        )
        return self._load

    def needs_peers(self, now: float) -> bool:
        """Whether any load of the peers could cause a redirect."""
        load = self._load
        return (
            self._is_underserved([1.0])
            or load.capacity < self._get_assumed_capacity()
            or load.demand > _MAX_UTILIZATION * load.capacity
            or self._is_lagging(load, ())
            or len(self._list_waiting_transfers(now)) > _BACKLOG_DEVIATION_COUNT**2
        )

    def _is_underserved(self, ratios: Collection[float]) -> bool:
        return is_underserved(self._service_ratios[-1][1], ratios, is_link_full=self.is_link_full)

    def _get_assumed_capacity(self) -> float:
        throughputs = (item.throughput for item in (self._load, *self.peers.values()))
        return max(_PEAK_RATE_FACTOR * self.mean_rate, *throughputs, 1.0)

    def _get_capacity(self, load: Load) -> float:
        return max(min(load.capacity, self._get_assumed_capacity()), 1.0)

    def _get_utilization(self, load: Load, added_demand: float) -> float:
        return (load.demand + added_demand) / self._get_capacity(load)

    def _list_other_loads(self, load: Load) -> list[Load]:
        return [item for item in (self._load, *self.peers.values()) if item is not load]

    def _is_lagging(self, load: Load, others: Iterable[Load]) -> bool:
        """A slow leader delays the commits of all nodes, so the others are the reference."""
        usual_seconds = statistics.median_high([item.commit_seconds for item in others] or [0.0])
        allowed_seconds = _MAX_COMMIT_HEARTBEATS * self.settings.heartbeat_seconds
        return load.commit_seconds > allowed_seconds + 2 * usual_seconds

    def _lacks_capacity(self, load: Load) -> bool:
        best_capacity = max((item.capacity for item in self._list_other_loads(load)), default=0.0)
        return load.capacity < min(_MIN_RATE_FACTOR * self.mean_rate, best_capacity / 2)

    def _is_slow(self, load: Load) -> bool:
        return self._lacks_capacity(load) or self._is_lagging(load, self._list_other_loads(load))

    def is_peer_slow(self, name: str) -> bool:
        """Late commits do not count, because they do not delay the mirrors that it receives."""
        return name in self.peers and self._lacks_capacity(self.peers[name])

    # Redirects

    def _select_peers(self, transfer: PlacedTransfer) -> Mapping[str, Load]:
        return {
            name: load
            for name, load in self.peers.items()
            if name not in transfer.avoided_names
            and not self._is_lagging(load, self._list_other_loads(load))
            and not (transfer.is_critical and self._is_slow(load))
        }

    def _select_least_utilized(self, transfer: PlacedTransfer) -> str | None:
        peers = self._select_peers(transfer)
        return min(
            peers,
            key=lambda name: self._get_utilization(peers[name], transfer.demand),
            default=None,
        )

    def _redirect(self, transfer: PlacedTransfer, name: str, *, is_waiting: bool = False) -> None:
        peer, own, size = self.peers[name], self._load, transfer.bytes_left
        self.peers[name] = replace(
            peer,
            demand=peer.demand + transfer.demand * (not is_waiting),
            backlog_size=peer.backlog_size + size,
        )
        own_demand = transfer.demand * (transfer.progressed_at is not None)
        self._load = replace(
            own, demand=max(0.0, own.demand - own_demand), backlog_size=own.backlog_size - size
        )
        transfer.target = name
        transfer.is_redirected.set()

    def _must_leave(self, transfer: PlacedTransfer) -> bool:
        """A node whose commits lag starts no upload, and keeps none that ends late."""
        if transfer.progressed_at is None and self._is_lagging(self._load, self.peers.values()):
            return True
        move_seconds = _MOVE_HEARTBEATS * self.settings.heartbeat_seconds
        is_long = transfer.bytes_left > move_seconds * transfer.rate
        return transfer.is_critical and is_long and self._is_slow(self._load)

    def _redirect_to_fast_peer(self, transfer: PlacedTransfer) -> None:
        """An upload stays if its mirror lags so far that the peer would finish it later."""
        if (name := self._select_least_utilized(transfer)) is None:
            return
        if transfer.get_repeated_size():
            extra_seconds = self._estimate_peer_seconds(transfer, name)
            extra_seconds -= self._estimate_own_seconds(transfer)
            if extra_seconds > _MAX_COMMIT_HEARTBEATS * self.settings.heartbeat_seconds:
                return
        self._redirect(transfer, name, is_waiting=not transfer.is_critical)

    def select_redirects(self, now: float) -> list[PlacedTransfer]:
        """Return the transfers that have just got a `target`. `peers` must be current."""
        load, transfers = self._load, self._list_local_transfers()
        ratios = [item.service_ratio for item in self.peers.values()]
        self._estimator.add_measurement(
            load.throughput, now, is_underserved=self._is_underserved(ratios)
        )
        if self._estimator.is_saturated:
            self._load = replace(load, capacity=load.throughput)
        for transfer in transfers if self._is_slow(self._load) else ():
            if transfer.is_movable and self._must_leave(transfer):
                self._redirect_to_fast_peer(transfer)
        if self._estimator.is_saturated:
            self._redirect_running_transfers()
        self._redirect_backlog(now)
        redirected = [item for item in transfers if item.target is not None]
        if any(item.progressed_at is not None for item in redirected):
            for transfer in transfers:  # Their rates date from the higher load.
                transfer.window.clear()
        return redirected

    def _estimate_own_seconds(self, transfer: PlacedTransfer) -> float:
        """Each redirect raises the rates of the transfers that stay."""
        rate = transfer.demand / max(1.0, self._get_utilization(self._load, 0.0))
        return transfer.bytes_left / max(rate, transfer.window.rate) + self._load.commit_seconds

    def _estimate_peer_seconds(self, transfer: PlacedTransfer, name: str) -> float:
        peer, size = self.peers[name], transfer.bytes_left + transfer.get_repeated_size()
        slowdown = max(
            1 / max(peer.service_ratio, _MIN_SERVICE_RATIO),
            self._get_utilization(peer, transfer.demand),
        )
        return slowdown * size / transfer.demand + peer.commit_seconds

    def _redirect_running_transfers(self) -> None:
        """Those of slow links move first, and then those that would repeat the least."""
        move_seconds = _MOVE_HEARTBEATS * self.settings.heartbeat_seconds
        for transfer in sorted(
            self._list_running_transfers(),
            key=lambda item: (not item.is_critical, item.get_repeated_size(), item.demand),
        ):
            if not transfer.is_movable or (name := self._select_least_utilized(transfer)) is None:
                continue
            peer_seconds = self._estimate_peer_seconds(transfer, name)
            if _MIN_GAIN_FACTOR * peer_seconds + move_seconds < self._estimate_own_seconds(
                transfer
            ):
                self._redirect(transfer, name)

    def _redirect_backlog(self, now: float) -> None:
        """The fastest links move, because they start last."""
        loads = (self._load, *self.peers.values())
        total_size = max(0, sum(item.backlog_size for item in loads))
        drain_seconds = total_size / sum(map(self._get_capacity, loads))

        def count_deviations(load: Load, size: int) -> float:
            """Return by how much the backlog exceeds the node's share, in standard deviations."""
            share = drain_seconds * self._get_capacity(load)
            return (load.backlog_size - share) / math.sqrt(max(share * size, 1.0))

        for transfer in sorted(self._list_waiting_transfers(now), key=lambda item: -item.rate):
            size, own = transfer.bytes_left, self._load
            if own.backlog_size - size < drain_seconds * self._get_capacity(own):
                return
            peers = self._select_peers(transfer)
            deviations = {name: count_deviations(load, size) for name, load in peers.items()}
            if (name := min(deviations, key=deviations.__getitem__, default=None)) is None:
                continue
            if max(count_deviations(own, size), -deviations[name]) < _BACKLOG_DEVIATION_COUNT:
                return
            peer_seconds = (peers[name].backlog_size + size) / self._get_capacity(peers[name])
            if peer_seconds < own.backlog_size / self._get_capacity(own):
                self._redirect(transfer, name, is_waiting=True)
