"""A site's self-test: credentials, nodes, link, one training step and the deadline.

It is safe beside a running site: it opens no control connection, takes no lock and alters no file.
It sends only read requests and probes that hold zeros, so the training result never leaves.
"""

import asyncio
import contextlib
import functools
import os
import re
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from enum import StrEnum
from pathlib import Path

from secagg.concurrency import get_monotonic_time, run_until_first_returns
from secagg.configuration import ClientDirectory
from secagg.errors import (
    ConfigurationError,
    FormatVersionError,
    ProtocolError,
    SecaggError,
    UnavailableError,
)
from secagg.identity.certificates import load_certificate, parse_subject
from secagg.identity.renewal import is_expiring, select_renewal_remedy
from secagg.identity.tls import create_client_context
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Manifest
from secagg.protocol.membership import Policy, verify_policy
from secagg.protocol.messages import Endpoint, WithdrawalReason
from secagg.protocol.operations import ClusterStatus
from secagg.protocol.rounds.link_sharing import Rates
from secagg.protocol.signed_base import verify_base
from secagg.protocol.trainer_version import describe_trainer_version, matches_trainer_version
from secagg.protocol.vector.model import Model
from secagg.protocol.vector.outliers import NO_LIMITS, OutlierError, validate_sizes
from secagg.protocol.wire import BlobRef, compute_digest, decode, decode_message
from secagg.site.checks.deadline_estimate import DeadlineEstimate
from secagg.site.checks.job_capacity import (
    describe_capacity,
    estimate_pacing,
    fetch_pacing,
    list_previous_jobs,
)
from secagg.site.checks.link_measurement import fetch_frozen_part, fetch_model, measure_upload_rate
from secagg.site.models.frozen_cache import (
    FROZEN_DIRECTORY_NAME,
    DiskFrozenCache,
    ModelWithFrozenPart,
)
from secagg.site.models.model_cache import list_model_files
from secagg.site.network.sockets import create_socket
from secagg.site.options import SiteOptions
from secagg.site.processes.function_client import FunctionClient
from secagg.site.processes.trainer_child import TrainerChild
from secagg.site.processes.trainer_client import TrainerClient, TrainerProcess
from secagg.site.processes.trainer_options import Role, TrainerCommand
from secagg.site.rounds.guard import read_guard_state
from secagg.site.training import TRAINER_DIRECTORY_NAME, TrainContext, TrainerError
from secagg.storage.files import TEMPORARY_SUFFIX
from secagg.transport.client import NodeClient
from secagg.transport.errors import ErrorCode, RequestError
from secagg.transport.job_client import JobClient, create_job_client
from secagg.transport.proxy import select_proxy

_LOST_VERSION_REMEDY = "tell the operator; if versions were lost, run `secagg accept-loss`"
_MIN_FREE_BYTES = 2**20
_MAX_FROZEN_DOWNLOAD_SECONDS = 300.0
_FUNCTION_TIMEOUT_SECONDS = 600.0
_RETRY_SECONDS = 0.25
_POLL_TIMEOUT_SECONDS = 5.0
_TRANSIENT_ERROR_PATTERN = re.compile(r"Connection refused|^\S+ is unavailable|HTTP status 5\d\d")
"""The node does not listen yet, or it or a proxy answers that it cannot serve."""


class Outcome(StrEnum):
    OK = "ok"
    WARNING = "warning"
    FAILED = "failed"


@dataclass(frozen=True)
class Finding:
    check: str
    outcome: Outcome
    detail: str
    remedy: str | None = None


class _CheckFailedError(Exception):
    """Ends the self-test, because each check needs the previous ones."""

    def __init__(self, check: str, detail: object, remedy: str) -> None:
        self.finding = Finding(check, Outcome.FAILED, str(detail), remedy)


