"""The audit of every published version, from the replicas' disks, after the cluster has stopped."""

import asyncio
import functools
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from secagg.concurrency import get_core_count
from secagg.configuration import NodeDirectory
from secagg.errors import SecaggError
from secagg.protocol.chain import get_survivor_indexes
from secagg.protocol.descriptor import Descriptor
from secagg.protocol.manifest import Evidence
from secagg.protocol.wire import BlobRef, decode
from secagg.simulation.nodes.process_groups import ProcessGroups
from secagg.simulation.records import history as events
from secagg.simulation.records.channel import Channel, CompareVersion, VersionCompared, start_worker
from secagg.simulation.records.history import History
from secagg.simulation.records.oracle import TensorComparison, summarize_accuracy
from secagg.simulation.workload.population import Population
from secagg.simulation.workload.scenario import Scenario
from secagg.storage.blobs import BlobStore
from secagg.storage.history import is_snapshot, list_stored_blobs, rebuild_model

_VALUES_PER_WORKER = 3 * 10**8


async def audit_versions(
    history: History, scenario: Scenario, nodes: Sequence[NodeDirectory], groups: ProcessGroups
) -> None:
    """Append each version's survivor set, lost blobs and accuracy to one job's `history`."""
    stores = [BlobStore(node.get_job_directory(scenario.selected_job) / "blobs") for node in nodes]
    _audit_blobs(history, stores)
    audits = {audit.version: audit for audit in history.list_events(events.VersionAudited)}
    value_count = scenario.model.parameters * sum(len(audit.survivors) for audit in audits.values())
    worker_count = min(get_core_count(), 1 + value_count // _VALUES_PER_WORKER)
    log_path = groups.temporary_directory / "oracle.log"
    channels = [(await start_worker(groups, log_path))[0] for _ in range(worker_count)]
    sample_counts = Population(scenario).sample_counts
    for version, base_path, path in _iterate_models(history, stores, groups.temporary_directory):
        if (audit := audits.get(version)) is None:
            continue
        for shard_index, channel in enumerate(channels):
            channel.send_message(
                CompareVersion(
                    scenario,
                    str(groups.temporary_directory),
                    audit.version,
                    str(base_path),
                    str(path),
                    audit.survivors,
                    shard_index,
                    worker_count,
                )
            )
        shards = await asyncio.gather(*(_receive_shard(item, log_path) for item in channels))
        comparisons = [
            functools.reduce(TensorComparison.merge, parts) for parts in zip(*shards, strict=True)
        ]
        weights = sample_counts[list(audit.survivors)].astype(np.float64)
        magnitudes = [item.get_mean_magnitude(weights) for item in comparisons]
        history.append_event(summarize_accuracy(audit.version, comparisons, magnitudes))
    for channel in channels:
        channel.close()


async def _receive_shard(channel: Channel, log_path: Path) -> list[TensorComparison]:
    message = await channel.receive_message()
    if not isinstance(message, VersionCompared):
        raise SecaggError(f"an oracle process failed:\n{log_path.read_text()[-2000:]}")
    return message.comparisons


def _audit_blobs(history: History, stores: Sequence[BlobStore]) -> None:
    for version, manifest in sorted(history.get_manifests().items()):
        for blob in list_stored_blobs(manifest, is_whole=False):
            path = _find_intact_copy(stores, blob)
            if path is None:
                history.append_event(events.BlobLost(version, blob.digest))
            elif blob == manifest.evidence:
                history.append_event(_read_evidence(version, decode(path.read_bytes(), Evidence)))


def _iterate_models(
    history: History, stores: Sequence[BlobStore], temporary_directory: Path
) -> Iterator[tuple[int, Path, Path]]:
    """Yield each version with the files of its base and its model, rebuilt if no store has one."""
    paths: dict[int, Path | None] = {}
    for version, manifest in sorted(history.get_manifests().items()):
        base_path, path = paths.get(version - 1), _find_intact_copy(stores, manifest.model)
        if path is None and base_path and manifest.delta and not is_snapshot(manifest):
            delta_path = _find_intact_copy(stores, manifest.delta)
            if delta_path and (
                data := rebuild_model(base_path.read_bytes(), delta_path.read_bytes(), manifest)
            ):
                path = temporary_directory / f"rebuilt-{version % 2}.safetensors"
                path.write_bytes(data)
        paths[version] = path
        if path is None:
            history.append_event(events.BlobLost(version, manifest.model.digest))
        elif base_path is not None:
            yield version, base_path, path


def _find_intact_copy(stores: Sequence[BlobStore], blob: BlobRef) -> Path | None:
    for store in stores:
        if store.read_blob(blob.attempt, blob.digest) is not None:
            return store.get_path(blob.attempt, blob.digest)
    return None


def _read_evidence(version: int, evidence: Evidence) -> events.VersionAudited:
    descriptor, statement = decode(evidence.descriptor, Descriptor), evidence.statement
    survivors = tuple(get_survivor_indexes(descriptor, statement).tolist())
    return events.VersionAudited(
        version, descriptor.attempt, statement.descriptor_digest, survivors
    )
