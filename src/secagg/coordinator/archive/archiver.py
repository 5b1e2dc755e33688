"""The loop that runs one job's archive in a replica's core. It is idle without a policy."""

import contextlib
from typing import NoReturn

from aiohttp import web

from secagg.concurrency import get_monotonic_time, repeat_forever
from secagg.coordinator.archive.keeper import GroupKeeper
from secagg.coordinator.archive.mover import GroupMover
from secagg.coordinator.archive.read_log import ReadLog
from secagg.coordinator.archive.reader import ArchiveReader
from secagg.coordinator.archive.scrub_schedule import ScrubReport, get_age_seconds
from secagg.coordinator.archive.transfers import ArchiveAccess, get_check_interval
from secagg.coordinator.http import create_response
from secagg.coordinator.leader.state_store import StateRecord
from secagg.coordinator.ledger.replica import LedgerReplica
from secagg.coordinator.services import NodeServices
from secagg.errors import UnavailableError
from secagg.protocol.archive import (
    GROUP_SIZE,
    ArchiveMode,
    ArchivePolicy,
    ArchiveStatus,
    is_version_archived,
    list_groups,
)
from secagg.protocol.manifest import Manifest
from secagg.protocol.rounds.state import ClusterState
from secagg.storage.archive.buckets import Buckets
from secagg.storage.archive.destination import DestinationError

_PASS_INTERVAL_SECONDS = 1.0
_LEDGER_WAIT_SECONDS = 5.0
_MIN_BEHIND_SECONDS = 10.0


