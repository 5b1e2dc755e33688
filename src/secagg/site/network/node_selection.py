"""Which node a site uses. Rendezvous hashing spreads the sites evenly over the healthy nodes."""

from collections import Counter
from collections.abc import Sequence

from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import compute_digest

_RETURN_DELAY_FACTOR = 4
_MAX_RETURN_DELAY_EXPONENT = 6


class NodeSelector:
    def __init__(self, site_id: str, configured_endpoints: Sequence[Endpoint]) -> None:
        self._site_id, self._configured_endpoints = site_id, configured_endpoints
        self._announced_names: frozenset[str] = frozenset()
        self._suspected_at: dict[str, float] = {}
        self._return_counts: Counter[str] = Counter()
        self._earliest_returns: dict[str, float] = {}
        self.endpoints = self._rank_endpoints(configured_endpoints)
        """The announced nodes first, each group in this site's order of preference."""

    def _rank_endpoints(self, endpoints: Sequence[Endpoint]) -> list[Endpoint]:
        return sorted(
            endpoints,
            key=lambda item: (
                item.name not in self._announced_names,
                compute_digest(f"{self._site_id}/{item.name}".encode()),
            ),
        )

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

    def find_announced_node(self, name: str) -> Endpoint | None:
        announced = self.endpoints[: len(self._announced_names)]
        return next((item for item in announced if item.name == name), None)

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

    def select_home_node(self, current: Endpoint, min_delay_seconds: float, now: float) -> Endpoint:
        """Return the most preferred announced node, for a site that can move at no cost.

        A suspected node is skipped for `min_delay_seconds`, and longer after each failed return.
        """
        for endpoint in self.endpoints[: len(self._announced_names)]:
            exponent = min(self._return_counts[endpoint.name], _MAX_RETURN_DELAY_EXPONENT)
            delay_seconds = min_delay_seconds * _RETURN_DELAY_FACTOR**exponent
            is_eligible = now >= self._get_suspected_at(endpoint) + delay_seconds
            if endpoint == current:
                if is_eligible:
                    del self._return_counts[endpoint.name]
                break
            if is_eligible and now >= self._earliest_returns.get(endpoint.name, now):
                self._return_counts[endpoint.name] += 1
                return endpoint
        return current
