"""The leader's knowledge of which sites are connected, and one lease for each of the others.

A site is awaited while it is connected or its lease runs. The lease starts when its last
connection ends. It is suspended while the coordinator cannot serve the site, and then lasts for
one failover, or for as long as the other sites of that failover keep arriving.

Sites are identified by roster index. A link is one worker's connection to the leader.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from enum import StrEnum

from secagg.protocol.messages import Report
from secagg.protocol.privacy.account import SpendingAccount
from secagg.protocol.rounds.state import Attempt, ClusterState, Phase

_EMPTY_REPORT = Report()
_NEVER = float("-inf")

_LEASE_AGE_FRACTION = 0.25
"""Of the attempt's age, so that killed sites do not dominate a short round."""
_RECONNECT_SECONDS = 0.4
"""The shortest lease. A live site whose proxy closed the connection needs a few round trips."""
_RESTART_SECONDS = 3.0
"""The shortest lease while keys are collected, because a restarted site can still take part."""
_PACKET_LOSS_SECONDS = 6.0
"""The shortest lease after a reset or a timeout, because that link may also lose packets."""
_MAX_SILENT_FACTOR = 1.5
"""Of `liveness_timeout_seconds`: from a site's last message to the end of its lease."""
_FAILOVER_FACTOR = 2.0
"""Of the liveness timeout: from a node's failure until its sites answer through another node."""
_MAX_FAILOVER_SECONDS = 17.0
"""A site leaves a silent node within 9 s, and tries another of five replicas every 3 s."""
_MAX_CONNECT_SECONDS = _MAX_FAILOVER_SECONDS / 2
"""What remains of a failover for a site that has left the failing node by itself."""


class Departure(StrEnum):
    STOPPED = "stopped"
    """The site has discarded its keys, so it gets no lease."""
    CLOSED = "closed"
    """The site's end sent a FIN without a close frame, as when its process is killed."""
    RESET = "reset"
    """The site's end reset an established session, so a live site is already reconnecting."""
    ABANDONED = "abandoned"
    """The site's end left before its first message, as it does if another node answers first."""
    MOVED = "moved"
    """The site is alive and changes nodes, which suspends its lease."""
    AHEAD = "ahead"
    """The site has seen a version above the node's head. That node may lag, so the first of
    consecutive such departures counts as `MOVED`. The others leave the lease unchanged."""
    LOST = "lost"
    """The node ended the session or failed, which the site may not have noticed yet."""


_SITE_ENDED_DEPARTURES = (Departure.CLOSED, Departure.RESET)
"""These prove that the site had used the session, and so had left any older one."""
_BROKEN_DEPARTURES = (Departure.RESET, Departure.ABANDONED, Departure.LOST)


@dataclass(eq=False)
class _Failover:
    """Sites that change nodes together. Saturated nodes take any time to accept all of them."""

    ends_at: float
    """Half a failover after the last arrival."""
    arrived_sites: set[int] = field(default_factory=set)
    has_lost_link: bool = False


@dataclass
class _Lease:
    departed_at: float
    expires_at: float
    failover: _Failover | None = None
    ended_session: "_EndedReplacement | None" = None
    """Set if the site's end closed or reset the session."""
    follows_timeout: bool = False
    """Whether the site had been silent for several heartbeat intervals when it departed."""

    @property
    def ends_at(self) -> float:
        return max(self.expires_at, self.failover.ends_at) if self.failover else self.expires_at


@dataclass(frozen=True)
class _EndedReplacement:
    """A site's newest connection, which broke before an older link reported the site's move."""

    ended_at: float
    suspended_at: float
    """Of the link of that newest connection."""
    departure: Departure


def _get_phase(attempt: Attempt | None) -> Phase | None:
    return attempt.run.phase if attempt else None


