"""Polls the cluster for the page. The cost to the cluster does not grow with the open pages."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict, deque
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn

from secagg.administration.authority.trainer_config import format_config
from secagg.administration.monitoring.report import ExcludedSite, StatusReport, collect_report
from secagg.administration.queries.client import MAX_ATTEMPT_COUNT, ClusterClient
from secagg.concurrency import Notifier, run_until_first_returns
from secagg.dashboard.evaluations import EvaluationHistory
from secagg.dashboard.history import VersionHistory
from secagg.errors import SecaggError
from secagg.protocol import chain, wire
from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.manifest import Evidence
from secagg.protocol.operations import AttemptRecord

POLL_SECONDS = 1.0
EVALUATION_POLL_SECONDS = 5.0
REQUEST_TIMEOUT_SECONDS = 3.0
VERSION_PAGE_SIZE = 10
MAX_ORGANIZATION_COUNT = 10
MAX_SITE_ID_COUNT = 5


@dataclass(frozen=True)
class OrganizationCutOffs:
    organization: str
    count: int
    site_ids: list[str]
    """The first `MAX_SITE_ID_COUNT` of `site_count`."""
    site_count: int
    reasons: dict[str, int]


def group_cut_offs(sites: Iterable[ExcludedSite]) -> list[OrganizationCutOffs]:
    """Return the organizations with the most cut-offs first."""
    site_ids: dict[str, list[str]] = defaultdict(list)
    reasons: dict[str, Counter[str]] = defaultdict(Counter)
    for site in sites:
        site_ids[site.organization].append(site.site_id)
        reasons[site.organization].update(site.reasons)
    groups = [
        OrganizationCutOffs(
            name,
            counts.total(),
            site_ids[name][:MAX_SITE_ID_COUNT],
            len(site_ids[name]),
            dict(counts.most_common()),
        )
        for name, counts in reasons.items()
    ]
    return sorted(groups, key=lambda group: (-group.count, group.organization))


class _PollingClient(ClusterClient):
    """Fetches each attempt record once, instead of the last 1,000 at every poll."""

    def __init__(self, directory: Path, job: str) -> None:
        super().__init__(directory, timeout_seconds=REQUEST_TIMEOUT_SECONDS, job=job)
        self._records: deque[AttemptRecord] = deque(maxlen=MAX_ATTEMPT_COUNT)

    async def list_attempts(self, start: int = 0, limit: int | None = None) -> list[AttemptRecord]:
        def get_next_attempt() -> int:
            return records[-1].attempt + 1 if records else 0

        records = self._records  # During the request, others may extend or replace them.
        for record in await super().list_attempts(get_next_attempt()):
            if record.attempt >= get_next_attempt():
                records.append(record)
        return [record for record in self._records if record.attempt >= start][:limit]

    def clear_attempts(self) -> None:
        self._records = deque(maxlen=MAX_ATTEMPT_COUNT)


class Collector:
    """Polls one job's status and versions, and builds the data of the dashboard's page from them.

    `client` must be entered before `run`.
    """

    def __init__(self, directory: Path, job: str = DEFAULT_JOB) -> None:
        self.client = _PollingClient(directory, job)
        self.job_names: tuple[str, ...] = ()
        """Of the whole federation, as a leader last gave them."""
        self._directory, self._history = directory, VersionHistory()
        self._evaluations = EvaluationHistory()
        self._evaluation_error: str | None = None
        self._report: StatusReport | None = None
        self._reported_at = 0.0
        self._report_changed = Notifier()
        self._cut_offs: list[OrganizationCutOffs] = []
        self._recorded_attempt_count: int | None = None
        """None until a leader has answered."""
        self._errors: dict[str, str] = {}

    async def run(self) -> None:
        await run_until_first_returns(
            self._poll_forever("status", self._update_report),
            self._poll_forever("versions", self._update_history),
            self._poll_evaluations_forever(),
        )

    async def _poll_evaluations_forever(self) -> NoReturn:
        """An error here says nothing about the training, so only this section shows it."""
        while True:
            if not self._history.items:
                await self._report_changed.wait(POLL_SECONDS)
                continue
            try:
                await self._evaluations.fetch_results(self.client, self._history.items)
                self._evaluation_error = None
            except (SecaggError, OSError) as error:
                self._evaluation_error = f"Cannot read the newest evaluations: {error}"
            await asyncio.sleep(EVALUATION_POLL_SECONDS)

    async def _poll_forever(self, name: str, update: Callable[[], Awaitable[None]]) -> NoReturn:
        while True:
            try:
                await update()
                self._errors.pop(name, None)
            except (SecaggError, OSError) as error:
                self._errors[name] = f"cannot read the {name}: {error}"
            await self._report_changed.wait(POLL_SECONDS)

    async def fetch_job_names(self) -> None:
        """They stay as they are if no leader answers."""
        if self.client.job != DEFAULT_JOB:
            with contextlib.suppress(SecaggError, OSError):
                self.job_names = (await self.client.select_job(DEFAULT_JOB).get_status()).job_names

    async def _update_report(self) -> None:
        try:
            report = await collect_report(self.client, self._directory)
        except (SecaggError, OSError):
            self._report = None
            await self.fetch_job_names()  # This job may be unknown, and the page can offer others.
            raise
        if report.error is None:
            self._cut_offs = group_cut_offs(report.excluded_sites)
            self._recorded_attempt_count = report.recorded_attempt_count
        self.job_names = report.job_names or self.job_names
        report.excluded_sites = []
        self._report, self._reported_at = report, time.monotonic()
        self._report_changed.notify()

    async def _update_history(self) -> None:
        """Follow the chain that the directory accepts, which `accept-loss` can change."""
        items, report = self._history.items, self._report
        if report is None or report.head_version is None:
            return
        if report.has_other_history:
            self._discard_history()
            return
        if items and report.head_digest == items[-1].digest.hex():
            return
        if report.head_digest is None and report.head_version < len(items):
            return
        newer_items = await self.client.list_manifests(max(len(items) - 1, 0))
        if not items:
            self._history.append_versions(newer_items)
        elif newer_items[:1] == items[-1:]:
            self._history.append_versions(newer_items[1:])
        else:
            self._discard_history()

    def _discard_history(self) -> None:
        self._history, self._cut_offs, self._recorded_attempt_count = VersionHistory(), [], None
        self._evaluations = EvaluationHistory()
        self.client.clear_attempts()

    def build_overview(self) -> dict[str, Any]:
        return {
            "name": self._directory.resolve().name,
            "job": self.client.job,
            "report": self._report,
            "report_age_seconds": time.monotonic() - self._reported_at,
            "errors": list(self._errors.values()),
            "curves": self._history.curves if self._history.items else None,
            "evaluations": self._evaluations.overview,
            "evaluation_error": self._evaluation_error,
            "cut_offs": self._cut_offs[:MAX_ORGANIZATION_COUNT],
            "unlisted_organization_count": len(self._cut_offs[MAX_ORGANIZATION_COUNT:]),
            "recorded_attempt_count": self._recorded_attempt_count,
        }

    def list_versions(self, last_version: int | None) -> list[dict[str, Any]]:
        """Return one page, newest first. None selects the newest page."""
        items = self._history.items
        stop = len(items) if last_version is None else min(last_version + 1, len(items))
        return [
            {
                "version": item.manifest.version,
                "published_at": item.manifest.published_at,
                "survivor_count": item.manifest.survivor_count,
                "error_bound": item.manifest.error_bound,
                "metrics": item.manifest.metrics,
                "config": format_config(item.manifest.trainer_config),
                "signed_base": (base := item.manifest.signed_base) and base.description,
                "digest": item.manifest.model.digest.hex(),
            }
            for item in reversed(items[max(stop - VERSION_PAGE_SIZE, 0) : stop])
        ]

    async def fetch_survivors(self, version: int) -> list[tuple[str, list[str]]] | None:
        """Return organizations with their site IDs, or None for an unknown version."""
        if version >= len(self._history.items):
            return None
        site_ids: dict[str, list[str]] = defaultdict(list)
        async for _, data in self.client.iterate_evidence([self._history.items[version]]):
            roster = await self.client.get_roster(chain.get_roster_digest(data))
            for site_id in chain.list_survivor_ids(wire.decode(data, Evidence), roster):
                entry = roster.sites[roster.index_by_site_id[site_id]]
                site_ids[entry.organization].append(site_id)
        return sorted(site_ids.items())
