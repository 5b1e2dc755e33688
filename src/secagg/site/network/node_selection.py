"""Which node a site uses. Weighted rendezvous hashing spreads the sites over the healthy nodes.

A change of one weight moves only sites to or from that node, and no more than its share requires.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

from secagg.protocol.messages import Endpoint
from secagg.protocol.placement import MIN_WEIGHT, is_slow_node
from secagg.protocol.wire import compute_digest

_RETURN_DELAY_FACTOR = 4
_MAX_RETURN_DELAY_EXPONENT = 6


class NodeSelector:
    def __init__(self, site_id: str, configured_endpoints: Sequence[Endpoint]) -> None:
        self._site_id, self._configured_endpoints = site_id, configured_endpoints
        self._announced_names: frozenset[str] = frozenset()
        self._weights: Mapping[str, float] = {}
        self._suspected_at: dict[str, float] = {}
        self._return_counts: Counter[str] = Counter()
        self._earliest_returns: dict[str, float] = {}
        self.endpoints = self._rank_endpoints(configured_endpoints)
        """The announced nodes first, each group in this site's order of preference."""

    def _rank_endpoints(self, endpoints: Sequence[Endpoint]) -> list[Endpoint]:
        return sorted(
            endpoints,
            key=lambda item: (item.name not in self._announced_names, self._get_score(item.name)),
        )

    def _get_score(self, name: str) -> float:
        """An exponential variate. Each node has the lowest in proportion to its weight."""
        digest = compute_digest(f"{self._site_id}/{name}".encode())
        return -math.log1p(-int.from_bytes(digest[:6]) / 2**48) / self._weights.get(name, 1.0)

    def is_slow(self, name: str) -> bool:
        return is_slow_node(self._weights, name)

    def set_weights(self, weights: Mapping[str, float]) -> None:
        self._weights = weights
        self.endpoints = self._rank_endpoints(self.endpoints)

    def set_announced_nodes(self, endpoints: Sequence[Endpoint], now: float) -> None:
        names = frozenset(endpoint.name for endpoint in endpoints)
        for name in names - self._announced_names:
            del self._return_counts[name]
            self._earliest_returns.pop(name, None)
        self._announced_names = names
        # The configured address of a node wins, because it may be the only route from this site.
        by_name = {item.name: item for item in (*endpoints, *self._configured_endpoints)}
        self.endpoints = self._rank_endpoints(list(by_name.values()))
        self.confirm_announced_nodes(now)

    def confirm_announced_nodes(self, now: float) -> None:
        """The announcement still holds at `now`, so the nodes that it omits are suspected."""
        if self._announced_names:
            for endpoint in self.endpoints[len(self._announced_names) :]:
                self._suspected_at[endpoint.name] = now

    def record_failure(self, name: str, now: float) -> None:
        self._suspected_at[name] = now

    def delay_return(self, name: str, earliest_time: float) -> None:
        self._earliest_returns[name] = earliest_time

    def list_hedges(self) -> list[Endpoint]:
        """The configured nodes come first: they are the replicas, of which a majority is up."""
        return sorted(
            self.list_by_suspicion(), key=lambda item: item not in self._configured_endpoints
        )

    def list_by_suspicion(self) -> list[Endpoint]:
        """The node that has gone longest without failing or being omitted comes first."""
        return sorted(self.endpoints, key=self._get_suspected_at)

    def _get_suspected_at(self, endpoint: Endpoint) -> float:
        return self._suspected_at.get(endpoint.name, float("-inf"))

    def select_home_node(
        self,
        current: Endpoint,
        min_delay_seconds: float,
        now: float,
        *,
        avoids_slow_nodes: bool = False,
    ) -> Endpoint:
        """Return the most preferred announced node, for a site that can move at no cost.

        A suspected node is skipped for `min_delay_seconds`, and longer after each failed return.
        """
        announced = self.endpoints[: len(self._announced_names)]
        # Even the share of the lowest weight can saturate such a node, and it has no lower one.
        announced.sort(key=lambda item: self._weights.get(item.name, 1.0) <= MIN_WEIGHT)
        if avoids_slow_nodes:
            announced.sort(key=lambda item: self.is_slow(item.name))
        for endpoint in announced:
            exponent = min(self._return_counts[endpoint.name], _MAX_RETURN_DELAY_EXPONENT)
            delay_seconds = min_delay_seconds * _RETURN_DELAY_FACTOR**exponent
            is_eligible = now >= self._get_suspected_at(endpoint) + delay_seconds
            if endpoint == current:
                if is_eligible:
                    del self._return_counts[endpoint.name]
                break
            if is_eligible and now >= self._earliest_returns.get(endpoint.name, now):
                self._return_counts[endpoint.name] += endpoint.name in self._suspected_at
                return endpoint
        return current
