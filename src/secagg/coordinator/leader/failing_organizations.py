"""The organizations whose sites are connected, but which one version after another leaves out."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from secagg.protocol.membership import Roster
from secagg.protocol.operations import VOLUNTARY_EXCLUSIONS, AttemptRecord, Exclusion
from secagg.protocol.wire import unpack_indexes

MIN_MISSED_VERSION_COUNT = 3
_IGNORED_EXCLUSIONS = (
    Exclusion.NOT_CONNECTED,
    Exclusion.DISCONNECTED,
    Exclusion.RETRY_RULE,
    Exclusion.MISSED_FLOOR,
    Exclusion.DUPLICATE_IDENTITY,
    Exclusion.FROZEN_PART_PENDING,
    *VOLUNTARY_EXCLUSIONS,
    Exclusion.PRIVACY_BUDGET,
    Exclusion.WRONG_TRAINER_VERSION,
)
"""Dropouts, retries and closed sites are routine, and the others are problems of their own."""


class FailingOrganizations:
    """The counts are volatile, so each leader starts anew."""

    def __init__(self) -> None:
        self._missed_counts: Counter[str] = Counter()
        self._last_exclusions: dict[str, dict[int, Exclusion]] = {}

    def record_attempt(self, record: AttemptRecord, sample: Iterable[int], roster: Roster) -> None:
        if record.version is None:
            return
        reasons = {
            index: reason
            for reason, indexes in record.exclusions.items()
            for index in unpack_indexes(indexes)
        }
        exclusions: dict[str, dict[int, Exclusion]] = defaultdict(dict)
        for index, reason in reasons.items():
            if reason not in _IGNORED_EXCLUSIONS:
                exclusions[roster.sites[index].organization][index] = reason
        self._missed_counts.update(exclusions.keys())
        self._last_exclusions |= exclusions
        for index in set(sample) - reasons.keys():
            del self._missed_counts[roster.sites[index].organization]

    def list_exclusions(self, roster: Roster) -> dict[int, Exclusion]:
        """Return the reasons of the failing organizations' last sampled sites, by roster index."""
        return {
            index: reason
            for organization, missed_count in self._missed_counts.items()
            if missed_count >= MIN_MISSED_VERSION_COUNT
            for index, reason in self._last_exclusions[organization].items()
            if roster.is_enrolled(index)
        }
