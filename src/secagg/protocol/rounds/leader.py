"""The round state machine: from the committed state, answers and the time to the next step.

The caller commits each proposal, then passes the committed state to `adopt_view`. Safety rests on
the compare-and-swap alone; a leader with stale knowledge or a wrong clock only loses time.
"""

import random
from collections.abc import Sequence

from secagg.errors import ConfigurationError, SecaggError
from secagg.protocol.messages import Report, SiteMessage
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.rounds.collection import PhaseCollection
from secagg.protocol.rounds.incarnations import ReportedIncarnations
from secagg.protocol.rounds.joint_draw import JobDemand, JointDraw
from secagg.protocol.rounds.phases.committee import ConfirmPlanner
from secagg.protocol.rounds.phases.planner import PhasePlanner, UnmaskJob
from secagg.protocol.rounds.phases.report import LimitsPlanner, ReportPlanner
from secagg.protocol.rounds.phases.reveal import RevealPlanner
from secagg.protocol.rounds.phases.setup import SetupPlanner
from secagg.protocol.rounds.phases.small_sums import SumRevealPlanner
from secagg.protocol.rounds.phases.upload import UploadPlanner
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.scheduling import Scheduler
from secagg.protocol.rounds.site_processes import SiteProcesses
from secagg.protocol.rounds.slow_downloads import record_slow_downloads
from secagg.protocol.rounds.state import Checkpoint, Phase
from secagg.protocol.rounds.state_size import describe_oversized_change
from secagg.protocol.rounds.transitions import Proposal, commit_checkpoint
from secagg.protocol.rounds.view import StateView


def _add_checkpoint(view: StateView, checkpoint: Checkpoint) -> StateView:
    """Return the uncommitted successor of `view`, or `view` if it already has `checkpoint`."""
    if (proposal := commit_checkpoint(view, checkpoint)) is None:
        return view
    if refusal := describe_oversized_change(view.state, proposal.state):
        raise ConfigurationError(refusal)
    return StateView(proposal.state, view.blobs, view.authority_key, view)


