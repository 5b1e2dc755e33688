"""How much of the cores on which this process may run is available for more transfers."""

import os

import psutil

from secagg.concurrency import get_monotonic_time
from secagg.protocol.health import CPU_STEP_SECONDS

_NODE_CPU_FRACTION = 1 / 3
"""What a node claims of cores that other programs fill. The rest is a margin, because the load of
a tunnel or of the kernel grows with the node's traffic."""


def get_available_fraction(
    idle_fraction: float, node_fraction: float, step_seconds: float
) -> float:
    """`node_fraction` is the part of the cores that the node's own processes use.

    A timely step of the CPU probe shows that the scheduler gives the node a share of busy cores.
    """
    if step_seconds > CPU_STEP_SECONDS:
        return idle_fraction
    return max(idle_fraction, _NODE_CPU_FRACTION - node_fraction)


def read_idle_seconds() -> float:
    """Return the mean over the cores, since boot. Time that a hypervisor takes is not idle.

    That of niced programs is, because they yield to the node.
    """
    times = psutil.cpu_times(percpu=True)
    # A container may list only its own cores, with other indexes than its affinity.
    own_times = [times[index] for index in os.sched_getaffinity(0) if index < len(times)] or times
    return sum(item.idle + item.iowait + item.nice for item in own_times) / len(own_times)


class CpuMeter:
    def __init__(self) -> None:
        self._time, self._idle_seconds = get_monotonic_time(), read_idle_seconds()

    def measure_idle_fraction(self) -> float:
        """Return the fraction since the previous call."""
        previous_time, previous_seconds = self._time, self._idle_seconds
        try:
            self._time, self._idle_seconds = get_monotonic_time(), read_idle_seconds()
        except OSError:  # Reading /proc needs a free descriptor.
            return 0.0
        return (self._idle_seconds - previous_seconds) / (self._time - previous_time)
