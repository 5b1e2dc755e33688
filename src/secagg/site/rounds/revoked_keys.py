"""Applies a revocation that a site has seen in one job to its other jobs.

A guard compares roster serials only within its job, because an honest attempt keeps the roster
with which it opened while another job may already use the next one.
"""

from collections.abc import Callable

from secagg.configuration import ClientDirectory, list_stored_jobs
from secagg.errors import ProtocolError
from secagg.protocol.descriptor import SampleContext
from secagg.protocol.membership import Roster

ROSTER_FILE_NAME = "roster.bin"


def reject_revoked_keys(
    directory: ClientDirectory,
    job: str | None,
    context: SampleContext,
    parse_roster: Callable[[bytes], Roster],
) -> None:
    """Raise if another job has stored a later roster that revokes a key of this run's sample.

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
        if roster.serial > context.roster.serial:
            for site in context.sites:
                if site.identity_key in roster.revoked_keys:
                    raise ProtocolError(
                        f"the sample holds a key of {site.site_id} that roster {roster.serial} "
                        f"of job={other_job!r} has revoked"
                    )
