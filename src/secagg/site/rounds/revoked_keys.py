"""Applies a revocation that a site has seen in one job to its other jobs, and to later rosters.

A guard compares roster serials only within its job, because an honest attempt keeps the roster
with which it opened while another job may already use the next one.

Within an incarnation, a key stays revoked in every later roster. Only an authority restored from
a backup signs two rosters that violate this, and a coordinator may hold both. A later incarnation
may lack a revocation, because a restore of both the cluster and the authority loses it.
"""

from collections.abc import Callable

from secagg.configuration import ClientDirectory, list_stored_jobs
from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.incarnation import INCARNATION_SIZE
from secagg.protocol.membership import Roster

ROSTER_FILE_NAME = "roster.bin"


def _is_same_incarnation(first: Roster, second: Roster) -> bool:
    return first.serial // INCARNATION_SIZE == second.serial // INCARNATION_SIZE


def reject_undone_revocation(stored: Roster, roster: Roster) -> None:
    """Raise if the later of two rosters of one incarnation enrolls a key that the earlier revokes.

    This also refuses an earlier `roster`: the site would not store it, and so not its revocation.
    """
    earlier, later = sorted((stored, roster), key=lambda item: item.serial)
    if _is_same_incarnation(earlier, later) and (keys := earlier.revoked_keys - later.revoked_keys):
        for site in later.sites:
            if site.identity_key in keys:
                raise ProtocolError(
                    f"roster {later.serial} enrolls a key of {site.site_id} that roster "
                    f"{earlier.serial} has revoked; the operator must run `secagg authority sync` "
                    "and repeat the revocation. Only if this error persists, and the federation "
                    f"has returned to an earlier release before, delete each {ROSTER_FILE_NAME} "
                    "under this site's `data`, which makes it forget its stored revocations"
                )


def reject_revoked_keys(
    directory: ClientDirectory,
    job: str | None,
    context: SampleContext,
    parse_roster: Callable[[bytes], Roster],
) -> None:
    """Raise if another job has stored a roster that revokes a key of this run's sample.

    A task belongs to no `job`, and respects the rosters of all.
    """
    for other_job in list_stored_jobs(directory.data_directory):
        if other_job == job:
            continue
        try:
            path = directory.get_job_directory(other_job) / ROSTER_FILE_NAME
            roster = parse_roster(path.read_bytes())
        except (OSError, ProtocolError):  # That job has none yet, or will fetch it again.
            continue
        if roster.serial > context.roster.serial or _is_same_incarnation(roster, context.roster):
            for site in context.sites:
                if site.identity_key in roster.revoked_keys:
                    raise ProtocolError(
                        f"the sample holds a key of {site.site_id} that roster {roster.serial} "
                        f"of job={other_job!r} has revoked"
                    )
