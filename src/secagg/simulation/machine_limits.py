"""The numbers of site and proxy processes that a scenario needs within this machine's limits."""

import math
import resource
from dataclasses import dataclass
from typing import Self

import psutil

from secagg.concurrency import get_core_count
from secagg.coordinator.supervisor.main import get_max_worker_count
from secagg.errors import ConfigurationError
from secagg.simulation.workload.scenario import Scenario

_RESERVED_DESCRIPTOR_COUNT = 128
_DESCRIPTORS_PER_SITE = 16
"""A proxy has two for each connection, also for an abandoned one that a node has not closed."""
_MAX_SITES_PER_HOST = 3000
_HOSTS_PER_PROXY = 4
_SATURATING_SITES_PER_CORE = 250
_PROCESS_BYTES = 100 * 2**20
_SITE_BYTES = 400 * 2**10
"""Both are below the measured resident memory, so a scenario that fits is never refused."""


@dataclass(frozen=True)
class MachineLimits:
    core_count: int
    descriptor_count: int
    memory_bytes: int

    @classmethod
    def measure_machine(cls) -> Self:
        _, descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
        return cls(get_core_count(), descriptor_count, psutil.virtual_memory().total)


@dataclass(frozen=True)
class FleetSize:
    host_count: int
    proxy_count: int
    shares_session: bool
    """Set if the sites saturate the cores. Linux's autogroups give each session the same CPU share,
    so a whole replica would otherwise get no more than one host."""


def plan_fleet(scenario: Scenario, limits: MachineLimits) -> FleetSize:
    """A host can use about one core. Raises ConfigurationError if the scenario cannot fit."""
    site_count, sample_size = scenario.federation.sites, _sum_sample_sizes(scenario)
    value_count = sum(
        job.merge_settings()["sample_size"] * job.model.parameters
        for job in scenario.list_job_scenarios()
    )
    _validate_descriptor_limit(scenario, limits)
    max_sites = (limits.descriptor_count - _RESERVED_DESCRIPTOR_COUNT) // _DESCRIPTORS_PER_SITE
    demand = max(site_count / 100, sample_size / 16, value_count / 4e7)
    host_count = max(
        min(math.ceil(demand), limits.core_count, site_count),
        math.ceil(site_count / min(max_sites, _MAX_SITES_PER_HOST)),
    )
    hosts_per_proxy = min(max_sites // math.ceil(site_count / host_count), _HOSTS_PER_PROXY)
    proxy_count = math.ceil(host_count / hosts_per_proxy) if scenario.proxy_links else 0
    memory_bytes = (host_count + proxy_count) * _PROCESS_BYTES + site_count * _SITE_BYTES
    if memory_bytes > limits.memory_bytes:
        raise ConfigurationError(
            f"federation.sites={site_count} needs more than {memory_bytes / 2**30:.1f} GiB of "
            f"memory, but this machine has {limits.memory_bytes / 2**30:.1f} GiB"
        )
    return FleetSize(
        host_count, proxy_count, site_count > _SATURATING_SITES_PER_CORE * limits.core_count
    )


def _sum_sample_sizes(scenario: Scenario) -> int:
    return sum(job.merge_settings()["sample_size"] for job in scenario.list_job_scenarios())


def _validate_descriptor_limit(scenario: Scenario, limits: MachineLimits) -> None:
    """After a fault, the workers of a bare majority hold every connection."""
    settings, federation = scenario.merge_settings(), scenario.federation
    node_count = scenario.majority_size if scenario.faults else federation.replicas
    worker_count = settings.get("worker_count") or get_max_worker_count(
        limits.core_count, federation.replicas
    )
    connection_count = federation.sites + 3 * _sum_sample_sizes(scenario)
    required_count = _RESERVED_DESCRIPTOR_COUNT + max(
        math.ceil(connection_count / (node_count * worker_count)), _DESCRIPTORS_PER_SITE
    )
    if required_count > limits.descriptor_count:
        raise ConfigurationError(
            f"federation.sites={federation.sites} with worker_count={worker_count} needs at least "
            f"{required_count} open files in each process, but the hard limit is "
            f"{limits.descriptor_count}; raise it (`ulimit -Hn`) or settings.worker_count"
        )
