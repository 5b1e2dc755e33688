"""The schema and validation of a scenario file. contributing/simulation.md lists the keys."""

import math
import tomllib
import zlib
from collections import Counter
from pathlib import Path
from typing import Annotated, Any, Literal, get_args

import msgspec
from msgspec.structs import replace

from secagg.administration.authority.policy import MAX_DEFAULT_SAMPLE_SIZE
from secagg.administration.settings import parse_settings
from secagg.configuration import read_text_file
from secagg.errors import ConfigurationError
from secagg.protocol.jobs import DEFAULT_JOB, MAX_JOB_COUNT, JobName
from secagg.protocol.vector.model import MAX_TENSOR_COUNT
from secagg.protocol.vector.update import MAX_SAMPLE_COUNT

PositiveInt = Annotated[int, msgspec.Meta(ge=1)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e12)]
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
Fraction = Annotated[float, msgspec.Meta(ge=0, le=1)]
RecordCount = Annotated[int, msgspec.Meta(ge=1, le=MAX_SAMPLE_COUNT)]

DropoutPhase = Literal[
    "before_keys",
    "before_shares",
    "before_report",
    "before_upload",
    "mid_upload",
    "after_upload",
    "before_reveal",
]
FaultPhase = Literal[
    "keys",
    "shares",
    "report",
    "size_confirm",
    "size_reveal",
    "bound_confirm",
    "bound_reveal",
    "upload",
    "confirm",
    "reveal",
    "vector_reveal",
    "publish",
]
DROPOUT_PHASES: tuple[DropoutPhase, ...] = get_args(DropoutPhase)
FAULT_PHASES: tuple[FaultPhase, ...] = get_args(FaultPhase)
_OUTLIER_RATIO, _MIN_OUTLIER_SAMPLE_SIZE = 10_000, 10
"""The check of P7 covers no smaller error and no smaller sample."""
_PARAMETER_BY_ACTION = {"throttle": "mbps", "slow_disk": "fsync_seconds", "hang": "process"}


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pass


class FederationTable(_Table, frozen=True):
    sites: Annotated[int, msgspec.Meta(ge=3)]
    organizations: PositiveInt | None = None
    sample_size: PositiveInt | None = None
    min_survivors: PositiveInt | None = None
    replicas: Literal[1, 3, 5] = 3


class ModelTable(_Table, frozen=True):
    parameters: PositiveInt
    tensors: Annotated[int, msgspec.Meta(ge=1, le=MAX_TENSOR_COUNT)] | None = None
    update_scale: tuple[Positive, Positive] | None = None
    scale_by_version: tuple[NonNegative, ...] = ()
    source: Literal["synthetic", "forecaster"] = "synthetic"
    frozen_parameters: Annotated[int, msgspec.Meta(ge=0)] = 0
    """In addition to `parameters`."""
    frozen_download_fraction: Fraction = 1.0
    """Of the sites: those that start without the frozen part."""

    @property
    def scale_range(self) -> tuple[float, float]:
        return self.update_scale or (1e-4, 1e-1)

    def get_multiplier(self, base_version: int) -> float:
        is_listed = base_version < len(self.scale_by_version)
        return self.scale_by_version[base_version] if is_listed else 1.0


class RecordsTable(_Table, frozen=True):
    distribution: Literal["loguniform", "pareto", "constant"] = "loguniform"
    min: RecordCount | None = None
    max: RecordCount = 1_000_000

    @property
    def lower_bound(self) -> int:
        return self.min or min(2_000, self.max)


class TimingTable(_Table, frozen=True):
    round_seconds: Positive | None = None
    train_seconds: tuple[NonNegative, NonNegative] = (0.0, 0.0)
    back_to_back: bool | None = None


class Link(_Table, frozen=True):
    fraction: Fraction
    down_mbps: Positive
    up_mbps: Positive
    rtt_ms: NonNegative = 0.0
    reset_seconds: Positive | None = None
    rate_range: tuple[Positive, Positive] | None = None
    rate_seconds: Positive | None = None


class Region(_Table, frozen=True):
    name: str
    replicas: Annotated[int, msgspec.Meta(ge=0)] = 1
    site_fraction: Fraction | None = None
    """The regions without one share the remaining sites equally."""


