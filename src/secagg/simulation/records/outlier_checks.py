"""Checks of P7: a buggy site never enters a version, costs no attempt and is named."""

import math
from collections.abc import Collection, Iterator

from secagg.protocol.operations import Exclusion
from secagg.protocol.wire import unpack_indexes
from secagg.simulation.records import history as events
from secagg.simulation.records.history import History


def check_outliers(history: History, excused_attempts: Collection[int]) -> Iterator[str]:
    """`excused_attempts` may abort for a cause other than a buggy site."""
    yield from _check_sums(history)
    yield from _check_exclusions(history)
    yield from _check_aborts(history, excused_attempts)


def _check_sums(history: History) -> Iterator[str]:
    uploads = [item for item in history.list_events(events.UploadStarted) if item.is_buggy]
    for audit in history.list_events(events.VersionAudited):
        for upload in uploads:
            if upload.run == audit.run and upload.site in audit.survivors:
                yield f"version {audit.version} includes the buggy update of site {upload.site}"
    opened_runs = {
        item.run for item in history.list_events(events.SharesRevealed) if item.opens_vector
    }
    for proposal in history.list_events(events.SurvivorsProposed):
        for upload in uploads:
            if upload.run == proposal.run in opened_runs and upload.site in proposal.survivors:
                yield (
                    f"the vector of run {upload.run.hex()} was revealed with the buggy update of "
                    f"site {upload.site}"
                )


def _check_exclusions(history: History) -> Iterator[str]:
    """A site that dropped out, or whose training ended after the cutoff, could not withdraw."""
    records = {record.attempt: record for record in history.list_records() if record.version}
    dropped = {(item.attempt, item.site) for item in history.list_events(events.SiteDropped)}
    for bug in history.list_events(events.BuggyUpdateProduced):
        record = records.get(bug.attempt)
        if (
            record
            and (bug.attempt, bug.site) not in dropped
            and bug.time < (record.upload_cutoff_at or math.inf)
            and bug.site not in unpack_indexes(record.exclusions.get(Exclusion.OUTLIER, b""))
        ):
            yield f"attempt {bug.attempt} does not name the buggy site {bug.site} as an outlier"


def _check_aborts(history: History, excused_attempts: Collection[int]) -> Iterator[str]:
    attempts = {bug.attempt for bug in history.list_events(events.BuggyUpdateProduced)}
    for record in history.list_records():
        if record.abort_reason and record.attempt in attempts.difference(excused_attempts):
            yield f"buggy sites cost attempt {record.attempt} ({record.abort_reason})"
