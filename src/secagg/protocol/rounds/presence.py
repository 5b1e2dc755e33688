"""The leader's knowledge of which sites are connected, and how long to wait for the others.

Sites are identified by roster index. A link is one worker's connection to the leader.
"""

from collections.abc import Collection
from enum import StrEnum

from secagg.protocol.messages import Report

_EMPTY_REPORT = Report()


class Departure(StrEnum):
    STOPPED = "stopped"
    SILENT = "silent"
    CLOSED = "closed"
    """The site's end sent a FIN without a close frame, as when its process is killed."""
    BROKEN = "broken"
    LINK_LOST = "link_lost"


# In units of `Settings.silence_seconds`. A site that stopped has lost its keys. A silent one has
# already had one unit to reconnect. After a lost link, the site may still have to notice the loss.
_GRACE_BY_DEPARTURE = {
    Departure.STOPPED: 0.0,
    Departure.SILENT: 0.5,
    Departure.CLOSED: 1.0,
    Departure.BROKEN: 1.0,
    Departure.LINK_LOST: 2.0,
}
# A live site whose connection ended returns within a few round trips. The wait for it is limited
# to this fraction of the attempt's age, so that killed sites do not dominate the round. A killed
# site with unread data sends a reset, as a faulty link does, and that link may also lose packets.
_GRACE_AGE_FRACTION = 0.25
_MIN_GRACE_SECONDS_BY_DEPARTURE = {Departure.CLOSED: 0.4, Departure.BROKEN: 6.0}
_RESTART_SECONDS = 3.0
"""The minimum while keys are collected, because a restarted site can still take part."""
_FAILOVER_SILENCES = 1.6
"""From a node's last sign of life until even its idle sites have answered through another node."""


class Presence:
    def __init__(self, silence_seconds: float, now: float, *, is_takeover: bool) -> None:
        self.silence_seconds = silence_seconds
        self.last_arrival_at = now
        self.attempt_opened_at: float | None = None
        self.is_collecting_keys = False
        self._links_by_site: dict[int, set[str]] = {}
        self._sites_by_link: dict[str, set[int]] = {}
        self._reports: dict[int, Report] = {}
        self._departed_at: dict[int, float] = {}
        self._awaited_until: dict[int, float] = {}
        self._departures: dict[int, Departure] = {}
        # A new leader has not heard of any site yet.
        grace = _GRACE_BY_DEPARTURE[Departure.LINK_LOST] if is_takeover else 0.0
        self._unknown_awaited_until = now + grace * silence_seconds
        self._takeover_at = now if is_takeover else float("-inf")
        self._suspected_since: dict[str, float] = {}
        self._displaced_at: dict[int, float] = {}
        # The sites of the previous leader had the length of the election to notice its loss.
        self._all_displaced_at = now - silence_seconds / 2 if is_takeover else float("-inf")

    @property
    def connected(self) -> Collection[int]:
        return self._links_by_site.keys()

    def count_sites(self, link: str) -> int:
        return len(self._sites_by_link.get(link, ()))

    def connect_site(self, link: str, index: int, now: float) -> None:
        if index not in self._links_by_site and index not in self._departed_at:
            self.last_arrival_at = now
        self._links_by_site.setdefault(index, set()).add(link)
        self._sites_by_link.setdefault(link, set()).add(index)

    def disconnect_site(self, link: str, index: int, departure: Departure, now: float) -> None:
        if index not in self._sites_by_link.get(link, ()):
            return
        self._sites_by_link[link].remove(index)
        self._links_by_site[index].remove(link)
        if not self._links_by_site[index]:
            del self._links_by_site[index]
            self._departed_at[index], self._departures[index] = now, departure
            self._awaited_until[index] = now + self._get_grace_seconds(departure, now)

    def _get_grace_seconds(self, departure: Departure, now: float) -> float:
        seconds = _GRACE_BY_DEPARTURE[departure] * self.silence_seconds
        if departure not in _MIN_GRACE_SECONDS_BY_DEPARTURE or self.attempt_opened_at is None:
            return seconds
        limit_seconds = max(
            _GRACE_AGE_FRACTION * (now - self.attempt_opened_at),
            _MIN_GRACE_SECONDS_BY_DEPARTURE[departure],
            _RESTART_SECONDS if self.is_collecting_keys else 0.0,
        )
        return min(seconds, limit_seconds)

    def disconnect_link(self, link: str, now: float) -> None:
        for index in list(self._sites_by_link.get(link, ())):
            self.disconnect_site(link, index, Departure.LINK_LOST, now)
        self._sites_by_link.pop(link, None)
        self._suspected_since.pop(link, None)

    def suspect_link(self, link: str, last_received_at: float) -> None:
        """`link` is silent since `last_received_at`, so its sites may have to change nodes."""
        if self._suspected_since.get(link) != last_received_at:
            self._suspected_since[link] = last_received_at
            self._displaced_at.update(
                dict.fromkeys(self._sites_by_link.get(link, ()), last_received_at)
            )

    def suspect_all_links(self, now: float) -> None:
        self._all_displaced_at = now

    def was_failing_over(self, index: int, since: float) -> bool:
        """Whether a node's failure may have delayed the site's answers at or after `since`."""
        displaced_at = max(self._all_displaced_at, self._displaced_at.get(index, float("-inf")))
        return since < displaced_at + _FAILOVER_SILENCES * self.silence_seconds

    def await_returning_sites(self, departed_since: float, now: float) -> None:
        """Give sites that left during the last attempt a moment to return for the new one."""
        if self._takeover_at >= departed_since:  # Only the previous leader saw some of them leave.
            until = max(self._unknown_awaited_until, now + self.silence_seconds)
            self._unknown_awaited_until = until
        for index, departed_at in self._departed_at.items():
            if departed_at >= departed_since:
                until = max(self._awaited_until[index], now + self.silence_seconds)
                self._awaited_until[index] = until

    def extend_waits(self, now: float) -> None:
        """No node accepts connections, so each awaited site starts its time to reconnect anew."""
        until = now + _GRACE_BY_DEPARTURE[Departure.LINK_LOST] * self.silence_seconds
        if now < self._unknown_awaited_until:
            self._unknown_awaited_until = until
        for index, awaited_until in self._awaited_until.items():
            if now < awaited_until:
                self._awaited_until[index] = until

    def is_awaited(self, index: int, now: float) -> bool:
        return index in self._links_by_site or now < self._awaited_until.get(
            index, self._unknown_awaited_until
        )

    def list_available_sites(self, now: float) -> set[int]:
        """Include reconnecting sites, or a draw would favor links with short round trips."""
        reconnecting = (index for index, until in self._awaited_until.items() if now < until)
        return {*self._links_by_site, *reconnecting}

    def has_departed_since(self, index: int, time: float) -> bool:
        return self._departed_at.get(index, float("-inf")) >= time

    def has_lost_connection_since(self, index: int, time: float) -> bool:
        """Whether the site departed in a way that the network alone can cause."""
        is_deliberate = self._departures.get(index) in (Departure.STOPPED, Departure.CLOSED)
        return self.has_departed_since(index, time) and not is_deliberate

    def set_report(self, index: int, report: Report) -> None:
        self._reports[index] = report

    def get_report(self, index: int) -> Report:
        return self._reports.get(index, _EMPTY_REPORT)