class ReplicaLink(_Table, frozen=True):
    between: tuple[str, str] | None = None
    """Names of replicas or regions. None stands for all pairs that are not in one region."""
    rtt_ms: Annotated[float, msgspec.Meta(ge=0, le=10_000)] = 0.0
    mbps: Positive = 1e12
    loss: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = 0.0


class Dropout(_Table, frozen=True):
    phase: DropoutPhase
    fraction: Fraction
    select: Literal["random", "organization", "largest", "slowest"] = "random"
    mode: Literal["silent", "close", "restart"] = "silent"
    attempts: tuple[PositiveInt, ...] | None = None

    def applies_to(self, attempt: int) -> bool:
        return self.attempts is None or attempt in self.attempts


class Bug(_Table, frozen=True):
    count: PositiveInt = 1
    update_factor: Annotated[float, msgspec.Meta(ge=_OUTLIER_RATIO, le=1e100)] | None = None
    sample_count: RecordCount | None = None
    versions: tuple[PositiveInt, ...] | None = None


class Fault(_Table, frozen=True):
    attempt: PositiveInt
    phase: FaultPhase | Literal["peak"]
    action: Literal[
        "kill",
        "pause",
        "partition",
        "wipe",
        "rollback",
        "throttle",
        "slow_disk",
        "hang",
        "corrupt_upload",
        "lose_region",
    ]
    target: Literal["leader", "follower", "majority", "all"]
    progress: Fraction = 0.5
    duration_seconds: NonNegative | None = None
    mbps: Positive | None = None
    fsync_seconds: Positive | None = None
    process: Literal["etcd", "core", "worker"] | None = None
    job: str = DEFAULT_JOB
    """The job whose `attempt` and `phase` trigger the fault. The fault affects every job."""

    @property
    def is_degradation(self) -> bool:
        """Whether the target may still vote and store blobs."""
        return self.action in ("throttle", "slow_disk", "hang", "corrupt_upload")

    @property
    def loses_data(self) -> bool:
        return self.action in ("wipe", "rollback")


class Job(_Table, frozen=True):
    """A job beside the default one. It inherits each value that it omits from that job."""

    name: JobName
    site_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] = 1.0
    """Of all sites: those that run this job."""
    model: ModelTable | None = None
    train_seconds: tuple[NonNegative, NonNegative] | None = None
    settings: dict[str, Any] = {}
    bugs: tuple[Bug, ...] | None = None


