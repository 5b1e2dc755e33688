"""Whether this node's link has a queue, from the latencies of its probes of other nodes."""

from collections import deque
from collections.abc import Collection

_MAX_QUEUE_SECONDS = 0.05
_SAMPLE_COUNT = 300
"""Minutes of probes. A longer route then becomes normal, but not the queue of a busy node."""


class PathLatencies:
    def __init__(self) -> None:
        self.is_node_busy = False
        """Whether it carries at least its share of the rounds, which may explain any delay."""
        self._samples: dict[str, deque[float]] = {}

    def record_latency(self, name: str, seconds: float) -> None:
        samples = self._samples.setdefault(name, deque(maxlen=_SAMPLE_COUNT))
        if self.is_node_busy and len(samples) > 1:
            # Several jobs can fill the link for longer than all samples last. Only the last two
            # show the present delay, so an older one can repeat the base latency.
            samples[-2] = min(samples)
        samples.append(seconds)

    def keep_paths(self, names: Collection[str]) -> None:
        self._samples = {name: item for name, item in self._samples.items() if name in names}

    @property
    def is_link_full(self) -> bool:
        """A delay on only some paths is due to those peers."""
        delays = (samples[-1] - min(samples) for samples in self._samples.values())
        return min(delays, default=0.0) > _MAX_QUEUE_SECONDS

    @property
    def has_standing_queue(self) -> bool:
        """Stricter than `is_link_full`, which a handshake or a long path's jitter also sets."""
        return bool(self._samples) and all(map(_is_delay_lasting, self._samples.values()))


def _is_delay_lasting(samples: deque[float]) -> bool:
    limit_seconds = (base_seconds := min(samples)) + max(_MAX_QUEUE_SECONDS, base_seconds)
    return samples[-1] > limit_seconds and samples[-2] > limit_seconds
