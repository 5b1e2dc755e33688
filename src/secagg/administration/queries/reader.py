"""`secagg.Client`, with which a program lists and loads published versions."""

import asyncio
import json
import operator
import os
import warnings
from collections.abc import Awaitable, Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from secagg.administration.authority.trainer_config import parse_config_value
from secagg.administration.control.evaluation import run_evaluation
from secagg.administration.control.tasks import TaskOptions, run_task
from secagg.administration.directories import FederationDirectory, find_client_directory
from secagg.administration.queries.client import ClusterClient
from secagg.administration.queries.current_reads import NO_QUORUM_WARNING
from secagg.administration.queries.evaluations import (
    Evaluation,
    describe_evaluation,
    list_evaluations,
)
from secagg.errors import ConfigurationError, NoQuorumWarning, SecaggError
from secagg.protocol.jobs import DEFAULT_JOB, validate_job_name
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import ConfigValue, TrainerConfig
from secagg.protocol.tags import Tag
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.server_step import derive_average

T = TypeVar("T")
Arrays = dict[str, NDArray[Any]]

# By default, a service would be warned only of its first outage.
warnings.simplefilter("always", NoQuorumWarning, append=True)


@dataclass(frozen=True)
class VersionInfo:
    """What a version's manifest says."""

    version: int
    published_at: datetime
    survivor_count: int
    metrics: dict[str, float]
    """The survivors' weighted means of the training metrics."""
    config: TrainerConfig
    """What the trainers received as `context.config`."""
    digest: str
    """The BLAKE3 digest of the model's trained part."""
    tags: tuple[str, ...]


@dataclass(frozen=True)
class SumResult:
    task_id: str
    sums: Arrays
    """float64 if any site's array was floating-point; otherwise exact integers."""
    site_ids: list[str]
    noise_deviations: dict[str, float] | None = None
    """By array: the standard deviation of the noise in each value. None if the sums are exact."""


def _describe_version(manifest: Manifest, tags: dict[str, Tag]) -> VersionInfo:
    return VersionInfo(
        version=manifest.version,
        published_at=datetime.fromtimestamp(manifest.published_at, UTC),
        survivor_count=manifest.survivor_count,
        metrics=manifest.metrics,
        config=manifest.trainer_config,
        digest=manifest.model.digest.hex(),
        tags=tuple(sorted(name for name, tag in tags.items() if tag.version == manifest.version)),
    )


def _select_version(version: int | None, tag: str | None) -> int | str | None:
    if version is not None and tag is not None:
        raise ConfigurationError(f"pass at most one of version={version!r} and tag={tag!r}")
    if isinstance(version, str):
        raise ConfigurationError(f"version={version!r} is not an integer; pass a tag as tag=NAME")
    return tag if version is None else operator.index(version)


async def _load_average(client: ClusterClient, version: int | str | None) -> Arrays:
    manifest = await client.get_manifest(version)
    if (step := manifest.server_step) is None:
        return await client.load_arrays(manifest)

    async def load_trained_part(version: int) -> Model:
        return await client.load_part(version, "model", (await client.get_manifest(version)).model)

    if manifest.signed_base:
        base = await client.load_part(manifest.version, "base", manifest.signed_base.model)
    else:
        base = await load_trained_part(manifest.version - 1)
    previous = await load_trained_part(manifest.version - 2) if step.momentum else None
    model = await client.load_part(manifest.version, "model", manifest.model)
    return derive_average(step, model, base, previous) | await client.load_frozen_arrays(manifest)


def _convert_config(config: Mapping[str, ConfigValue] | None) -> TrainerConfig:
    """Apply the rules of the command line, which also turn a NumPy number into a plain one."""
    converted = {}
    for key, value in (config or {}).items():
        is_number = isinstance(value, np.generic) and value.dtype.kind in "biuf"
        if not (is_number or isinstance(value, str | int | float)):
            raise ConfigurationError(
                f"config[{key!r}] has type {type(value).__name__}, expected a Boolean, an integer, "
                "a float or a string; encode any other value, as with json.dumps"
            )
        converted[key] = parse_config_value(key, str(value) if is_number else json.dumps(value))
    return converted


