"""Serves a job's commands and its status while the leader lacks its model.

Changes of the roster and the credentials are commands of the default job, and a revocation must not
wait for a model.
"""

from collections.abc import Iterable, Sequence

from secagg.concurrency import retry_until_available
from secagg.coordinator.leader.driver import Driver
from secagg.coordinator.link_messages import SiteEvent
from secagg.errors import UnavailableError
from secagg.protocol.jobs import format_job_suffix
from secagg.protocol.operations import ChangeBase, OperatorCommand
from secagg.protocol.rounds.view import describe_missing_model
from secagg.protocol.verdict import Problem, ProblemCode, Verdict

_RETRY_INTERVAL_SECONDS = 0.1


def select_latest_events(events: Sequence[SiteEvent]) -> list[SiteEvent]:
    """The result keeps the order."""
    latest: dict[object, SiteEvent] = {}
    for event in reversed(events):
        kind = type(event.message), event.departure is None, event.staged_run is None
        latest.setdefault((event.index, kind), event)
    return list(latest.values())[::-1]


class StandbyDriver(Driver):
    """It plans no step, and leaves the sites' events to the driver that succeeds it.

    Cancel it only while holding `StateStore.command_lock`, so that no commit is in flight.
    """

    async def execute_command(
        self, command: OperatorCommand, command_id: bytes, operator: str, key_fingerprint: str
    ) -> None:
        if isinstance(command, ChangeBase):  # It would have to abort the open attempt.
            raise UnavailableError(describe_missing_model(self._job))
        await super().execute_command(command, command_id, operator, key_fingerprint)

    def list_problems(self, problems: Iterable[Problem], *, is_lost: bool) -> tuple[Problem, ...]:
        """Replace the causes of a stall, which stem from the missing events of the sites."""
        state = self.leader.view.state
        cause, remedy = "the leader is still downloading", "wait, or restart the leader"
        if is_lost:
            cause = "no reachable replica has"
            remedy = (
                "start the replicas that hold it, or copy it from a backup with "
                "`secagg coordinator copy-files`"
            )
        problem = Problem(
            ProblemCode.VERSIONS_MISSING,
            f"{cause} the model{format_job_suffix(state.job)} that the next round starts from",
            remedy,
            Verdict.WARNING if state.is_archived else Verdict.STALLED,
        )
        return problem, *(item for item in problems if item.severity is not Verdict.STALLED)

    def _process_link_events(self) -> None:
        """Keep each site's latest event of each kind, because the wait has no limit."""
        for link in (*self._inbox.closed_links, *self._hub.links):
            if events := link.events.get(self._job):
                link.events[self._job] = select_latest_events(events)

    async def _plan_step(self) -> bool:
        return False

    def _broadcast_hints(self) -> None:
        pass

    async def _load_committed_view(self) -> None:
        async def load_view() -> None:
            state = self._store.states[self._job]
            view = await self._services.blobs.load_view_without_model(state, self.leader.view)
            self.leader.adopt_view(view, self._get_time())

        if self._has_outdated_view():
            await retry_until_available(load_view, _RETRY_INTERVAL_SECONDS)
