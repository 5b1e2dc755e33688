"""The answers that the leader has collected in the current phase, and whom it still awaits.

All of it is volatile: a new leader starts empty, and sites repeat their answers.
"""

from collections import Counter
from collections.abc import Iterator

from secagg.protocol.messages import Answer, Report, ReportAnswer, Withdrawal, WithdrawalReason
from secagg.protocol.operations import Exclusion
from secagg.protocol.rounds.pacing import (
    RATE_VARIATION,
    assume_peak_rates,
    estimate_min_phase_seconds,
    get_download_bytes_left,
    get_site_slack,
    get_transfer_seconds,
)
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.requests import get_answer_phase
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.vector.outliers import Size
from secagg.protocol.wire import list_positions

_TRAINER_EXCLUSIONS = (
    Exclusion.TRAINING_FAILED,
    Exclusion.TRAINING_TIMED_OUT,
    Exclusion.TRAINER_CRASHED,
    Exclusion.OUTLIER,
    Exclusion.RESULT_CHANGED,
    Exclusion.RESULT_UNKNOWN,
    Exclusion.SELF_CHECK_FAILED,
    Exclusion.FROZEN_PART_PENDING,
)
"""Such a site cannot upload, but still serves on the committee."""
_UPDATE_PHASES = (Phase.REPORT, Phase.LIMITS, Phase.UPLOAD)
"""Their answers need the site's update."""
_Demand = tuple[float, tuple[int, int]]
"""A deadline, with the bytes to download and to upload before it."""