@dataclass(frozen=True)
class SiteCheck:
    """Runs the checks of `secagg site check`, which tell a member whether its site can take part.

    Create one for each run of the command, and call `run`.
    """

    directory: ClientDirectory
    trainer_command: TrainerCommand | None
    report_finding: Callable[[Finding], None]
    report_progress: Callable[[int, int], None]
    """Called with the received bytes and the size of the model."""
    proxy: str | None = None
    timeout_seconds: float = 15.0
    function_commands: Sequence[TrainerCommand] = ()
    """The tasks, and an evaluator of the trainer's job."""
    options: SiteOptions = field(default_factory=SiteOptions)
    other_jobs: Sequence[str] = ()
    """Those that share the link. The default is the jobs that the site has run."""

    @property
    def _job(self) -> str:
        return (self.trainer_command or self.function_commands[0]).job

    @property
    def _job_directory(self) -> Path:
        return self.directory.get_job_directory(self._job)

    async def run(self) -> None:
        if self.trainer_command is None:
            return await self._run_checks(None)
        async with TrainerChild(self.directory, self.trainer_command).start() as trainer:
            await self._run_checks(trainer)

    async def _run_checks(self, trainer: TrainerProcess | None) -> None:
        socket_factory = functools.partial(create_socket, socket_factory=None)
        try:
            self._check_credentials()
            async with NodeClient(
                self.directory,
                proxy=self.proxy,
                socket_factory=socket_factory,
                max_rate=self.options.max_rate,
            ) as node_client:
                client = create_job_client(node_client, self._job)
                await self._wait_for_leader(client)
                endpoint, head = await self._check_nodes(client)
                status = await self._check_leader(client, endpoint)
                if status.signed_base and status.head_version == head.version:
                    head = head.apply_base(status.signed_base)
                self._check_data_directory(head.model.size, self._count_missing_bytes(head.frozen))
                model, estimate = await self._check_link(client, endpoint, head, status)
                if head.frozen is not None:
                    model = await self._check_frozen_part(client, endpoint, head, model, estimate)
                await self._check_other_jobs(node_client, endpoint, estimate)
            policy = verify_policy(
                self.directory.config.authority_key, status.signed_policy, self._job
            )
            self._check_availability(status.settings.round_seconds)
            if trainer is not None:
                self._check_trainer_version(policy.trainer_version)
            with _copy_trainer_directory(self.directory, self._job) as trainer_directory:
                context = TrainContext(
                    self.directory.config.name,
                    head.version,
                    0.0,
                    trainer_directory,
                    policy.trainer_config,
                )
                for command in self.function_commands:
                    await self._check_function(command, model, context)
                if trainer is None:
                    return
                training_seconds = await self._check_training(
                    trainer, model, context, estimate, policy
                )
            self.report_finding(evaluate_deadline(estimate, training_seconds))
        except _CheckFailedError as error:
            self.report_finding(error.finding)

    def _check_credentials(self) -> None:
        name, remedy = self.directory.config.name, "run `secagg site install` with this site's file"
        try:
            create_client_context(self.directory)
            certificate = load_certificate(self.directory.certificate_path)
            role, subject_name = parse_subject(certificate.subject)
        except (ConfigurationError, ValueError) as error:
            raise _CheckFailedError("credentials", error, remedy) from None
        if (role, subject_name) != ("site", name):
            detail = f"the certificate names {role} {subject_name}, expected site {name}"
            raise _CheckFailedError("credentials", detail, f"pass a site directory, or {remedy}")
        now, expiry = datetime.now(UTC), certificate.not_valid_after_utc
        if now < (start := certificate.not_valid_before_utc):
            detail = f"the certificate is not valid before {start:%Y-%m-%d %H:%M} UTC"
            raise _CheckFailedError("credentials", detail, "correct this machine's clock")
        remedy = select_renewal_remedy(expiry)
        if now > expiry:
            detail = f"the certificate expired on {expiry:%Y-%m-%d}"
            raise _CheckFailedError("credentials", detail, remedy)
        detail = f"site {name}; the certificate expires on {expiry:%Y-%m-%d}"
        self._report_result("credentials", detail, remedy if is_expiring(expiry) else None)

    @property
    def _frozen_cache(self) -> DiskFrozenCache:
        return DiskFrozenCache(self._job_directory / FROZEN_DIRECTORY_NAME)

    def _count_missing_bytes(self, frozen: BlobRef | None) -> int:
        return max(0, frozen.size - self._frozen_cache.get_downloaded_size(frozen)) if frozen else 0

    async def _check_frozen_part(
        self,
        client: JobClient,
        endpoint: Endpoint,
        head: Manifest,
        model: Model,
        estimate: DeadlineEstimate,
    ) -> Model:
        """The check stores nothing, so it leaves a long download to `site run`."""
        frozen = head.frozen
        assert frozen is not None
        missing_size = self._count_missing_bytes(frozen)
        detail = f"{frozen.size / 1e6:,.1f} MB, of which the site lacks {missing_size / 1e6:,.1f}"
        seconds = missing_size / estimate.download_rate if estimate.download_rate else 0.0
        if seconds > _MAX_FROZEN_DOWNLOAD_SECONDS:
            detail += f"; that download takes about {seconds / 60:.0f} minutes"
            remedy = "start `secagg site run`, which downloads it once, and then repeat the check"
            raise _CheckFailedError("frozen part", detail, remedy)
        try:
            path = head.get_frozen_path(frozen)
            part = await fetch_frozen_part(client, endpoint, path, frozen, self._frozen_cache)
        except (SecaggError, OSError) as error:
            remedy = "start `secagg site run`, which downloads it again, and then repeat the check"
            raise _CheckFailedError("frozen part", error, remedy) from None
        self._report_result("frozen part", detail)
        return ModelWithFrozenPart(model.data, part)

    def _check_data_directory(self, model_size: int, frozen_size: int) -> None:
        """Only a failure is reported. A new version and its delta are stored beside the old one."""
        data_path = self._job_directory
        model_path = data_path / "model"
        paths = [data_path, model_path, data_path / "lock", data_path / "audit.jsonl"]
        paths = [path for path in paths if path.exists()] or [self.directory.path]
        for path in [*paths, data_path / TRAINER_DIRECTORY_NAME]:
            if path.exists() and not os.access(path, os.W_OK):
                remedy = "give this user write access, on a writable file system"
                raise _CheckFailedError("disk", f"{path} is not writable", remedy)
        for path in filter(Path.is_dir, paths):
            expected_size = _MIN_FREE_BYTES + (0 if path == model_path else frozen_size)
            if path == model_path or not model_path.exists():
                expected_size += model_size * (2 if list_model_files(model_path) else 3)
            if (free_size := shutil.disk_usage(path).free) < expected_size:
                detail = f"{path} has {free_size:,} free bytes, expected at least {expected_size:,}"
                raise _CheckFailedError("disk", detail, "free space on that file system")

    def _report_result(self, check: str, detail: str, remedy: str | None = None) -> None:
        outcome = Outcome.WARNING if remedy else Outcome.OK
        self.report_finding(Finding(check, outcome, detail, remedy))

    async def _wait_for_leader(self, client: JobClient) -> None:
        """The cluster may be starting or failing over. The later checks report any failure."""

        async def poll_node(endpoint: Endpoint) -> None:
            while True:
                try:
                    await client.request(
                        endpoint, "GET", "/v1/status", timeout_seconds=_POLL_TIMEOUT_SECONDS
                    )
                    return
                except UnavailableError as error:
                    # Other failures persist, and a proxy may lock an account after repeated ones.
                    if not _TRANSIENT_ERROR_PATTERN.search(str(error)):
                        return
                await asyncio.sleep(_RETRY_SECONDS)

        with contextlib.suppress(SecaggError, TimeoutError):
            async with asyncio.timeout(self.timeout_seconds):
                await run_until_first_returns(*map(poll_node, self.directory.config.endpoints))

    async def _check_nodes(self, client: JobClient) -> tuple[Endpoint, Manifest]:
        """Return the node with the newest head, and the lowest latency among those."""
        heads: list[tuple[Manifest, float, Endpoint]] = []
        # Read first, because a running site may advance while the nodes are asked.
        try:
            seen = read_guard_state(self.directory.data_directory, self._job)
        except (ConfigurationError, OSError) as error:
            raise _CheckFailedError("disk", error, "repair that file as described") from None

        async def check_node(endpoint: Endpoint) -> tuple[str, str | None]:
            proxy, started_at = select_proxy(endpoint, self.proxy), get_monotonic_time()
            route = f" through proxy {proxy.host}:{proxy.port}" if proxy else ""
            try:
                body = await client.request(
                    endpoint, "GET", "/v1/head", timeout_seconds=self.timeout_seconds
                )
                head = decode(decode_message(body, bytes, endpoint.name), Manifest)
            except SecaggError as error:
                return f"{error}{route}", _select_node_remedy(error, endpoint, bool(proxy))
            heads.append((head, seconds := get_monotonic_time() - started_at, endpoint))
            address = f"{endpoint.name} at {endpoint.host}:{endpoint.port}{route}"
            return f"{address} has version {head.version} ({1000 * seconds:.0f} ms)", None

        for detail, remedy in await asyncio.gather(
            *map(check_node, self.directory.config.endpoints)
        ):
            outcome = Outcome.FAILED if not heads else Outcome.WARNING if remedy else Outcome.OK
            self.report_finding(Finding("node", outcome, detail, remedy))
        if not heads:
            raise _CheckFailedError("cluster", "no node answers", "apply the remedies above")
        head, _, endpoint = min(heads, key=lambda item: (-item[0].version, item[1]))
        if head.version < seen.version:
            detail = f"the nodes have version {head.version}, but this site has seen {seen.version}"
            raise _CheckFailedError("cluster", detail, _LOST_VERSION_REMEDY)
        if seen.version_digest is not None:
            await _check_chain(client, endpoint, seen.version, seen.version_digest)
        return endpoint, head

    async def _check_leader(self, client: JobClient, endpoint: Endpoint) -> ClusterStatus:
        try:
            body = await client.request(
                endpoint, "GET", "/v1/status", timeout_seconds=self.timeout_seconds
            )
            status = decode(body, ClusterStatus)
        except SecaggError as error:
            remedy = "no leader answers: repeat the check, then tell the operator"
            raise _CheckFailedError("cluster", error, remedy) from None
        activity = f"attempt {status.attempt.attempt} is open" if status.attempt else None
        self._report_result(
            "cluster", f"{status.leader} leads; {activity or status.waiting_reason}"
        )
        return status

    async def _check_link(
        self, client: JobClient, endpoint: Endpoint, head: Manifest, status: ClusterStatus
    ) -> tuple[Model, DeadlineEstimate]:
        try:
            verify_policy(self.directory.config.authority_key, status.signed_policy, self._job)
            if base := status.signed_base:
                verify_base(self.directory.config.authority_key, base, base.head_digest)
            upload_rate = await measure_upload_rate(client, endpoint)
            model, download_rate = await fetch_model(
                client, endpoint, head, self._job_directory, self.report_progress
            )
        except ProtocolError as error:
            remedy = f"tell the operator that {endpoint.name} sends invalid data"
            raise _CheckFailedError("link", error, remedy) from None
        except SecaggError as error:
            remedy = "repeat the check; a proxy or a firewall may limit large transfers"
            raise _CheckFailedError("link", error, remedy) from None
        if max_rate := self.options.max_rate:
            download_rate = min(download_rate, max_rate)
            upload_rate = min(upload_rate, max_rate)
        download = _format_rate(download_rate) if download_rate else "not measured (small model)"
        self._report_result("link", f"download {download}, upload {_format_rate(upload_rate)}")
        return model, DeadlineEstimate(
            settings=status.settings,
            pacing=estimate_pacing(head, model.parameter_count, status),
            download_rate=download_rate,
            upload_rate=upload_rate,
        )

    async def _check_other_jobs(
        self, client: NodeClient, endpoint: Endpoint, estimate: DeadlineEstimate
    ) -> None:
        """A failure is only a warning, because the checked job does not depend on the others."""
        pacing_by_job = {self._job: estimate.pacing}
        try:
            for job in self.other_jobs or list_previous_jobs(self.directory):
                if job != self._job and (
                    pacing := await fetch_pacing(create_job_client(client, job), endpoint)
                ):
                    pacing_by_job[job] = pacing
        except (SecaggError, OSError) as error:
            return self._report_result("jobs", str(error), "name the other jobs with --with-job")
        if len(pacing_by_job) > 1:
            # A small model gives no download rate, and a downlink is seldom slower than its uplink.
            rates = Rates(estimate.download_rate or estimate.upload_rate, estimate.upload_rate)
            self._report_result("jobs", *describe_capacity(pacing_by_job, rates))

    def _check_availability(self, round_seconds: float) -> None:
        if (availability := self.options.availability).is_always_open:
            return
        state = "open" if availability.is_open(time.time()) else "closed"
        detail = f"{availability}; it is {time.strftime('%H:%M %Z')}, so the site is {state}"
        if availability.longest_window_seconds <= round_seconds:
            remedy = f"use a window that is longer than round_seconds={round_seconds:g}"
            raise _CheckFailedError("available", detail, remedy)
        self._report_result("available", detail)

    def _check_trainer_version(self, required: str | None) -> None:
        stated = self.options.trainer_versions.get(self._job)
        if not matches_trainer_version(required, stated):
            detail = (
                f"the job requires trainer_version={required!r}, but this site states "
                f"{describe_trainer_version(stated)}"
            )
            remedy = "deploy that trainer, and pass --trainer-version"
            raise _CheckFailedError("trainer", detail, remedy)

    async def _check_function(
        self, command: TrainerCommand, model: Model, context: TrainContext
    ) -> None:
        """The time includes the import. Only the result's names and shapes are reported."""
        client, started_at = FunctionClient(self.directory, command), get_monotonic_time()
        context = replace(context, deadline=time.time() + _FUNCTION_TIMEOUT_SECONDS)
        prefix = f"{command.task}: " if command.task else ""
        try:
            values = await run_until_first_returns(
                client.run(),
                client.call_function(context, model if command.role is Role.EVALUATOR else None),
            )
        except SecaggError as error:
            remedy = f"fix the {command.role}; docs/site/evaluation.md states its contract"
            raise _CheckFailedError(command.role, f"{prefix}{error}", remedy) from None
        arrays = [f"{item.name}{list(item.shape) or ''}" for item in values.layout]
        self._report_result(
            command.role,
            f"{prefix}{get_monotonic_time() - started_at:.1f} s; {len(values.data):,} bytes for "
            f"{', '.join(arrays[:8])}{', ...' * (len(arrays) > 8)}",
        )

    async def _check_training(
        self,
        trainer: TrainerProcess,
        model: Model,
        context: TrainContext,
        estimate: DeadlineEstimate,
        policy: Policy,
    ) -> float:
        settings, started_at = estimate.settings, get_monotonic_time()
        budget_seconds = estimate.safe_seconds - estimate.get_transfer_total(is_narrow=False)
        context = replace(context, deadline=time.time() + budget_seconds)
        client = TrainerClient(trainer, lambda: settings.upload_window_seconds)
        try:
            async with contextlib.aclosing(client):
                update = await client.produce_update(model, context)
            validate_sizes(model.tensors, update, NO_LIMITS, policy)
        except OutlierError as error:
            remedy = "check the trainer and its records, or ask the authority to raise the limit"
            raise _CheckFailedError("training", error, remedy) from None
        except SecaggError as error:
            detail = str(error).removeprefix("trainer raised ")
            remedy = "fix the trainer; docs/site/trainer.md states its contract"
            if (
                isinstance(error, TrainerError)
                and error.reason is WithdrawalReason.TRAINING_TIMED_OUT
            ):
                detail = f"the trainer did not return within {settings.upload_window_seconds:.0f} s"
                remedy = "train on fewer records, or stop at context.deadline"
            raise _CheckFailedError("training", detail, remedy) from None
        seconds = get_monotonic_time() - started_at
        changed_count = sum(magnitude > 0 for magnitude in update.magnitudes)
        self._report_result(
            "training",
            f"{seconds:.1f} s on version {context.version}; sample_count={update.sample_count}; "
            f"{changed_count} of {len(model.tensors)} tensors changed",
            None if changed_count else "return the trained arrays: this update is zero",
        )
        if missing_names := [name for name in settings.metrics if name not in update.metrics]:
            detail = f"the result lacks {missing_names}, which the federation averages"
            remedy = "return each of them as one number in the metrics"
            if update.metrics:
                names = ",".join(update.metrics)
                remedy += f", or ask the operator for `secagg settings set metrics={names}`"
            self._report_result("metrics", detail, remedy)
        return seconds