class Client:
    """Reads one job's versions, with the credentials of a site, operator or federation directory.

    Every model is verified by its digest, and neither a tag nor the newest version ever goes back
    to an earlier state. One running replica is enough, but a call that no quorum has confirmed
    issues a `secagg.errors.NoQuorumWarning`. Each call blocks, opens its own connections and
    retries for `timeout_seconds`; it then raises `secagg.errors.UnavailableError`.

    Without `version` or `tag`, a method selects the newest version.
    """

    def __init__(
        self,
        directory: str | os.PathLike[str],
        *,
        job: str | None = None,
        timeout_seconds: float = 15.0,
        proxy: str | None = None,
    ) -> None:
        self.directory = Path(directory).absolute()
        self.job = DEFAULT_JOB if job is None else validate_job_name(job)
        self._is_job_named = job is not None
        self._timeout_seconds = timeout_seconds
        self._proxy = proxy
        find_client_directory(self.directory)

    def _run_operation(self, operation: Callable[[ClusterClient], Awaitable[T]]) -> T:
        """A thread runs it, because the caller's may have an event loop, as in a notebook."""

        client = ClusterClient(
            self.directory, timeout_seconds=self._timeout_seconds, proxy=self._proxy, job=self.job
        )

        async def run_with_client() -> T:
            async with client:
                return await operation(client)

        executor = ThreadPoolExecutor(1)
        try:
            return executor.submit(asyncio.run, run_with_client()).result()
        except OSError as error:
            raise SecaggError(f"the client of {self.directory} failed: {error}") from error
        finally:
            executor.shutdown(wait=False)
            if client.has_unconfirmed_read:
                warnings.warn(NO_QUORUM_WARNING, NoQuorumWarning, stacklevel=3)

    def list_versions(self, start: int = 0) -> list[VersionInfo]:
        """Return the versions from `start` on, oldest first."""
        if start < 0:
            raise ConfigurationError(f"start={start} is invalid: expected at least 0")

        async def list_versions(client: ClusterClient) -> list[VersionInfo]:
            tags, items = await client.list_tags(), await client.list_manifests(start)
            return [_describe_version(item.manifest, tags) for item in items]

        return self._run_operation(list_versions)

    def list_tags(self) -> dict[str, int]:
        """Return the version that each tag names."""
        tags = self._run_operation(lambda client: client.list_tags())
        return {name: tag.version for name, tag in sorted(tags.items())}

    def get_version(self, version: int | None = None, *, tag: str | None = None) -> VersionInfo:
        selection = _select_version(version, tag)

        async def get_version(client: ClusterClient) -> VersionInfo:
            return _describe_version(await client.get_manifest(selection), await client.list_tags())

        return self._run_operation(get_version)

    def load_model(self, version: int | None = None, *, tag: str | None = None) -> Arrays:
        """Return the tensors by name as writable NumPy arrays, the frozen ones included."""
        selection = _select_version(version, tag)

        async def load_model(client: ClusterClient) -> Arrays:
            return await client.load_arrays(await client.get_manifest(selection))

        return self._run_operation(load_model)

    def load_average(self, version: int | None = None, *, tag: str | None = None) -> Arrays:
        """Return the weighted average of the models that the version's survivors trained.

        That is the version itself, unless it has a server learning rate or momentum. The tensors
        that those have changed are then derived from three consecutive versions, as float64.
        """
        selection = _select_version(version, tag)
        return self._run_operation(lambda client: _load_average(client, selection))

    def sum(
        self, task: str, *, config: Mapping[str, ConfigValue] | None = None, **options: Any
    ) -> SumResult:
        """Like `secagg sum`, so the directory must be the federation's, with the authority.

        `options` are the fields of `TaskOptions`, such as `sample_size` and `dp_clip_norms`.
        """
        directory, values = FederationDirectory(self.directory), _convert_config(config)
        task_options = TaskOptions(requires_job=self._is_job_named, **options)
        result = self._run_operation(
            lambda client: run_task(client, directory, task, config=values, options=task_options)
        )
        task_id = result.request.task_id.hex()
        return SumResult(task_id, result.sums, result.site_ids, result.noise_deviations)

    def evaluate(
        self,
        versions: Iterable[int | str] | int | str = (),
        *,
        files: Iterable[str | os.PathLike[str]] | str | os.PathLike[str] = (),
        config: Mapping[str, ConfigValue] | None = None,
        **options: Any,
    ) -> Evaluation:
        """Like `secagg evaluate`. A version is a number, a tag or "JOB=VERSION". See `sum`."""
        if isinstance(versions, str) or not isinstance(versions, Iterable):
            versions = [versions]
        selections = [str(item) for item in versions]
        paths = [
            Path(item) for item in ([files] if isinstance(files, str | os.PathLike) else files)
        ]
        directory, values = FederationDirectory(self.directory), _convert_config(config)
        task_options = TaskOptions(**options)
        result = self._run_operation(
            lambda client: run_evaluation(
                client, directory, selections, paths, values, task_options
            )
        )
        return describe_evaluation(result.record, result)

    def list_evaluations(self) -> list[Evaluation]:
        """Return the job's evaluations, oldest first, including those of `evaluate_every`."""
        return self._run_operation(list_evaluations)