class PhaseCollection:
    """Holds the sites' answers in one phase of one run, and knows which sites are still pending.

    A `PhasePlanner` asks it whether any pending site is worth waiting for, and why each of the
    others is excluded. Sites are identified by position.
    """

    def __init__(self, view: RunView, presence: Presence, now: float) -> None:
        self.view, self._presence = view, presence
        self.started_at = now
        self.answers: dict[int, Answer] = {}
        self.cut_off: set[int] = set()
        self.outlier_sizes: dict[int, Size] = {}
        """By position: the size that an outlier has exceeded."""
        self.pending = set(self._list_expected_positions())
        self._withdrawals: dict[int, Exclusion] = {}
        self._staged_by_link: dict[str, set[int]] = {}
        self._late_since: dict[int, float] = {}
        self._paced_at = float("-inf")
        # A new leader collects the reports of a measured plan again, but committed uploads stay.
        is_repeated = view.state.phase is not Phase.UPLOAD and not view.is_early
        started_at = now if is_repeated else view.state.phase_started_at
        self.extended_deadline = view.attempt.get_extended_deadline(started_at)
        self.common_upload_deadline = self._select_common_upload_deadline()
        """The result of `get_upload_deadline` for every site that no failover has delayed."""
        self.failover_deadline = self.extended_deadline
        """For a site whose failover needs more than the extension. The upload phase sets it."""
        self.expected_upload_end = view.attempt.upload_deadline
        """When the last awaited upload ends at the measured rates, in the upload phase."""
        self.earliest_upload_end = view.attempt.upload_deadline
        """A lower estimate, against which nodes pace. It never rises, because a slow node lowers
        the measured rates, and the other nodes must not idle then."""

    def _list_expected_positions(self) -> list[int]:
        view = self.view
        match view.state.phase:
            case Phase.KEYS:
                return list(range(view.context.size))
            case Phase.SHARES:
                return list_positions(view.key_holders)
            case Phase.REPORT:
                return list_positions(view.participants & ~view.reporters)
            case Phase.LIMITS:
                return list_positions(view.reporters & ~view.committed)
            case Phase.UPLOAD:
                return list_positions(view.open_slots)
            case _:
                return [
                    position for position in view.context.committee if view.key_holders[position]
                ]

    def _select_common_upload_deadline(self) -> float:
        view = self.view
        if view.state.phase is Phase.UPLOAD and (
            view.state.has_extended_uploads or view.context.find_survivor_error(view.committed)
        ):
            return self.extended_deadline
        return view.attempt.upload_deadline

    def get_upload_deadline(self, position: int) -> float:
        """Return until when the site is awaited, and by when its estimate must let it finish.

        Half of the time after `Attempt.upload_deadline` goes to a site that a failover may have
        delayed in this attempt, and to an upload that awaits only its checkpoint. It goes to every
        site if the wait for trainers has delayed the uploads, or if closing at that deadline would
        abort the attempt. A site that has timed out then gets only the part that leaves time for a
        failover during the publication. A failover gets `failover_deadline` if it lasts into that
        half, or if the wait for trainers has spent it.
        """
        attempt, index = self.view.attempt, self.view.context.sample[position]
        is_extended = self.view.state.has_extended_uploads
        since = attempt.opened_at if is_extended else attempt.upload_deadline
        if self._presence.was_failing_over(index, since):
            return max(self.extended_deadline, self.failover_deadline)
        if self._presence.was_failing_over(index, attempt.opened_at):
            return self.extended_deadline
        if self.has_sent_upload(position):
            return self.extended_deadline
        if not self._presence.has_timed_out(index):
            return self.common_upload_deadline
        lease_limit = attempt.deadline - self._presence.failover_seconds
        return min(self.common_upload_deadline, max(attempt.upload_deadline, lease_limit))

    def extend_deadlines(self, deadline: float) -> None:
        self.extended_deadline = self.common_upload_deadline = max(self.extended_deadline, deadline)

    def update_view(self, view: RunView, now: float) -> None:
        """Adopt a later state of the same phase."""
        self.view = view
        if view.state.phase in _UPDATE_PHASES:
            # No later withdrawal can revoke what is committed.
            flags = view.reporters if view.state.phase is Phase.REPORT else view.committed
            for position in list_positions(flags):
                self.answers.pop(position, None)
                self.pending.discard(position)
        # An extension that has begun outlasts the commit that averts the abort.
        if now < view.attempt.upload_deadline:
            self.common_upload_deadline = self._select_common_upload_deadline()

    def adopt_staged(self, previous: "PhaseCollection") -> None:
        """Under an early plan, uploads continue from one phase to the next."""
        if previous.view.state.digest == self.view.state.digest:
            self._staged_by_link = previous._staged_by_link

    def accept_uploading_sites(self) -> None:
        """A site uploads under an early plan only after it has accepted the early limits."""
        self.pending = {item for item in self.pending if self._get_activity(item) != "uploading"}

    def add_answer(self, position: int, answer: Answer) -> None:
        """`answer` must have passed `accept_answer`. A site's first answer stands."""
        if answer.run != self.view.state.digest:
            return
        if position in self.answers and self._revokes_answer(answer):
            del self.answers[position]
            self.pending.add(position)
        if position not in self.pending or self._is_excluded_duplicate(position):
            return
        if isinstance(answer, Withdrawal):
            exclusion = Exclusion(answer.reason.value)
            if exclusion not in _TRAINER_EXCLUSIONS or self.view.state.phase in _UPDATE_PHASES:
                self._withdrawals[position] = exclusion
                if exclusion is Exclusion.OUTLIER and answer.size_name:
                    self.outlier_sizes[position] = answer.size_name
        elif get_answer_phase(answer) is self.view.state.phase:
            self.answers[position] = answer
            self.pending.remove(position)
            self.outlier_sizes.pop(position, None)

    def exclude_spent_sites(self) -> None:
        """A site with a new or a copied directory would report, although its budget is spent."""
        context = self.view.context
        if self.view.state.phase is Phase.REPORT and context.policy.is_private:
            withdrawal = Withdrawal(self.view.state.digest, WithdrawalReason.PRIVACY_BUDGET)
            for position in (*self.pending, *self.answers):
                if self._presence.spending.is_budget_spent(
                    context.policy, context.sample[position]
                ):
                    self.add_answer(position, withdrawal)

    def _revokes_answer(self, answer: Answer) -> bool:
        if not isinstance(answer, Withdrawal):
            return False
        if answer.reason is WithdrawalReason.DUPLICATE_IDENTITY:
            return self.view.state.phase is Phase.SHARES  # Nobody can tell the original process.
        return self.view.state.phase in _UPDATE_PHASES  # The site will not upload.

    def _is_excluded_duplicate(self, position: int) -> bool:
        """In later phases, the process that holds the keys may still serve on the committee."""
        is_setup = self.view.state.phase in (Phase.KEYS, Phase.SHARES)
        return is_setup and self._withdrawals.get(position) is Exclusion.DUPLICATE_IDENTITY

    def iterate_awaited(self, now: float) -> Iterator[int]:
        return (position for position in self.pending if self.get_exclusion(position, now) is None)

    def get_exclusion(self, position: int, now: float) -> Exclusion | None:
        """Return why the leader does not wait for a pending site, or None if it does."""
        if position in self._withdrawals:
            return self._withdrawals[position]
        attempt, index = self.view.attempt, self.view.context.sample[position]
        if not self._presence.is_awaited(index, now):
            return self._explain_absence(index)
        # An estimate must persist, because one stall distorts a rate that is measured briefly.
        late_seconds = now - self._late_since.get(position, now)
        if (
            position in self.cut_off
            or late_seconds >= attempt.settings.liveness_timeout_seconds / 2
        ):
            return Exclusion.LINK_TOO_SLOW
        return None

    def list_exclusions(self, now: float) -> dict[int, Exclusion]:
        return {
            position: self.get_exclusion(position, now) or self._explain_missed_deadline(position)
            for position in self.pending
        }

    def list_departures(self, now: float) -> dict[int, Exclusion]:
        """Return the sites that have answered, and whose leases have ended since."""
        sample = self.view.context.sample
        return {
            position: self._explain_absence(sample[position])
            for position in self.answers
            if not self._presence.is_awaited(sample[position], now)
        }

    def _explain_absence(self, index: int) -> Exclusion:
        if index in self._presence.ahead_sites:
            return Exclusion.AHEAD_OF_CLUSTER
        has_left = self._presence.has_departed_since(index, self.view.attempt.opened_at)
        is_known = has_left or self.view.state.phase is not Phase.KEYS
        return Exclusion.DISCONNECTED if is_known else Exclusion.NOT_CONNECTED

    def _explain_missed_deadline(self, position: int) -> Exclusion:
        if (index := self.view.context.sample[position]) not in self._presence.connected:
            return self._explain_absence(index)  # Its lease outlasts the phase.
        if self.view.state.phase is Phase.REPORT and self._get_activity(position) == "training":
            return Exclusion.TRAINING_TIMED_OUT
        return Exclusion.MISSED_DEADLINE

    def _is_estimate_due(self, now: float) -> bool:
        is_due = now >= self._paced_at + self.view.attempt.settings.heartbeat_seconds
        if is_due:
            self._paced_at = now
        return is_due

    def update_report_estimates(self, view: StateView, now: float) -> None:
        """Find the pending sites whose download and upload cannot both finish in time."""
        if not self._is_estimate_due(now):
            return
        pacing = view.expected_pacing
        for position in self.pending:
            report = self._presence.get_report(self.view.context.sample[position])
            download_size = get_download_bytes_left(report, pacing.base_version)
            sizes = (download_size, pacing.narrow_upload_size)
            demands = [(self.get_upload_deadline(position), sizes)]
            self._update_lateness(position, report, demands, now)

    def list_timely_reporters(self, view: StateView, now: float) -> list[int]:
        """Return the reporters whose narrow upload would meet its deadline if it began now."""
        pacing = view.expected_pacing

        def is_timely(position: int) -> bool:
            report = self._presence.get_report(self.view.context.sample[position])
            seconds_left = self.get_upload_deadline(position) - now
            return get_site_slack(seconds_left, report, 0, pacing.narrow_upload_size) >= 0

        return list(filter(is_timely, self.answers))

    def get_upload_bytes_left(self, position: int) -> int:
        report = self._presence.get_report(self.view.context.sample[position])
        if report.run != self.view.state.digest or report.upload_bytes_left is None:
            return self.view.upload_format.get_planned_size(position)
        return report.upload_bytes_left

    def update_upload_estimates(self, now: float) -> None:
        """Find the pending uploads that cannot finish by their deadlines."""
        if not self._is_estimate_due(now):
            return
        view, transfer_seconds, durations = self.view, 0.0, []
        for position in self.pending:
            report = self._presence.get_report(view.context.sample[position])
            upload_size = self.get_upload_bytes_left(position)
            # Other sites may make up for the planned slices. A report may precede that limit.
            min_size = max(0, upload_size - view.upload_format.get_omissible_size(position))
            demands = [(self.get_upload_deadline(position), (0, min_size))]
            self._update_lateness(position, report, demands, now)
            if position not in self._late_since and self.get_exclusion(position, now) is None:
                transfer_seconds = max(transfer_seconds, -get_site_slack(0, report, 0, upload_size))
                planned_size = view.upload_format.get_planned_size(position)
                durations.append(get_transfer_seconds((planned_size, report.upload_rate)))
        self.expected_upload_end = min(now + transfer_seconds, view.attempt.upload_deadline)
        if not view.is_early:  # Early uploads start at different times, and are not paced.
            end_time = view.state.phase_started_at + estimate_min_phase_seconds(durations)
            self.earliest_upload_end = min(self.earliest_upload_end, end_time)

    def _update_lateness(
        self, position: int, report: Report, demands: list[_Demand], now: float
    ) -> None:
        """A site is late while its slack for any demand is negative at its peak rates.

        It is also told to stop, which is final, if a link faster than ever would not help.
        """
        settings = self.view.attempt.settings

        def is_late(rates: Report, time_factor: float) -> bool:
            # The report is up to one heartbeat old.
            start = now - settings.heartbeat_seconds
            return any(
                get_site_slack(time_factor * (deadline - start), rates, *sizes) < 0
                for deadline, sizes in demands
            )

        if (
            not is_late(assume_peak_rates(report, RATE_VARIATION), 1.0)
            or self.has_sent_upload(position)
            # The rates may be those of a failing node.
            or self._presence.was_failing_over(self.view.context.sample[position], now)
        ):
            self._late_since.pop(position, None)
            return
        late_seconds = now - self._late_since.setdefault(position, now)
        is_persistent = late_seconds >= 2 * settings.liveness_timeout_seconds
        if is_persistent and is_late(assume_peak_rates(report), RATE_VARIATION):
            self.cut_off.add(position)

    def set_staged(self, link_name: str, position: int, is_staged: bool) -> None:
        positions = self._staged_by_link.setdefault(link_name, set())
        (positions.add if is_staged else positions.discard)(position)

    def forget_staged(self, link_name: str) -> None:
        self._staged_by_link.pop(link_name, None)

    def has_sent_upload(self, position: int) -> bool:
        """Whether a connected node has verified the whole upload."""
        return any(position in positions for positions in self._staged_by_link.values())

    def count_sent(self) -> int:
        """Return how many uploads are committed, or verified by a connected node."""
        staged = self.pending.intersection(set[int]().union(*self._staged_by_link.values()))
        return int(self.view.committed.sum()) + len(staged)

    def count_site_states(self, now: float) -> dict[str, int]:
        return dict(Counter(self._get_state(item, now) for item in range(self.view.context.size)))

    def _get_state(self, position: int, now: float) -> str:
        view = self.view
        if view.committed[position]:
            return "committed"
        if position in view.state.exclusions:
            return view.state.exclusions[position].value
        if position in self.pending and (exclusion := self.get_exclusion(position, now)):
            return exclusion.value
        return self._get_activity(position)

    def _get_activity(self, position: int) -> str:
        report = self._presence.get_report(self.view.context.sample[position])
        if report.run != self.view.state.digest:
            return "connected"
        if report.upload_bytes_left is not None:
            return "uploading"
        if self.view.reporters[position] or isinstance(self.answers.get(position), ReportAnswer):
            return "reported"
        return "downloading" if report.download_bytes_left else "training"