async def _check_chain(client: JobClient, endpoint: Endpoint, version: int, digest: bytes) -> None:
    try:
        body = await client.request(
            endpoint, "GET", "/v1/versions", params={"start": version, "limit": 1}
        )
        digests = [compute_digest(manifest) for manifest in decode(body, list[bytes])]
    except SecaggError as error:
        raise _CheckFailedError("cluster", error, "repeat the check") from None
    if digests not in ([], [digest]):  # A node's store may lag behind the head that it reports.
        detail = f"this site has seen another version {version}; the version chain is forked"
        raise _CheckFailedError("cluster", detail, _LOST_VERSION_REMEDY)


def _copy_existing_files(source_path: Path, target_path: Path) -> None:
    """A running trainer renames and deletes files, for which `shutil.copytree` would fail."""
    with contextlib.suppress(FileNotFoundError):
        if source_path.is_dir():
            target_path.mkdir(exist_ok=True)
            for path in source_path.iterdir():
                _copy_existing_files(path, target_path / path.name)
        elif source_path.is_file() and not source_path.match(f".*{TEMPORARY_SUFFIX}"):
            shutil.copy2(source_path, target_path)


@contextlib.contextmanager
def _copy_trainer_directory(directory: ClientDirectory, job: str = DEFAULT_JOB) -> Iterator[Path]:
    """The result of the check is discarded, so the state that its trainer saves must be too."""
    errors = []
    # In a container with a read-only root, only the site's directory may be writable.
    for parent_path in (None, directory.data_directory, directory.path):
        with contextlib.ExitStack() as stack:
            try:
                copy = tempfile.TemporaryDirectory(prefix="secagg-check-", dir=parent_path)
                copy_path = Path(stack.enter_context(copy)).absolute()
                _copy_existing_files(
                    directory.get_job_directory(job) / TRAINER_DIRECTORY_NAME, copy_path
                )
            except OSError as error:
                errors.append(error)
                continue
            yield copy_path
            return
    remedy = "make data/trainer readable, or set TMPDIR to a directory with room for a copy"
    raise _CheckFailedError("disk", errors[0], remedy)


