"""What each site has spent: the greater of its own count and the ledger's, by roster index.

Neither count suffices. A site's own is lost with its directory, and a copy of the directory splits
it. The ledger's loses the attempts that follow a restored backup. So the leader charges every
attempt here before it requests an upload, and records each own count that exceeds the ledger's.

An own count is a lower bound and not an increment. Records that a later restore brings back are
therefore not counted twice.
"""

import itertools
from collections import Counter
from collections.abc import Iterable

from msgspec.structs import replace

from secagg.protocol.jobs import DEFAULT_JOB
from secagg.protocol.membership import Policy
from secagg.protocol.privacy.spending import SpendingRecord, is_budget_spent
from secagg.protocol.wire import pack_indexes, unpack_indexes

MAX_OWN_COUNTS_PER_SITE = 8
"""For each leader, so that a faulty site cannot fill the ledger. Later counts stay in memory."""
_MAX_OWN_COUNTS_PER_RECORD = 10_000
_ROUNDING_FACTOR = 1 + 1e-9
"""A site and the leader may add the same costs in different orders."""


class SpendingAccount:
    """All jobs and tasks of one leader share it. The caller commits each record that it returns."""

    def __init__(self, records: Iterable[SpendingRecord] = (), epoch: int = 0) -> None:
        """`records` are the ledger's, and `epoch` is the leader's."""
        self._epoch = epoch
        self._record_index = 0
        self._rhos: dict[int, float] = {}
        self._task_attempt_counts: Counter[bytes] = Counter()
        self._unrecorded_indexes: set[int] = set()
        self._own_record_counts: Counter[int] = Counter()
        for record in sorted(records, key=lambda item: (item.epoch, item.record_index)):
            self._apply_record(record)

    def get_rho(self, index: int) -> float:
        return self._rhos.get(index, 0.0)

    def is_budget_spent(self, policy: Policy, index: int) -> bool:
        return is_budget_spent(policy, self.get_rho(index))

    def count_task_attempts(self, task_id: bytes) -> int:
        """Return how many attempts of the task were charged, under all leaders."""
        return self._task_attempt_counts[task_id]

    def charge_attempt(self, record: SpendingRecord, policy: Policy) -> SpendingRecord | None:
        """Return the record to commit. If any of its sites lacks the budget, charge none."""
        if any(self.is_budget_spent(policy, index) for index in unpack_indexes(record.sites)):
            return None
        return self._append_record(record)

    def add_own_count(self, index: int, rho: float) -> None:
        if rho > self.get_rho(index) * _ROUNDING_FACTOR:
            self._rhos[index] = rho
            if self._own_record_counts[index] < MAX_OWN_COUNTS_PER_SITE:
                self._unrecorded_indexes.add(index)

    def take_own_counts(self) -> SpendingRecord | None:
        """Return the record of the sites whose spending exceeds the ledger's, if there are any."""
        indexes = sorted(itertools.islice(self._unrecorded_indexes, _MAX_OWN_COUNTS_PER_RECORD))
        if not indexes:
            return None
        self._unrecorded_indexes.difference_update(indexes)
        self._own_record_counts.update(indexes)
        return self._append_record(
            SpendingRecord(
                job=DEFAULT_JOB,
                attempt=0,
                rho=0.0,
                sites=pack_indexes(indexes),
                own_rhos=tuple(map(self.get_rho, indexes)),
            )
        )

    def _append_record(self, record: SpendingRecord) -> SpendingRecord:
        record = replace(record, epoch=self._epoch, record_index=self._record_index + 1)
        self._apply_record(record)
        return record

    def _apply_record(self, record: SpendingRecord) -> None:
        self._record_index = max(self._record_index, record.record_index)
        if record.task_id:
            self._task_attempt_counts[record.task_id] += 1
        own_rhos = record.own_rhos or itertools.repeat(0.0)
        for index, own_rho in zip(unpack_indexes(record.sites), own_rhos, strict=False):
            self._rhos[index] = max(self.get_rho(index) + record.rho, own_rho)
