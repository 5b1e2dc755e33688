"""The sites that the open phase waits for, as `secagg status` and the dashboard name them."""

from collections import defaultdict

from secagg.protocol.messages import Report
from secagg.protocol.operations import AwaitedGroup, AwaitedSite, AwaitedState
from secagg.protocol.rounds.collection import PhaseCollection
from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.state import Phase

MAX_LISTED_SITE_COUNT = 20
"""For each state, so that the status of a large sample stays small."""


def group_awaited_sites(
    collection: PhaseCollection, presence: Presence, now: float
) -> tuple[AwaitedGroup, ...]:
    """Return the awaited sites by state. In each group, the longest transfer comes first."""
    view = collection.view
    sites_by_state: dict[AwaitedState, list[AwaitedSite]] = defaultdict(list)
    for position in sorted(collection.iterate_awaited(now)):
        index = view.context.sample[position]
        report = presence.get_report(index)
        if collection.has_sent_upload(position):
            state = AwaitedState.COMMITTING
        elif index not in presence.connected:
            state = AwaitedState.RECONNECTING
        else:
            state = _get_activity(collection, report)
        bytes_left, rate = {
            AwaitedState.DOWNLOADING: (report.download_bytes_left, report.download_rate),
            AwaitedState.UPLOADING: (report.upload_bytes_left, report.upload_rate),
        }.get(state, (None, 0))
        entry = view.context.roster.sites[index]
        sites_by_state[state].append(
            AwaitedSite(
                site_id=entry.site_id,
                organization=entry.organization,
                bytes_left=bytes_left,
                seconds_left=round(bytes_left / rate, 1) if bytes_left and rate else None,
            )
        )
    return tuple(
        AwaitedGroup(state, len(sites), _select_slowest(sites))
        for state in AwaitedState
        if (sites := sites_by_state[state])
    )


def _get_activity(collection: PhaseCollection, report: Report) -> AwaitedState:
    run = collection.view.state
    if report.run != run.digest or run.phase not in (Phase.REPORT, Phase.UPLOAD):
        return AwaitedState.ANSWERING
    if report.upload_bytes_left == 0:
        return AwaitedState.COMMITTING
    if report.upload_bytes_left is not None:
        return AwaitedState.UPLOADING
    if report.download_bytes_left:
        return AwaitedState.DOWNLOADING
    return AwaitedState.TRAINING if run.phase is Phase.REPORT else AwaitedState.ANSWERING


def _select_slowest(sites: list[AwaitedSite]) -> tuple[AwaitedSite, ...]:
    return tuple(sorted(sites, key=lambda site: -(site.seconds_left or 0))[:MAX_LISTED_SITE_COUNT])