def evaluate_deadline(estimate: DeadlineEstimate, training_seconds: float) -> Finding:
    settings = estimate.settings
    window_seconds = settings.upload_window_seconds
    full_seconds = estimate.get_transfer_total(is_narrow=False)
    is_safe = training_seconds + full_seconds <= estimate.safe_seconds
    is_narrow = estimate.is_slow and not is_safe
    total_seconds = training_seconds + estimate.get_transfer_total(is_narrow=is_narrow)
    detail = (
        f"needs {total_seconds:.0f} s of {window_seconds:.0f} s: "
        f"download {estimate.download_seconds:.1f} s{' after prefetch' * estimate.is_slow}, "
        f"training {training_seconds:.1f} s, "
        f"upload {estimate.get_upload_seconds(is_narrow=is_narrow):.1f} s "
        f"at {'narrow' if is_narrow else 'full'} width"
    )
    if total_seconds - estimate.download_seconds + estimate.model_seconds > window_seconds:
        detail += "; misses any round that starts before it holds a model"
    if is_safe:
        return Finding("deadline", Outcome.OK, detail)

    remedies = []
    if (budget_seconds := estimate.safe_seconds - full_seconds) >= 1:
        remedies.append(f"train for at most {int(budget_seconds)} s")
    if (budget_seconds := estimate.safe_seconds - training_seconds) >= 1:
        remedies.append(f"use a link that is {full_seconds / budget_seconds:.2f} times as fast")
    remedies.append(f"ask the operator to raise round_seconds={settings.round_seconds:g}")
    outcome = Outcome.WARNING if total_seconds <= window_seconds else Outcome.FAILED
    return Finding("deadline", outcome, detail, ", or ".join(remedies))


def _format_rate(rate: int) -> str:
    return f"{8 * rate / 1e6:,.1f} Mbit/s"


def _select_node_remedy(error: SecaggError, endpoint: Endpoint, has_proxy: bool) -> str:
    """The transport layer keeps only the text of a network error."""
    address = f"{endpoint.host}:{endpoint.port}"
    if isinstance(error, RequestError) and error.code is ErrorCode.FORBIDDEN:
        return "this key is revoked or not in the roster: ask the authority to approve it"
    if isinstance(error, FormatVersionError):
        return "sites and nodes must run releases with the same format version: tell the operator"
    if has_proxy and re.search("HTTP status 40[17]", str(error)):  # Tinyproxy answers with 401.
        return "put valid credentials in the proxy URL: http://USER:PASSWORD@HOST:PORT"
    if "CERTIFICATE_VERIFY_FAILED" in str(error):
        return (
            f"exempt {address} from TLS inspection and have the operator check its certificate"
            + "; for an https:// proxy with a private CA, set SSL_CERT_FILE" * has_proxy
        )
    if has_proxy:
        return f"check that the proxy runs and allows CONNECT to {address}, and that the node runs"
    return f"allow outbound TCP to {address} or pass --proxy, and check that the node runs"
