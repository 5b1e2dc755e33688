"""Whether a version may spend accuracy on a coarse delta for slow downlinks.

That decides the tolerance, and with it whether the attempt misses the floor. Sites' reports are
volatile, and a successor has none of a site that has left. So from the plan on, each commit keeps
what its leader knows, and the opening of the vector makes it final.
"""

import dataclasses

from msgspec.structs import replace

from secagg.protocol.rounds.presence import Presence
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.transitions import Proposal
from secagg.protocol.rounds.view import RunView, StateView
from secagg.protocol.wire import list_positions


def has_slow_downloads(view: StateView, run: RunView, presence: Presence, now: float) -> bool:
    if run.state.has_slow_downloads or run.state.phase is Phase.PUBLISH:
        return run.state.has_slow_downloads
    # The presence also keeps the reports of sites that stopped long ago.
    live_sites = {run.context.sample[item] for item in list_positions(run.key_holders)}
    live_sites |= view.next_sample & presence.list_available_sites(now)
    return view.pacing.has_slow_links(map(presence.get_report, live_sites))


def record_slow_downloads(
    proposal: Proposal, view: StateView, presence: Presence, now: float
) -> Proposal:
    """`proposal` must derive from `view`."""
    attempt = proposal.state.attempt
    if attempt is None or view.run is None or not attempt.run.encoding:
        return proposal
    if attempt.run.has_slow_downloads or not has_slow_downloads(view, view.run, presence, now):
        return proposal
    attempt = replace(attempt, run=replace(attempt.run, has_slow_downloads=True))
    return dataclasses.replace(proposal, state=replace(proposal.state, attempt=attempt))
