"""A replica copies due groups to the buckets, or archived ones back to its disk, and votes."""

import asyncio
import contextlib
import functools
import shutil

from secagg.concurrency import get_monotonic_time
from secagg.coordinator.archive.reader import ArchiveReader
from secagg.coordinator.archive.transfers import ArchiveAccess, Failures, load_manifests
from secagg.coordinator.archive.votes import VOTE_PATH
from secagg.coordinator.services import NodeServices
from secagg.errors import SecaggError, UnavailableError
from secagg.protocol.archive import (
    DAY_SECONDS,
    ArchiveMode,
    ArchivePolicy,
    ArchiveVote,
    get_group_versions,
    list_groups,
)
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState
from secagg.protocol.wire import BlobRef, encode
from secagg.storage.archive.buckets import Buckets
from secagg.storage.archive.groups import count_movable_groups, map_blob_versions
from secagg.storage.history import format_versions, is_snapshot, rebuild_model

_VOTE_TIMEOUT_SECONDS = 5.0
_RESERVED_MODEL_COUNT = 64
"""A recall leaves this much space free, because a full disk would stop the rounds."""


class GroupMover:
    """Copies groups of versions between this replica and the buckets, and votes for each move.

    The `Archiver` creates one for each policy and configuration, so that no vote outlives either.
    """

    def __init__(
        self,
        services: NodeServices,
        access: ArchiveAccess,
        reader: ArchiveReader,
        policy: ArchivePolicy,
    ) -> None:
        self._services = services
        self._access = access
        self._reader = reader
        self._policy = policy
        self.pending_groups: list[int] = []
        """Those that the policy moves, and that no released entry lists as moved."""
        self.confirmed_at: dict[int, float] = {}
        """By group: when this replica began the copy or the read-back for which it votes."""
        self.failures: Failures[int] = Failures()
        self._due_group_count = 0

    async def update_pending_groups(self, state: ClusterState) -> None:
        archived = set(list_groups(state.archived_groups))
        if self._policy.mode is ArchiveMode.MOVE:
            await self._count_due_groups(state, archived)
            self.pending_groups = sorted(set(range(self._due_group_count)) - archived)
        elif self._policy.mode is ArchiveMode.RECALL:
            self.pending_groups = sorted(archived)
        for group in self.failures.errors.keys() - self.pending_groups:
            self.failures.discard(group)

    async def _count_due_groups(self, state: ClusterState, archived: set[int]) -> None:
        cutoff = self._services.follower.clock.get_time() - self._policy.keep_days * DAY_SECONDS
        while (group := self._due_group_count) < count_movable_groups(state.head_manifest.version):
            if group not in archived:
                last = await self._services.catalog.get_manifest(get_group_versions(group)[-1])
                if last.published_at > cutoff:
                    return
            self._due_group_count += 1

    async def move_next_group(self, buckets: Buckets | None) -> int | None:
        """Return the group, if it was read back from all of `buckets`.

        A group that fails blocks no later one. A recall can do without `buckets`.
        """
        candidates = (
            group
            for group in self.pending_groups
            if group not in self.confirmed_at and self.failures.is_due(group)
        )
        is_recall = self._policy.mode is ArchiveMode.RECALL
        if (group := next(candidates, None)) is None or not (is_recall or buckets):
            return None
        try:
            async with self._access.transfer_lock:
                started_at = get_monotonic_time()
                manifests = await load_manifests(self._services, group)
                if is_recall:
                    await self.recall_files(manifests)
                elif buckets:
                    await self._check_deltas(manifests)
                    await self._upload_files(buckets, manifests)
        except (SecaggError, OSError) as error:
            versions = format_versions(get_group_versions(group))
            failure = UnavailableError(f"cannot move versions {versions}: {error}")
            self.failures.record_failure(group, failure, self._policy)
            self._access.request_probe()
            return None
        self.failures.discard(group)
        self.confirmed_at[group] = started_at
        return None if is_recall else group

    async def _check_deltas(self, manifests: list[Manifest]) -> None:
        """The buckets get only snapshots and deltas, so those must rebuild every other model."""
        model = None
        for manifest in manifests:
            if model is None or manifest.delta is None or is_snapshot(manifest):
                model = await self._reader.load_snapshot(manifest.model)
                continue
            delta = await self._reader.load_blob(manifest.delta)
            if (model := await asyncio.to_thread(rebuild_model, model, delta, manifest)) is None:
                raise UnavailableError(
                    f"the delta of version {manifest.version} does not rebuild it"
                )

    async def _upload_files(self, buckets: Buckets, manifests: list[Manifest]) -> None:
        """Each replica starts at another file, and so finds most of them uploaded already."""
        config, blobs = self._services.config, list(map_blob_versions(manifests))
        names = sorted(replica.name for replica in config.replicas)
        start = len(blobs) * names.index(config.name) // len(names)
        for blob in blobs[start:] + blobs[:start]:
            started_at = get_monotonic_time()
            load_copy = functools.partial(self._reader.load_blob, blob)
            result = await buckets.store_blob(self._services.job, blob, load_copy)
            await self._access.pace_transfer(result.transferred_bytes, started_at)

    async def recall_files(self, manifests: list[Manifest]) -> None:
        """Store every file that has a copy, and only then raise the error of any other."""
        errors: list[UnavailableError] = []
        for blob in map_blob_versions(manifests):
            try:
                await self._recall_blob(blob)
            except UnavailableError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    async def _recall_blob(self, blob: BlobRef) -> None:
        local, started_at = self._services.blobs.local, get_monotonic_time()
        if not await asyncio.to_thread(local.verify_on_disk, blob.attempt, blob.digest):
            await asyncio.to_thread(self._require_free_space, blob)
            data = await self._reader.load_blob(blob)
            await asyncio.to_thread(local.write_known_blob, blob, data)
            await self._access.pace_transfer(blob.size, started_at)

    def _require_free_space(self, blob: BlobRef) -> None:
        states = list(self._services.links.states.values())
        model_bytes = sum(state.head_manifest.model.size for state in states)
        required_bytes = blob.size + _RESERVED_MODEL_COUNT * model_bytes
        if shutil.disk_usage(self._services.directory.data_directory).free < required_bytes:
            raise UnavailableError(
                f"the disk has less than {required_bytes / 2**20:,.0f} MiB free; enlarge it"
            )

    async def send_vote(self, state: ClusterState, buckets: Buckets | None) -> None:
        """The vote repeats until an entry reflects it, so a new leader needs no earlier one."""
        services, is_recall = self._services, self._policy.mode is ArchiveMode.RECALL
        groups = frozenset(self.confirmed_at.keys() & self.pending_groups)
        if not groups or not (is_recall or buckets):
            return
        vote = ArchiveVote(
            replica=services.config.name,
            recovery_nonce=state.recovery_nonce,
            policy_serial=self._policy.serial,
            destinations=buckets.urls if buckets and not is_recall else (),
            groups=groups,
        )
        with contextlib.suppress(SecaggError):
            await services.client.request(
                services.follower.get_leader_endpoint(),
                "POST",
                VOTE_PATH,
                body=encode(vote),
                timeout_seconds=_VOTE_TIMEOUT_SECONDS,
            )