class Archiver:
    """Applies the archive policy to one job on one replica.

    `run` lets a `GroupMover` copy groups of versions to or from the buckets, and a `GroupKeeper`
    maintain the archived ones. Other parts of the core report damage with `request_check`.
    """

    def __init__(
        self, services: NodeServices, access: ArchiveAccess, ledger: LedgerReplica
    ) -> None:
        self._services = services
        self._access = access
        self._ledger = ledger
        self._reader = ArchiveReader(services)
        self._log = ReadLog(services.job_directory / "archive-scrub.bin")
        self._scope: tuple[ArchivePolicy, bytes] | None = None
        """The policy and the recovery nonce for which `_mover` and `_keeper` were created."""
        self._buckets: Buckets | None = None
        """The last usable configuration. Another one also replaces `_mover` and `_keeper`."""
        self._mover: GroupMover | None = None
        self._keeper: GroupKeeper | None = None
        self._requested_versions: dict[int, Manifest] = {}
        self._recall_attempted_at: dict[int, float] = {}
        self._pending_since: float | None = None
        self._repaired_count = 0
        """Of the earlier keepers."""

    def request_check(self, manifest: Manifest) -> None:
        """Report a version with a file that a bucket, or else every replica, lacks.

        The buckets may hold the latter, because a recovery can lose the entry that archived it.
        """
        state = self._services.follower.state
        if state is not None and state.archive_policy is not None:
            self._requested_versions[manifest.version] = manifest
            self._services.follower.changed.notify()  # The loop may be idle.

    async def run(self) -> NoReturn:
        await repeat_forever(self._run_pass, _PASS_INTERVAL_SECONDS)

    def _get_active_state(self) -> ClusterState | None:
        state = self._services.follower.state
        if state is None or state.archive_policy is None:
            return None
        has_work = state.archived_groups or self._requested_versions
        return state if has_work or state.archive_policy.mode is ArchiveMode.MOVE else None

    async def _run_pass(self) -> None:
        follower = self._services.follower
        while (state := self._get_active_state()) is None or not (policy := state.archive_policy):
            self._pending_since = None
            await follower.changed.wait()
        buckets = await self._access.probe_buckets(policy)
        configured, groups = (
            self._access.get_configured_buckets(),
            list_groups(state.archived_groups),
        )
        if self._log.recovery_nonce != state.recovery_nonce:
            await self._log.load_file(state.recovery_nonce, groups)
        mover, keeper = self._get_workers(policy, state.recovery_nonce, configured)
        keeper.set_groups(set(groups))
        await mover.update_pending_groups(state)
        if not mover.pending_groups:
            self._pending_since = None
        elif self._pending_since is None:
            self._pending_since = get_monotonic_time()
        if buckets and keeper.has_local_groups and await self._wait_for_stored_entry(state):
            await keeper.delete_local_groups(buckets, mover.confirmed_at)
        if (group := await mover.move_next_group(buckets)) is not None and buckets:
            self._log.record_read(group, buckets.urls)
        await mover.send_vote(state, buckets)
        await self._handle_requests(state, policy, mover, keeper)
        reachable = self._access.get_reachable_buckets()
        if reachable and configured and reachable.config == configured.config:
            with contextlib.suppress(DestinationError):  # The next pass omits that destination.
                await keeper.check_buckets(reachable)
        await self._log.store_file()

    def _get_workers(
        self, policy: ArchivePolicy, recovery_nonce: bytes, buckets: Buckets | None
    ) -> tuple[GroupMover, GroupKeeper]:
        is_changed = self._scope != (policy, recovery_nonce) or buckets not in (None, self._buckets)
        if is_changed or self._mover is None or self._keeper is None:
            self._repaired_count += self._keeper.repaired_count if self._keeper else 0
            self._scope = (policy, recovery_nonce)
            self._buckets = buckets or self._buckets
            if buckets:
                self._log.retain_urls(buckets.urls)
            self._mover = GroupMover(self._services, self._access, self._reader, policy)
            self._keeper = GroupKeeper(
                self._services, self._access, self._reader, policy, self._log
            )
        return self._mover, self._keeper

    async def _wait_for_stored_entry(self, state: ClusterState) -> bool:
        """Return whether a leader has confirmed `state`, and this disk's ledger has reached it.

        Otherwise a recall may have begun, or `recover` on this disk would miss the deleted files.
        """
        ledger, follower = self._ledger, self._services.follower

        def has_entry() -> bool:
            entry = ledger.released
            if entry is None or ledger.stored_id is None or entry.id > ledger.stored_id:
                return False
            stored = StateRecord(entry.state).state
            is_same_history = stored.recovery_nonce == state.recovery_nonce
            return is_same_history and stored.sequence_number >= state.sequence_number

        is_confirmed = follower.has_leader and state.epoch >= follower.epoch > 0
        return is_confirmed and await ledger.changed.wait_until(has_entry, _LEDGER_WAIT_SECONDS)

    async def _handle_requests(
        self, state: ClusterState, policy: ArchivePolicy, mover: GroupMover, keeper: GroupKeeper
    ) -> None:
        for version in sorted(self._requested_versions)[:GROUP_SIZE]:
            manifest = self._requested_versions.pop(version)
            attempted_at = self._recall_attempted_at.get(version)
            if is_version_archived(state.archived_groups, version):
                keeper.request_check(manifest, self._buckets.urls if self._buckets else ())
            elif attempted_at is None or get_monotonic_time() > attempted_at + min(
                60.0, get_check_interval(policy)
            ):
                self._recall_attempted_at[version] = get_monotonic_time()
                with contextlib.suppress(UnavailableError):  # The repair reports the version.
                    async with self._access.transfer_lock:
                        await mover.recall_files([manifest])

    async def send_scrub_report(self, request: web.Request) -> web.Response:
        ages = {
            url: {group: get_age_seconds(read_at) for group, read_at in times.items()}
            for url, times in self._log.read_at.items()
        }
        damaged_files = self._keeper.list_damaged_files() if self._keeper else []
        return create_response(ScrubReport(self._log.recovery_nonce, ages, damaged_files))

    def get_status(self) -> ArchiveStatus | None:
        state = self._services.follower.state
        if state is None or (policy := state.archive_policy) is None:
            return None
        mover, keeper = self._mover, self._keeper
        is_current = self._scope == (policy, state.recovery_nonce)
        is_needed = state.archived_groups or policy.mode is ArchiveMode.MOVE
        if mover is None or keeper is None or not (is_current and is_needed):
            return ArchiveStatus(policy=policy, archived_groups=state.archived_groups)
        errors = mover.failures.errors | keeper.deletion_failures.errors
        reachable = self._access.get_reachable_buckets()
        complete_names: tuple[str, ...] = ()
        if reachable and self._buckets and reachable.config == self._buckets.config:
            groups = list_groups(state.archived_groups)
            complete_names = keeper.list_complete_destinations(reachable, groups)
        listing_errors = tuple(sorted(map(str, keeper.listing_failures.errors.values())))
        now = get_monotonic_time()
        pending_seconds = now - (self._pending_since or now)
        return ArchiveStatus(
            policy=policy,
            archived_groups=state.archived_groups,
            pending_version_count=GROUP_SIZE * len(mover.pending_groups),
            is_behind=pending_seconds > max(_MIN_BEHIND_SECONDS, get_check_interval(policy)),
            access_errors=self._access.errors or listing_errors,
            transfer_error=str(errors[min(errors)]) if errors else None,
            damaged_versions=keeper.list_damaged_versions(),
            lost_versions=keeper.list_lost_versions(),
            complete_destinations=complete_names,
            repaired_object_count=self._repaired_count + keeper.repaired_count,
        )