class Scenario(_Table, frozen=True):
    """The validated content of a scenario file, which describes one simulation.

    The top-level tables describe the federation, and the job `selected_job`. `list_job_scenarios`
    returns such an object for every job.
    """

    versions: PositiveInt
    federation: FederationTable
    model: ModelTable
    seed: Annotated[int, msgspec.Meta(ge=0)] = 1
    max_attempts: PositiveInt | None = None
    settings: dict[str, Any] = {}
    records: RecordsTable = RecordsTable()
    timing: TimingTable = TimingTable()
    links: tuple[Link, ...] = ()
    regions: tuple[Region, ...] = ()
    replica_links: tuple[ReplicaLink, ...] = ()
    dropouts: tuple[Dropout, ...] = ()
    bugs: tuple[Bug, ...] = ()
    faults: tuple[Fault, ...] = ()
    jobs: tuple[Job, ...] = ()
    selected_job: str = DEFAULT_JOB
    """Only `list_job_scenarios` sets this; it is not a key of the file."""

    @property
    def job_seed(self) -> int:
        """The seed of the selected job's model, updates, bugs and subscribers."""
        if self.selected_job == DEFAULT_JOB:
            return self.seed
        return self.seed + (1 + zlib.crc32(self.selected_job.encode()) << 32)

    @property
    def subscriber_count(self) -> int:
        fractions = {job.name: job.site_fraction for job in self.jobs}
        return round_to_count(fractions.get(self.selected_job, 1.0), self.federation.sites)

    def list_job_scenarios(self) -> list["Scenario"]:
        """Return this scenario, and a copy for each further job with that job's values."""
        settings = self.merge_settings()
        return [self] + [
            replace(
                self,
                selected_job=job.name,
                model=job.model or self.model,
                bugs=self.bugs if job.bugs is None else job.bugs,
                settings=self._inherit_settings(settings, parse_settings(job.settings)),
                federation=replace(self.federation, sample_size=None, min_survivors=None),
                timing=TimingTable(train_seconds=job.train_seconds or self.timing.train_seconds),
            )
            for job in self.jobs
        ]

    @staticmethod
    def _inherit_settings(inherited: dict[str, Any], own: dict[str, Any]) -> dict[str, Any]:
        """`worker_count` belongs to a node, and `min_survivors` to one sample size."""
        omitted = ("worker_count", "min_survivors") if "sample_size" in own else ("worker_count",)
        return {key: value for key, value in inherited.items() if key not in omitted} | own

    @property
    def attempt_limit(self) -> int:
        return self.max_attempts or 2 * self.versions + 2

    @property
    def majority_size(self) -> int:
        return self.federation.replicas // 2 + 1

    @property
    def proxy_links(self) -> tuple[Link, ...]:
        """Empty if sites connect directly. A throttle or a distance always needs a proxy."""
        if not self.links and (
            self.has_action("throttle") or (self.regions and self.replica_links)
        ):
            return (Link(fraction=1.0, down_mbps=1e12, up_mbps=1e12),)
        return self.links

    @property
    def replica_names(self) -> list[str]:
        return [f"replica-{number + 1}" for number in range(self.federation.replicas)]

    @property
    def site_fractions(self) -> list[float]:
        """By region."""
        fractions = [region.site_fraction for region in self.regions]
        remainder = max(0.0, 1 - sum(filter(None, fractions)))
        return [remainder / fractions.count(None) if item is None else item for item in fractions]

    def get_region_name(self, name: str) -> str:
        """The replicas fill the regions in order. Any other name is its own region."""
        region_names = (region.name for region in self.regions for _ in range(region.replicas))
        return dict(zip(self.replica_names, region_names, strict=False)).get(name, name)

    def find_replica_link(
        self, source: str, sink: str
    ) -> tuple[ReplicaLink, tuple[str, str]] | None:
        """Return the first link between two replicas or regions, and its ends in their order."""
        regions = (self.get_region_name(source), self.get_region_name(sink))
        for link in self.replica_links:
            if link.between is None:
                if regions[0] != regions[1]:
                    return link, regions
                continue
            for first, second in (link.between, link.between[::-1]):
                if first in (source, regions[0]) and second in (sink, regions[1]):
                    return link, (first, second)
        return None

    def has_action(self, *actions: str) -> bool:
        return any(fault.action in actions for fault in self.faults)

    def merge_settings(self) -> dict[str, Any]:
        """Return the `secagg init --set` values: `[settings]` and the keys of other tables."""
        parsed = parse_settings(self.settings)
        merged = {key: value for key, value in parsed.items() if value is not None}
        for source, key, value in (
            ("federation.sample_size", "sample_size", self.federation.sample_size),
            ("federation.min_survivors", "min_survivors", self.federation.min_survivors),
            ("timing.round_seconds", "round_seconds", self.timing.round_seconds),
            ("timing.back_to_back", "back_to_back", self.timing.back_to_back),
        ):
            if value is not None and merged.setdefault(key, value) != value:
                raise ConfigurationError(
                    f"settings.{key}={merged[key]} contradicts {source}={value}"
                )
        merged.setdefault("back_to_back", True)
        merged.setdefault("sample_size", min(self.federation.sites, MAX_DEFAULT_SAMPLE_SIZE))
        return parse_settings(merged)


def round_to_count(fraction: float, total: int) -> int:
    """Round to nearest, ties up. The epsilon absorbs the binary error of a decimal `fraction`."""
    return math.floor(fraction * total + 0.5 + 1e-9)


def read_scenario(path: Path) -> Scenario:
    try:
        text = read_text_file(path)
    except OSError as error:
        raise ConfigurationError(f"cannot read scenario {path}: {error.strerror}") from None
    try:
        return parse_scenario(text)
    except ConfigurationError as error:
        raise ConfigurationError(f"invalid scenario {path}: {error}") from None


