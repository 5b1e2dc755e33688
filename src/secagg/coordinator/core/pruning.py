"""Deletion of the blobs and staged uploads that this node no longer needs.

Deletion relies only on facts that no later state can undo: a committed state shows that an attempt
has ended, the version chain shows which of its blobs a version names, and a committed checkpoint
supersedes the previous one of its source. A replica marks the files of every version that it has
seen, so they also outlive a store that was rolled back.
"""

import asyncio
import functools
import logging
from collections import deque
from typing import NoReturn

from secagg.cluster.data_replacement import list_archives
from secagg.concurrency import repeat_forever, retry_until_available, run_until_first_raises
from secagg.configuration import get_job_directory, list_stored_jobs
from secagg.coordinator.ingest.staging import Staging
from secagg.coordinator.services import NodeServices
from secagg.protocol.descriptor import get_sequence_number
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import BlobRef
from secagg.storage.abandoned import prune_abandoned_attempt
from secagg.storage.blobs import BlobStore

logger = logging.getLogger(__name__)

_RECENT_VERSION_COUNT = 3
"""Pruned again, in case a transfer finished late. An aggregator keeps only these versions."""
_SWEEP_INTERVAL_SECONDS = 30.0


class BlobPruner:
    """Deletes one job's blobs once no attempt and no version needs them.

    The core calls `run` as a background task, which follows the committed state. It never deletes a
    file that a published version names.
    """

    def __init__(self, services: NodeServices) -> None:
        self._services, self._follower = services, services.follower
        self._local = services.blobs.local
        self._pruned_version = 0
        self._pruned_attempt = -1
        self._first_prunable_attempt = 1
        """The earlier attempts have been pruned as abandoned."""
        self._unmarked_digests: dict[int, list[bytes]] = {}

    async def run(self) -> NoReturn:
        # A state that no leader has confirmed may show an attempt as ended that is still open.
        follower = self._follower
        await follower.changed.wait_until(
            lambda: follower.view and follower.view.state.epoch >= follower.epoch > 0
        )
        loops = [repeat_forever(self._prune_ended_attempts, 0.2), self._delete_superseded_sums()]
        if self._services.config.is_replica:
            loops.append(self._sweep_forever())
        await run_until_first_raises(*loops)

    async def _sweep_forever(self) -> NoReturn:
        """Prune twice more, for transfers that a pause or a partition has delayed."""
        versions = deque([self._follower.get_loaded_state().head_manifest.version] * 2, maxlen=2)
        while True:
            await asyncio.sleep(_SWEEP_INTERVAL_SECONDS)
            state = self._follower.get_loaded_state()
            await retry_until_available(functools.partial(self._prune, state, versions[0]), 5.0)
            versions.append(state.head_manifest.version)

    async def _prune_ended_attempts(self) -> None:
        await self._follower.changed.wait_until(
            lambda: self._follower.get_loaded_state().ended_attempt > self._pruned_attempt
        )
        state, is_replica = self._follower.get_loaded_state(), self._services.config.is_replica
        head_version = state.head_manifest.version
        await self._prune(state, self._pruned_version if is_replica else head_version)
        self._pruned_version, self._pruned_attempt = head_version, state.ended_attempt

    async def _prune(self, state: ClusterState, first_version: int) -> None:
        ended_attempt, is_replica = state.ended_attempt, self._services.config.is_replica
        start = max(0, first_version - _RECENT_VERSION_COUNT)
        kept: dict[int, list[bytes]] = {}
        base = state.base_manifest
        used_blobs = [state.roster, state.renewals, base.model, base.frozen]
        async for page in self._services.catalog.iterate_manifest_pages(
            start, state.head_manifest.version
        ):
            for manifest in page:
                kept[manifest.model.attempt] = [blob.digest for blob in manifest.blobs]
                if not is_replica:
                    used_blobs += manifest.blobs
        first_attempt = max(state.first_prunable_attempt, min(kept) if is_replica else 1)

        def prune() -> None:
            is_recovered = state.first_prunable_attempt > self._first_prunable_attempt
            is_full_pass = self._pruned_attempt < 0 or not is_replica
            attempts = (
                self._local.list_attempts()
                if is_full_pass
                else range(first_attempt, ended_attempt + 1)
            )
            if is_replica:
                self._mark_published(kept)
            else:  # An aggregator repairs nothing: it fetches a file when it needs it.
                for attempt, digest in self._local.list_repair_requests():
                    self._local.delete_repair_request(attempt, digest)
                self._local.prune_attempt(0, [blob.digest for blob in used_blobs if blob])
            if is_recovered:
                self._prune_abandoned_attempts(state.first_prunable_attempt, kept)
                if self._services.job == DEFAULT_JOB:
                    self._prune_discarded_jobs(state)
            for attempt in attempts:
                if first_attempt <= attempt <= ended_attempt:
                    self._local.prune_attempt(attempt, kept.get(attempt, ()))
            last_sequence_number = get_sequence_number(ended_attempt)
            self._services.staging.delete_runs_before(last_sequence_number + 1)

        await asyncio.to_thread(prune)

    def _mark_published(self, digests_by_attempt: dict[int, list[bytes]]) -> None:
        """Pruning must go on while the disk is full, so a failed mark waits for the next call."""
        for attempt, digests in (self._unmarked_digests | digests_by_attempt).items():
            try:
                self._local.mark_published(attempt, digests)
                self._unmarked_digests.pop(attempt, None)
            except OSError as error:
                logger.warning(
                    "cannot mark the files of a version as published: %s", error.strerror
                )
                self._unmarked_digests[attempt] = digests

    def _prune_abandoned_attempts(
        self, first_prunable_attempt: int, kept: dict[int, list[bytes]]
    ) -> None:
        is_default = self._services.job == DEFAULT_JOB  # Only earlier releases left archives.
        archives = list_archives(self._services.directory) if is_default else []
        stores = [self._local, *(BlobStore(path / self._local.directory.name) for path in archives)]
        for store in stores:
            try:
                for attempt in store.list_attempts():
                    if 0 < attempt < first_prunable_attempt:
                        prune_abandoned_attempt(store, attempt, kept.get(attempt, ()))
            except OSError as error:
                logger.error("cannot prune the attempts from before the recovery: %s", error)
        self._first_prunable_attempt = first_prunable_attempt

    def _prune_discarded_jobs(self, state: ClusterState) -> None:
        """They have no pruner of their own. The files of their versions stay, for a return.

        A job that is newer than `state` has only attempts from `first_prunable_attempt` on.
        """
        directory, first_attempt = self._services.directory, state.first_prunable_attempt
        paths = (directory.data_directory, directory.staging_directory)
        for job in {job for path in paths for job in list_stored_jobs(path)} - {*state.job_names}:
            store = BlobStore(directory.get_job_directory(job) / self._local.directory.name)
            staging_path = get_job_directory(directory.staging_directory, job)
            try:
                for attempt in store.list_attempts():
                    if 0 < attempt < first_attempt:
                        prune_abandoned_attempt(store, attempt, ())
                if staging_path.is_dir():
                    staging = Staging(staging_path, self._services.staging.memory)
                    staging.delete_runs_before(get_sequence_number(first_attempt - 1) + 1)
            except OSError as error:
                logger.error("cannot prune the attempts of the discarded job=%r: %s", job, error)

    async def _delete_superseded_sums(self) -> NoReturn:
        known: dict[str, BlobRef] = {}
        while True:
            attempt = self._follower.get_loaded_state().attempt
            checkpoints = attempt.run.checkpoints if attempt else ()
            current = {checkpoint.source: checkpoint.partial_sum for checkpoint in checkpoints}
            superseded = [
                blob for source, blob in known.items() if current.get(source, blob) != blob
            ]
            known = current
            for blob in superseded:
                await asyncio.to_thread(self._local.delete_blob, blob)
            if not superseded:
                await self._follower.changed.wait()
