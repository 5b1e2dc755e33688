"""One job at a running site: it follows the head, and takes part in the runs that sample it."""

import asyncio
import contextlib
import logging
import math
import random
from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import NoReturn

from secagg.concurrency import run_until_first_returns, wait_until_cancelled
from secagg.configuration import ClientDirectory
from secagg.errors import ProtocolError
from secagg.logs import set_logged_job
from secagg.protocol.membership import verify_policy
from secagg.protocol.messages import KeysRequest, Report, Withdrawal, WithdrawalReason
from secagg.protocol.signed_base import SignedBase, verify_base
from secagg.protocol.wire import compute_digest
from secagg.restarts import LoopErrors, restart_after_errors
from secagg.site.models.downloads import Downloader
from secagg.site.models.frozen_cache import FROZEN_DIRECTORY_NAME, DiskFrozenCache, FrozenCache
from secagg.site.models.frozen_download import FrozenDownloader
from secagg.site.models.model_cache import DiskModelCache, ModelCache
from secagg.site.models.verification import VerificationCache
from secagg.site.models.versions import ForkedChainError, VersionTracker
from secagg.site.network.connection import Connection
from secagg.site.network.credentials import CredentialUpdater
from secagg.site.network.link import Link, LinkState
from secagg.site.observer import SiteObserver
from secagg.site.rounds.guard import Guard
from secagg.site.rounds.revoked_keys import ROSTER_FILE_NAME
from secagg.site.rounds.runs import RunHandler
from secagg.site.tasks.interface import JobAccess
from secagg.site.trainers.training_time import TrainingTime
from secagg.site.trainers.update_source import UpdateSource
from secagg.site.training import TRAINER_DIRECTORY_NAME, UpdateProducer
from secagg.storage.files import create_directory, delete_temporary_files
from secagg.transport.errors import RequestError

logger = logging.getLogger(__name__)

_Target = tuple[int, bytes, SignedBase | None, bool]
"""The head version, its manifest's digest, what replaces its model, and whether it is needed."""


@dataclass(frozen=True)
class SiteJob:
    """What a site's owner supplies for one job."""

    name: str
    produce_update: UpdateProducer
    observer: SiteObserver
    models: ModelCache | None = None
    frozen_cache: FrozenCache | None = None
    """Both caches default to files in the job's directory."""


@dataclass(frozen=True)
class SharedServices:
    """What all jobs of one agent share."""

    directory: ClientDirectory
    connection: Connection
    credentials: CredentialUpdater
    link_state: LinkState
    verification_cache: VerificationCache
    executor: Executor | None
    trainer_versions: Mapping[str, str]