def parse_scenario(text: str) -> Scenario:
    try:
        tables = tomllib.loads(text)
        if "selected_job" in tables:
            raise msgspec.ValidationError("Object contains unknown field `selected_job`")
        scenario = msgspec.convert(tables, Scenario)
    except (tomllib.TOMLDecodeError, msgspec.ValidationError) as error:
        raise ConfigurationError(str(error).replace("`$.", "`")) from None
    _validate_plain_average(scenario)
    _validate_sizes(scenario)
    _validate_links(scenario)
    _validate_regions(scenario)
    _validate_dropouts(scenario)
    _validate_bugs(scenario)
    _validate_faults(scenario)
    _validate_jobs(scenario)
    return scenario


def _require_at_most(name: str, value: float | None, limit_name: str, limit: float) -> None:
    if value is not None and value > limit:
        raise ConfigurationError(f"{name}={value}, expected at most {limit_name}={limit}")


def _validate_plain_average(scenario: Scenario) -> None:
    for settings in (scenario.settings, *(job.settings for job in scenario.jobs)):
        for key in sorted(settings.keys() & {"server_momentum", "server_learning_rate"}):
            raise ConfigurationError(
                f"settings.{key} is not supported in a scenario, because the oracle compares "
                "each version with the plain average"
            )


def _validate_sizes(scenario: Scenario) -> None:
    federation, model, settings = scenario.federation, scenario.model, scenario.merge_settings()
    if model.source == "forecaster" and (model.tensors or model.update_scale):
        raise ConfigurationError(
            'model.tensors and model.update_scale do not apply to model.source="forecaster"'
        )
    if settings.get("paused"):
        raise ConfigurationError("settings.paused must be false, or no attempt would open")
    max_versions = settings.get("max_versions", scenario.versions)
    train_seconds, records = scenario.timing.train_seconds, scenario.records
    for comparison in (
        ("versions", scenario.versions, "max_attempts", scenario.attempt_limit),
        ("versions", scenario.versions, "settings.max_versions", max_versions),
        ("federation.organizations", federation.organizations, "sites", federation.sites),
        ("federation.sample_size", settings["sample_size"], "sites", federation.sites),
        ("model.tensors", model.tensors, "parameters", model.parameters),
        ("model.update_scale[0]", model.scale_range[0], "update_scale[1]", model.scale_range[1]),
        ("records.min", records.min, "max", records.max),
        ("timing.train_seconds[0]", train_seconds[0], "train_seconds[1]", train_seconds[1]),
    ):
        _require_at_most(*comparison)


def _validate_jobs(scenario: Scenario) -> None:
    names = [DEFAULT_JOB, *(job.name for job in scenario.jobs)]
    if len(set(names)) < len(names):
        raise ConfigurationError(
            f"the job names {names} repeat; the top-level tables describe the job {DEFAULT_JOB}"
        )
    _require_at_most("the job count", len(names), "the limit", MAX_JOB_COUNT)
    for index, fault in enumerate(scenario.faults):
        if fault.job not in names:
            raise ConfigurationError(f"faults[{index}].job={fault.job!r}, expected one of {names}")
    for index, job in enumerate(scenario.jobs):
        try:
            _, selected = replace(scenario, jobs=(job,)).list_job_scenarios()
            _validate_sizes(selected)
            _validate_bugs(selected)
            sample_size = selected.merge_settings()["sample_size"]
            _require_at_most("sample_size", sample_size, "subscribers", selected.subscriber_count)
            if "worker_count" in job.settings:
                raise ConfigurationError("settings.worker_count belongs to a node, not to a job")
        except ConfigurationError as error:
            raise ConfigurationError(f"jobs[{index}]: {error}") from None


def _validate_links(scenario: Scenario) -> None:
    for index, link in enumerate(scenario.links):
        if link.rate_range:
            low, high = link.rate_range
            _require_at_most(f"links[{index}].rate_range[0]", low, "rate_range[1]", high)
        elif link.rate_seconds:
            raise ConfigurationError(f"links[{index}].rate_seconds requires rate_range")
    total = sum(link.fraction for link in scenario.links)
    if scenario.links and abs(total - 1) > 1e-6:
        raise ConfigurationError(f"links.fraction values sum to {total:g}, expected 1")


