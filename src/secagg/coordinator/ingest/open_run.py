"""A worker's lookup of the run that accepts uploads, for requests from sites and from peers."""

from secagg.coordinator.follower import Follower
from secagg.protocol.rounds.view import RunView
from secagg.transport.errors import ErrorCode, RequestError


def find_open_run(follower: Follower, run_digest: bytes) -> RunView | None:
    run = follower.view.run if follower.view else None
    return run if run and run.state.digest == run_digest and run.state.encoding else None


async def wait_for_open_run(follower: Follower, run_digest: bytes) -> RunView:
    """Return the run once it has slots. This process may lag the one that invited the site."""

    def is_early() -> bool:
        run = follower.view.run if follower.view else None
        return run is None or (run.state.digest == run_digest and not run.state.encoding)

    await follower.changed.wait_until(lambda: not is_early(), 2 * follower.links.tick_seconds)
    if (run := find_open_run(follower, run_digest)) is None:
        raise RequestError(ErrorCode.UPLOAD_CLOSED, "the run does not accept uploads")
    return run