class JobAgent:
    """Runs one job of a `SiteAgent`, from the verification of versions to the uploads.

    It has its own directory, guard, model and trainer, and an error restarts only this job.
    """

    def __init__(self, shared: SharedServices, job: SiteJob, guard: Guard) -> None:
        directory, observer = shared.directory, job.observer
        job_directory = directory.get_job_directory(job.name)
        self._directory = directory
        self._credentials = shared.credentials
        self._guard = guard
        self._trainer_version = shared.trainer_versions.get(job.name)
        self._errors = LoopErrors("agent")
        self._genesis_digest: bytes | None = None
        self._has_other_history = False
        """Whether the last head that the site tried to verify does not extend its versions."""
        models = job.models or DiskModelCache(job_directory / "model")
        frozen_cache = job.frozen_cache or DiskFrozenCache(job_directory / FROZEN_DIRECTORY_NAME)
        connection = shared.connection.add_job(job.name, guard, observer, self._build_report)
        self._connection = connection
        self._versions = VersionTracker(
            directory.config,
            job_directory / ROSTER_FILE_NAME,
            connection,
            guard,
            shared.verification_cache,
            observer,
            shared.executor,
        )
        self._link = Link(connection, observer, shared.link_state)
        self.access = JobAccess(connection, self._link, self._versions, guard)
        training_time = TrainingTime(job_directory)
        self._downloader = Downloader(
            connection,
            self._link,
            models,
            observer,
            lambda: self._runs.is_model_needed,
            lambda: training_time.milliseconds,
        )
        self._frozen = FrozenDownloader(
            connection,
            self._link,
            frozen_cache,
            self._downloader.restart_refresh,
        )
        trainer_directory = job_directory.absolute() / TRAINER_DIRECTORY_NAME
        create_directory(trainer_directory)
        delete_temporary_files(job_directory)
        delete_temporary_files(trainer_directory)
        self._updates = UpdateSource(
            directory.config.name,
            trainer_directory,
            connection,
            self._downloader,
            models,
            training_time.measure_calls(job.produce_update),
            self._link,
            self._frozen,
        )
        self._runs: RunHandler = RunHandler(
            directory,
            connection,
            guard,
            self._versions,
            self._updates,
            self._link,
            observer,
            shared.executor,
            self._trainer_version,
        )

    async def run(self, until_version: int | None, record_arrival: Callable[[], bool]) -> None:
        """Call `record_arrival` once `until_version` is verified, and return if that is true."""
        set_logged_job(self._connection.job)
        await restart_after_errors(
            lambda: self._run_loops(until_version, record_arrival),
            self._errors,
            wait=self._withdraw_from_runs,
        )

    async def _withdraw_from_runs(self, seconds: float) -> None:
        """No attempt may wait for this site, and a full queue would block the other jobs."""
        connection = self._connection
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await connection.send_report()
                run = connection.status.run if connection.status else None
                while True:
                    if run:
                        await connection.send(Withdrawal(run, WithdrawalReason.RESTARTED))
                    request = await connection.requests.get()
                    if isinstance(request, KeysRequest):
                        run = compute_digest(request.descriptor)
                    else:
                        run = request.run

    async def _run_loops(
        self, until_version: int | None, record_arrival: Callable[[], bool]
    ) -> None:
        async def follow_versions() -> None:
            await self._downloader.start()
            if self._link.clock.is_open:
                await self._versions.prefetch_first_roster()
            await self._follow_head(until_version)
            if not record_arrival():
                await self._follow_head(None)

        await run_until_first_returns(
            self._runs.run(),
            self._frozen.run(),
            self._link.probe_before_transfers(self._downloader.is_refresh_due),
            self._report_windows(),
            follow_versions(),
        )

    async def _report_windows(self) -> NoReturn:
        """An idle site's next heartbeat may be a minute away."""
        connection, clock = self._connection, self._link.clock
        if clock.open_seconds == math.inf:
            await wait_until_cancelled()
        while True:
            await connection.changed.wait_until(lambda: not clock.is_open)
            await connection.changed.wait_until(lambda: clock.is_open)
            self._downloader.restart_refresh()
            await connection.send_report()

    def _build_report(self) -> Report:
        status = self._connection.status
        known = self._guard.state
        is_other_recovery = status and status.recovery_nonce != known.incarnation.recovery_nonce
        open_seconds = self._link.clock.open_seconds
        return Report(
            run=status.run if status else None,
            target_version=self._downloader.target_version,
            download_bytes_left=self._downloader.bytes_left,
            frozen_digest=self._frozen.held_blob.digest if self._frozen.held_blob else None,
            upload_bytes_left=self._runs.upload_bytes_left,
            upload_offset=self._runs.upload_offset,
            certificate_expires_at=self._credentials.expires_at,
            process_ids=status.process_ids if status else (),
            signed_incarnation=known.signed_incarnation if is_other_recovery else b"",
            refuses_head=self._connection.is_ahead or self._has_other_history,
            spent_rho=self._runs.privacy_budget.read_spent_rho(),
            has_error=self._errors.description is not None,
            trainer_version=self._trainer_version,
            open_seconds=None if open_seconds == math.inf else open_seconds,
            **self._link.get_report_fields(),
        )

    async def _wait_for_genesis_proof(self, digest: bytes) -> None:
        """Only a signed policy proves version 0. A node serves it, and each run brings it too."""

        async def wait_for_run() -> None:
            await self._connection.changed.wait_until(lambda: self._runs.genesis_digest == digest)

        async def fetch_policy() -> None:
            client, authority_key = self._connection.client, self._directory.config.authority_key
            with contextlib.suppress(RequestError, ProtocolError):
                data = await self._connection.call(
                    lambda node: client.request(node, "GET", "/v1/policy")
                )
                if (
                    verify_policy(authority_key, data, self._connection.job).genesis_digest
                    == digest
                ):
                    return
            await wait_until_cancelled()

        if digest not in (self._genesis_digest, self._runs.genesis_digest):
            await run_until_first_returns(wait_for_run(), fetch_policy())
            self._genesis_digest = digest

    async def _follow_head(self, until_version: int | None) -> None:
        """Return once `until_version` is verified."""
        connection = self._connection

        def get_target() -> _Target | None:
            if (status := connection.status) is None:
                return None
            is_final = until_version is not None and status.head_version >= until_version
            is_needed = status.is_in_next_sample or self._runs.is_model_needed
            is_needed = is_needed or self._downloader.should_refresh(status)
            is_needed = is_final or (is_needed and self._link.clock.is_open)
            return status.head_version, status.head_digest, status.signed_base, is_needed

        async def fetch_target(
            version: int, digest: bytes, base: SignedBase | None, is_needed: bool
        ) -> bool:
            if not is_needed:  # An idle site only verifies the head, and all hear of it at once.
                await asyncio.sleep(random.uniform(0, connection.heartbeat_seconds))
            while True:
                try:
                    manifests = await self._versions.verify_version(version, digest)
                    self._has_other_history = False
                    if until_version is not None and version >= until_version:
                        return True
                    verify_base(self._directory.config.authority_key, base, digest)
                    target = manifests[-1].apply_base(base)
                    if (is_needed or target.frozen) and version == 0 and base is None:
                        await self._wait_for_genesis_proof(digest)
                    self._frozen.set_base(target)
                    if is_needed:
                        # The trained part would be outdated before the frozen part is complete.
                        await connection.changed.wait_until(lambda: not self._frozen.is_pending)
                        await self._downloader.fetch_version([*manifests[:-1], target])
                    await wait_until_cancelled()
                except (ProtocolError, RequestError, OSError) as error:
                    if version < self._guard.state.version:
                        # A run verified a newer version meanwhile; the next status names it.
                        await wait_until_cancelled()
                    logger.error("cannot accept version %d: %s", version, error)
                    self._has_other_history |= isinstance(error, ForkedChainError)
                    if isinstance(error, OSError):
                        self._updates.record_disk_error()
                    else:
                        connection.move_to_next_node()
                    await asyncio.sleep(connection.heartbeat_seconds)

        async def wait_for_other_target(target: _Target | None) -> bool:
            await connection.changed.wait_until(lambda: get_target() != target)
            return False

        while True:
            target = get_target()
            if await run_until_first_returns(
                wait_for_other_target(target), *([fetch_target(*target)] if target else [])
            ):
                return