def _validate_regions(scenario: Scenario) -> None:
    names = [*scenario.replica_names, *(region.name for region in scenario.regions)]
    if len(set(names)) < len(names):
        raise ConfigurationError(f"the names of the replicas and regions repeat: {names}")
    for index, link in enumerate(scenario.replica_links):
        if not set(link.between or ()) <= set(names):
            raise ConfigurationError(
                f"replica_links[{index}].between={link.between}, expected two of {names}"
            )
    if not scenario.regions:
        if scenario.has_action("lose_region"):
            raise ConfigurationError("faults has action='lose_region', which requires regions")
        return
    if (count := sum(item.replicas for item in scenario.regions)) != scenario.federation.replicas:
        raise ConfigurationError(
            f"regions.replicas values sum to {count}, "
            f"expected federation.replicas={scenario.federation.replicas}"
        )
    if abs((total := sum(scenario.site_fractions)) - 1) > 1e-6:
        raise ConfigurationError(f"regions.site_fraction values sum to {total:g}, expected 1")


def _validate_dropouts(scenario: Scenario) -> None:
    attempts = {attempt for dropout in scenario.dropouts for attempt in dropout.attempts or ()}
    for attempt in sorted(attempts | {1}):
        total = sum(item.fraction for item in scenario.dropouts if item.applies_to(attempt))
        if total > 1 + 1e-9:
            raise ConfigurationError(
                f"dropouts.fraction values of attempt {attempt} sum to {total:g}, "
                "expected at most 1"
            )


def _validate_bugs(scenario: Scenario) -> None:
    records, sample_size = scenario.records, scenario.merge_settings()["sample_size"]
    lower_bound = records.max if records.distribution == "constant" else records.lower_bound
    min_sample_count = math.ceil(_OUTLIER_RATIO * math.sqrt(lower_bound * records.max))
    for index, bug in enumerate(scenario.bugs):
        if bug.update_factor is None and bug.sample_count is None:
            raise ConfigurationError(f"bugs[{index}] requires update_factor or sample_count")
        _require_at_most(f"bugs[{index}].count", bug.count, "sample_size", sample_size)
        for name, value, minimum in (
            (f"bugs[{index}].sample_count", bug.sample_count, min_sample_count),
            ("federation.sample_size", sample_size, _MIN_OUTLIER_SAMPLE_SIZE),
        ):
            if value is not None and value < minimum:
                raise ConfigurationError(
                    f"{name}={value}, expected at least {minimum}, or P7 does not cover the bug"
                )


def _validate_action_parameters(prefix: str, fault: Fault) -> None:
    for action, key in _PARAMETER_BY_ACTION.items():
        if fault.action == action and getattr(fault, key) is None:
            raise ConfigurationError(f"{prefix} has action={action!r}, which requires {key}")
        if fault.action != action and getattr(fault, key) is not None:
            raise ConfigurationError(
                f"{prefix}.{key} applies to action={action!r}, not to action={fault.action!r}"
            )
    if fault.action == "corrupt_upload" and fault.phase != "upload":
        raise ConfigurationError(
            f"{prefix} has action='corrupt_upload' and phase={fault.phase!r}, expected 'upload'"
        )


def _validate_faults(scenario: Scenario) -> None:
    replica_count = scenario.federation.replicas
    lost_disk_counts: Counter[object] = Counter()
    for index, fault in enumerate(scenario.faults):
        prefix = f"faults[{index}]"
        _require_at_most(f"{prefix}.attempt", fault.attempt, "max_attempts", scenario.attempt_limit)
        _validate_action_parameters(prefix, fault)
        if fault.phase == "peak" and fault.attempt == 1:
            raise ConfigurationError(
                f"{prefix} has phase='peak' and attempt=1, expected at least 2, "
                "because the previous attempt locates the peak"
            )
        if replica_count == 1 and (
            fault.target == "follower"
            or fault.action in ("partition", "lose_region")
            or fault.process == "etcd"
        ):
            raise ConfigurationError(
                f"{prefix} has action={fault.action!r} and target={fault.target!r}, which needs "
                "another replica, but federation.replicas=1"
            )
        if fault.loses_data:
            moment = (fault.job, fault.attempt, fault.phase, fault.progress)
            lost_disk_counts[moment] += (
                1 if fault.target in ("leader", "follower") else replica_count
            )
            if lost_disk_counts[moment] >= scenario.majority_size:
                raise ConfigurationError(
                    f"{prefix} has action={fault.action!r} and target={fault.target!r}, which "
                    f"loses the disks of a majority of replicas={replica_count}; "
                    "no system can survive that"
                )