class Presence:
    """Tells the leader whether to keep waiting for a site, and what the site last reported.

    The workers' events arrive through `connect_site` and `disconnect_site`. Planners ask
    `is_awaited`, and the scheduler asks `list_available_sites`. Nothing here is stored.
    """

    def __init__(
        self, state: ClusterState, now: float, spending: SpendingAccount | None = None
    ) -> None:
        self.spending = spending or SpendingAccount()
        self.last_arrival_at = now
        self.round_trip_seconds = 0.0
        """To the nearest majority, or 0 within one region. The caller keeps it current."""
        self._settings, self._attempt = state.current_settings, state.attempt
        self._links_by_site: dict[int, set[str]] = {}
        self._newest_link_by_site: dict[int, str] = {}
        self._ended_replacements: dict[int, _EndedReplacement] = {}
        self._sites_by_link: dict[str, set[int]] = {}
        self._reports: dict[int, Report] = {}
        self._leases: dict[int, _Lease] = {}
        self._suspended_at_by_link: dict[str, float] = {}
        self._suspended_at_by_site: dict[int, float] = {}
        self._suspended_seconds = 0.0
        """For how long some link with sites has been suspended in this attempt."""
        self._last_suspended_at = _NEVER
        self.ahead_sites: set[int] = set()
        """The sites whose last departure was `Departure.AHEAD`."""
        self._moved_sites: set[int] = set()
        """The sites that have changed nodes in the current keys or shares phase."""
        # Every site that a new leader has not seen yet departed when the previous leader failed.
        self._all_suspended_at = now if state.attempt_count else _NEVER
        self._unreported_at = _NEVER
        """When a site may last have reached a node that could not report its arrival."""
        self._failover = _Failover(_NEVER)
        self._unknown_site_lease = _Lease(self._all_suspended_at, _NEVER)
        self._extend_for_failover(self._unknown_site_lease, self._all_suspended_at, now)

    def get_lease_ends(self, indexes: Iterable[int], now: float) -> dict[int, float]:
        """Omit the awaited sites that this leader has never seen, because they have not left."""
        if now < self._unknown_site_lease.ends_at:
            indexes = (index for index in indexes if index in self._leases)
        disconnected = (index for index in indexes if index not in self._links_by_site)
        return {index: self._get_lease(index).ends_at for index in disconnected}

    def adopt_leases(self, lease_ends: Mapping[int, float], now: float) -> None:
        """These sites had left before the previous leader failed, so its failure cost them less.

        One whose lease still runs may have just returned to that leader's node.
        """
        for index, ends_at in lease_ends.items():
            self._leases[index] = _Lease(now, ends_at, self._failover if now < ends_at else None)

    def _get_lease(self, index: int) -> _Lease:
        return self._leases.get(index, self._unknown_site_lease)

    def adopt_state(self, state: ClusterState, now: float) -> None:
        """A new attempt renews the leases of the sites that departed during the previous one."""
        has_opened = self._attempt is None and state.attempt is not None
        if _get_phase(state.attempt) is not _get_phase(self._attempt):
            self._moved_sites.clear()
        self._settings, self._attempt = state.current_settings, state.attempt
        if has_opened:
            self._suspended_seconds = 0.0
        if has_opened and state.last_attempt is not None:
            for lease in (self._unknown_site_lease, *self._leases.values()):
                if lease.departed_at >= state.last_attempt.opened_at:
                    lease.expires_at = max(
                        lease.expires_at, now + self._settings.liveness_timeout_seconds
                    )

    @property
    def connected(self) -> Collection[int]:
        return self._links_by_site.keys()

    def count_sites(self, link: str) -> int:
        return len(self._sites_by_link.get(link, ()))

    def connect_site(self, link: str, index: int, now: float, *, is_degraded: bool = False) -> None:
        """No site selects a node that `is_degraded`, so such a node repeats an old session."""
        if index not in self._links_by_site and index not in self._leases:
            self.last_arrival_at = now
        lease = self._get_lease(index)
        # Each site counts once, so that one that keeps moving cannot hold the round.
        if lease.failover and now < lease.ends_at and index not in lease.failover.arrived_sites:
            lease.failover.arrived_sites.add(index)
            lease.failover.ends_at = now + self.failover_seconds / 2
        self._newest_link_by_site[index] = link
        self._ended_replacements.pop(index, None)
        if is_degraded and lease.ended_session and index not in self._links_by_site:
            self._ended_replacements[index] = lease.ended_session
        self._links_by_site.setdefault(index, set()).add(link)
        self._sites_by_link.setdefault(link, set()).add(index)

    def disconnect_site(
        self, link: str, index: int, departure: Departure, now: float, silent_seconds: float = 0.0
    ) -> None:
        """`silent_seconds` is the age of the site's last message."""
        if index not in self._sites_by_link.get(link, ()):
            return
        self._sites_by_link[link].remove(index)
        self._links_by_site[index].remove(link)
        was_ahead, is_ahead = index in self.ahead_sites, departure is Departure.AHEAD
        (self.ahead_sites.add if is_ahead else self.ahead_sites.discard)(index)
        if not self._links_by_site[index]:
            del self._links_by_site[index]
            if not is_ahead:
                self._start_lease(link, index, departure, silent_seconds, now)
            elif not was_ahead:
                self._start_lease(link, index, Departure.MOVED, silent_seconds, now)
        # A slow node that links again repeats its old sessions, which then look like the newest.
        elif departure is Departure.CLOSED or (
            link == self._newest_link_by_site[index]
            and not (is_ahead or departure is Departure.MOVED)
        ):
            suspended_at = self._suspended_at_by_link.get(link, _NEVER)
            self._ended_replacements[index] = _EndedReplacement(now, suspended_at, departure)

    def _start_lease(
        self, link: str, index: int, departure: Departure, silent_seconds: float, now: float
    ) -> None:
        suspended_at = self._get_suspended_at(index)
        link_suspended_at = self._suspended_at_by_link.get(link, _NEVER)
        replacement = self._ended_replacements.pop(index, None)
        absent_seconds = 0.0
        if (
            replacement is not None
            and (departure is Departure.MOVED or replacement.departure in _SITE_ENDED_DEPARTURES)
            and departure not in (Departure.STOPPED, Departure.CLOSED)
            and now < replacement.ended_at + self._settings.liveness_timeout_seconds
        ):
            # A slow node reports a session that the site had left, so no failover starts.
            is_broken = replacement.departure in _BROKEN_DEPARTURES
            departure = replacement.departure if is_broken else Departure.RESET
            silent_seconds = 0.0
            if replacement.departure in _SITE_ENDED_DEPARTURES:
                absent_seconds = now - replacement.ended_at
            # As in a timely report, the state of its node does not explain a killed process.
            is_killed = replacement.departure is Departure.CLOSED
            link_suspended_at = _NEVER if is_killed else replacement.suspended_at
            suspended_at = max(self._all_suspended_at, link_suspended_at)
        seconds = self._get_lease_seconds(departure, silent_seconds, now)
        # Half remains in any case, because the order of two nodes' reports may mislead.
        lease = self._leases[index] = _Lease(now, now + max(seconds - absent_seconds, seconds / 2))
        lease.follows_timeout = silent_seconds > self._settings.liveness_timeout_seconds / 2
        if departure in _SITE_ENDED_DEPARTURES:
            ended_at = now - absent_seconds
            lease.ended_session = _EndedReplacement(ended_at, link_suspended_at, departure)
        if departure is Departure.MOVED:
            # Nobody uploads during these phases, so a site that keeps moving extends each once.
            if index not in self._moved_sites:
                self._suspended_at_by_site[index] = now
            if _get_phase(self._attempt) in (Phase.KEYS, Phase.SHARES):
                self._moved_sites.add(index)
        if departure is Departure.RESET:
            suspended_at = link_suspended_at  # A failover that the site has completed is no cause.
        is_failing_over = now < suspended_at + self.failover_seconds
        if departure is Departure.LOST:
            self._extend_for_failover(lease, suspended_at, now)
        elif departure is Departure.MOVED and not is_failing_over:
            self._extend_for_failover(lease, now, now)
        elif departure not in (Departure.STOPPED, Departure.CLOSED):
            if is_failing_over:
                elapsed_seconds = max(0.0, self.failover_seconds - _MAX_CONNECT_SECONDS)
                self._extend_for_failover(lease, now - elapsed_seconds, now)
            self._extend_for_failover(lease, self._unreported_at, now)

    def _extend_for_failover(self, lease: _Lease, suspended_at: float, now: float) -> None:
        if now < (ends_at := suspended_at + self.failover_seconds):
            if now >= self._failover.ends_at:
                self._failover = _Failover(now + self.failover_seconds / 2)
            lease.expires_at, lease.failover = max(lease.expires_at, ends_at), self._failover

    def _get_lease_seconds(self, departure: Departure, silent_seconds: float, now: float) -> float:
        if departure is Departure.STOPPED:
            return 0.0
        attempt, liveness_timeout_seconds = self._attempt, self._settings.liveness_timeout_seconds
        max_seconds = min(
            liveness_timeout_seconds, _MAX_SILENT_FACTOR * liveness_timeout_seconds - silent_seconds
        )
        if attempt is None:
            return max_seconds
        if departure in _BROKEN_DEPARTURES:
            min_seconds = _PACKET_LOSS_SECONDS
            if attempt.run.phase in (Phase.REPORT, Phase.UPLOAD):  # Transfers may congest the link.
                max_seconds = max(max_seconds, min(min_seconds, self._settings.round_seconds / 8))
        else:
            min_seconds = (
                _RESTART_SECONDS if attempt.run.phase is Phase.KEYS else _RECONNECT_SECONDS
            )
        age_seconds = now - attempt.opened_at
        if self._all_suspended_at > attempt.opened_at:
            age_seconds -= self.failover_seconds  # A takeover does not make a short round long.
        else:
            age_seconds -= min(self._suspended_seconds, self.failover_seconds)  # Nor a slow node.
        return min(max_seconds, max(min_seconds, _LEASE_AGE_FRACTION * age_seconds))

    def disconnect_link(self, link: str, now: float) -> None:
        self.suspend_link(link, now)
        failover = self._failover
        # Sites may have arrived on that node unreported. One that fails repeatedly counts once.
        if now < failover.ends_at and self.count_sites(link) and not failover.has_lost_link:
            failover.ends_at = now + self.failover_seconds / 2
            failover.has_lost_link = True
        for index in sorted(self._sites_by_link.get(link, ())):
            self.disconnect_site(link, index, Departure.LOST, now)
        self._sites_by_link.pop(link, None)
        del self._suspended_at_by_link[link]

    def suspend_link(self, link: str, time: float) -> None:
        """The node of `link` was silent or degraded at `time`, so its sites may have to move."""
        if self.count_sites(link) and (seconds := time - self._last_suspended_at) > 0:
            if seconds < self.failover_seconds / 4:  # A longer gap separates two suspensions.
                self._suspended_seconds += seconds
            self._last_suspended_at = time
        if self._suspended_at_by_link.get(link) != time:
            self._suspended_at_by_link[link] = time
            self._suspended_at_by_site |= dict.fromkeys(self._sites_by_link.get(link, ()), time)

    def expect_unreported_sites(self, now: float) -> None:
        """A node that still accepts sites may have no link to this leader."""
        self._unreported_at = now

    def complete_handover(self, now: float) -> None:
        """Every node has reported its sites, so each of the others is already reconnecting."""
        lease = self._unknown_site_lease
        if self._unreported_at == _NEVER:
            lease.expires_at = min(lease.expires_at, now + _MAX_CONNECT_SECONDS)

    def suspend_all_links(self, now: float) -> None:
        """The leader was stalled, or no node accepts connections."""
        self._all_suspended_at = self._unreported_at = now
        for lease in (self._unknown_site_lease, *self._leases.values()):
            if now < lease.ends_at:
                self._extend_for_failover(lease, now, now)

    def _get_suspended_at(self, index: int) -> float:
        return max(self._all_suspended_at, self._suspended_at_by_site.get(index, _NEVER))

    @property
    def failover_seconds(self) -> float:
        return min(
            _FAILOVER_FACTOR * self._settings.liveness_timeout_seconds, _MAX_FAILOVER_SECONDS
        )

    def was_failing_over(self, index: int, since: float) -> bool:
        """Whether a node's failure may have delayed the site at or after `since`."""
        return since < self._get_suspended_at(index) + self.failover_seconds

    def is_awaited(self, index: int, now: float) -> bool:
        return index in self._links_by_site or now < self._get_lease(index).ends_at

    def has_timed_out(self, index: int) -> bool:
        """Whether the site is disconnected, and had fallen silent before."""
        return index not in self._links_by_site and self._get_lease(index).follows_timeout

    def list_available_sites(self, now: float) -> set[int]:
        """Include reconnecting sites, or a draw would favor links with short round trips."""
        reconnecting = (index for index, lease in self._leases.items() if now < lease.ends_at)
        return {*self._links_by_site, *reconnecting}

    def has_report(self, index: int) -> bool:
        return index in self._reports

    def expects_report(self, index: int, now: float) -> bool:
        """Whether this leader lacks the site's rates only because of a failover that still runs."""
        return (
            index not in self._reports
            and self.was_failing_over(index, now)
            and self.is_awaited(index, now)
        )

    def has_departed_since(self, index: int, time: float) -> bool:
        return index in self._leases and self._leases[index].departed_at >= time

    def set_report(self, index: int, report: Report) -> None:
        self._reports[index] = report

    def get_report(self, index: int) -> Report:
        return self._reports.get(index, _EMPTY_REPORT)