class Leader:
    """Decides the next commit of one job. It has no clock, socket or disk.

    The caller passes the sites' messages to `receive_message`, and calls `plan_step` after each
    input and periodically. Between attempts a `Scheduler` plans the step, and during one the
    `PhasePlanner` of its phase does.
    """

    def __init__(
        self,
        view: StateView,
        generator: random.Random,
        now: float,
        joint_draw: JointDraw | None = None,
        spending: SpendingAccount | None = None,
    ) -> None:
        """The leaders of all jobs share `joint_draw` and `spending`."""
        joint_draw = joint_draw or JointDraw()
        self.view = view
        self.presence = Presence(view.state, now, spending)
        self.processes = SiteProcesses()
        self.scheduler = Scheduler(self.presence, generator, joint_draw)
        joint_draw.add_job(view.state.job, self._describe_demand)
        self._generator = generator
        self._planned_at = now
        self.certificate_expiries: dict[int, int] = {}
        """`Report.certificate_expires_at` by roster index. It outlasts the site's connection."""
        self.reported_incarnations = ReportedIncarnations()
        self.planner = self._create_planner(now)

    @property
    def collection(self) -> PhaseCollection | None:
        return self.planner.collection if self.planner else None

    @property
    def should_flush(self) -> bool:
        if self.planner is None:
            return False
        run = self.planner.collection.view
        flush_at = run.attempt.upload_deadline - run.attempt.settings.heartbeat_seconds
        return self.planner.should_flush or (run.accepts_uploads and self._planned_at > flush_at)

    def _describe_demand(self, now: float) -> JobDemand:
        upload_end = self.collection.expected_upload_end if self.collection else now
        return self.scheduler.describe_demand(self.view, upload_end, now)

    def _create_planner(self, now: float) -> PhasePlanner | None:
        if (run := self.view.run) is None:
            return None
        match run.state.phase:
            case Phase.KEYS | Phase.SHARES:
                return SetupPlanner(run, self.presence, self.scheduler, now)
            case Phase.REPORT:
                return ReportPlanner(run, self.presence, self._generator, now)
            case Phase.SIZE_REVEAL | Phase.BOUND_REVEAL:
                return SumRevealPlanner(run, self.presence, now)
            case Phase.LIMITS:
                return LimitsPlanner(run, self.presence, now)
            case Phase.UPLOAD:
                return UploadPlanner(run, self.presence, now)
            case Phase.SIZE_CONFIRM | Phase.BOUND_CONFIRM | Phase.CONFIRM:
                return ConfirmPlanner(run, self.presence, now)
            case Phase.REVEAL | Phase.PUBLISH:
                return RevealPlanner(run, self.presence, now)

    def adopt_view(self, view: StateView, now: float) -> None:
        self.view = view
        self.presence.adopt_state(view.state, now)
        if self.collection and view.run and view.run.step == self.collection.view.step:
            self.collection.update_view(view.run, now)
        else:
            previous, self.planner = self.collection, self._create_planner(now)
            if previous is not None and self.planner is not None:
                self.planner.collection.adopt_staged(previous)

    def receive_message(self, site_index: int, message: SiteMessage) -> None:
        if isinstance(message, Report):
            self.presence.set_report(site_index, message)
            if self.view.roster.is_enrolled(site_index):
                self.presence.spending.add_own_count(site_index, message.spent_rho)
            self.scheduler.joint_draw.record_rates(site_index, message)
            if message.signed_incarnation:
                self.reported_incarnations.add_report(self.view, message.signed_incarnation)
            if message.certificate_expires_at is None:
                self.certificate_expiries.pop(site_index, None)
            else:
                self.certificate_expiries[site_index] = message.certificate_expires_at
        elif self.collection is not None:
            self.presence.ahead_sites.discard(site_index)  # It has accepted its node's head.
            position = self.collection.view.context.position_by_index.get(site_index)
            if position is not None:
                self.collection.add_answer(position, message)

    def set_staged(self, link_name: str, site_index: int, run: bytes) -> None:
        """The node of `link_name` holds the site's upload of `run`, or none if that is empty."""
        if (collection := self.collection) is not None:
            position = collection.view.context.position_by_index.get(site_index)
            if position is not None:
                collection.set_staged(link_name, position, run == collection.view.state.digest)

    def disconnect_link(self, link_name: str, now: float) -> None:
        self.presence.disconnect_link(link_name, now)
        self.processes.disconnect_link(link_name)
        if self.collection is not None:
            self.collection.forget_staged(link_name)

    def get_seconds_since_planning(self, now: float) -> float:
        return now - self._planned_at

    def _was_stalled(self, now: float) -> bool:
        """Whether this process or the store delayed the step, which makes the leases unreliable."""
        liveness_timeout_seconds = self.view.state.current_settings.liveness_timeout_seconds
        return self.get_seconds_since_planning(now) > liveness_timeout_seconds / 2

    def plan_checkpoints(
        self, checkpoints: Sequence[Checkpoint], now: float
    ) -> tuple[Proposal | None, list[SecaggError | None]]:
        """Return one proposal for all acceptable `checkpoints`, and each one's refusal or None.

        All nodes send their last checkpoints at once, and the publication waits for every commit.
        So the proposal also freezes the survivor set, if that would be the next step.
        """
        view = self.view
        refusals: list[SecaggError | None] = []
        for checkpoint in checkpoints:
            try:
                view = _add_checkpoint(view, checkpoint)
                refusals.append(None)
            except SecaggError as error:
                refusals.append(error)
        if view is self.view or (run := view.run) is None:
            return None, refusals
        freeze = None
        is_timely = now < run.attempt.deadline and not self._was_stalled(now)
        if is_timely and isinstance(self.planner, UploadPlanner):
            freeze = self.planner.plan_early_freeze(view.state, run, now)
        if freeze is None:
            return Proposal(view.state), refusals
        return record_slow_downloads(freeze, view, self.presence, now), refusals

    def plan_step(self, now: float) -> Proposal | UnmaskJob | None:
        if self._was_stalled(now):
            self.presence.suspend_all_links(now)
        self._planned_at = now
        if self.planner is None:
            return self.scheduler.plan_step(self.view, now)
        if now >= self.planner.collection.view.attempt.deadline:
            return self.planner.abort_for_deadline(self.view, now)
        self.planner.collection.exclude_spent_sites()
        step = self.planner.plan_step(self.view, now)
        if isinstance(step, Proposal):
            return record_slow_downloads(step, self.view, self.presence, now)
        return step
