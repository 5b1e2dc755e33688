"""Lookup of the run that accepts uploads, for requests from sites and from mirroring peers."""

from secagg.coordinator.follower import Follower
from secagg.protocol.rounds.state import Phase
from secagg.protocol.rounds.view import RunView
from secagg.transport.errors import ErrorCode, RequestError

_VIEW_LAG_SECONDS = 1.0


def find_open_run(follower: Follower, run_digest: bytes) -> RunView | None:
    run = follower.view.run if follower.view else None
    return run if run and run.step == (run_digest, Phase.UPLOAD) else None


async def wait_for_open_run(follower: Follower, run_digest: bytes) -> RunView:
    """Return the run if it accepts uploads. This process may lag the one that invited the site."""

    def is_early() -> bool:
        run = follower.view.run if follower.view else None
        return run is None or run.step in ((run_digest, Phase.KEYS), (run_digest, Phase.SHARES))

    await follower.changed.wait_until(lambda: not is_early(), _VIEW_LAG_SECONDS)
    if (run := find_open_run(follower, run_digest)) is None:
        raise RequestError(ErrorCode.UPLOAD_CLOSED, "the run does not accept uploads")
    return run
