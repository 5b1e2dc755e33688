"""What private uploads cost, as the parameter rho of zero-concentrated differential privacy.

Rho adds up over any sequence of sums, so one number holds a site's whole history. A sum with the
noise multiplier z costs each of its sites 1 / (2 z^2), and k sites together k^2 times as much.
"""

from secagg.protocol.jobs import JobName
from secagg.protocol.membership import Policy
from secagg.protocol.wire import Count, Document

SPENDING_KEY_PREFIX = "secagg/privacy/"
MAX_CHARGED_ABORT_COUNT = 2
"""After this many aborts that have cost budget, a job waits for the operator and a task fails. One
faulty site could otherwise make all others spend their whole budget without a result."""


class SpendingRecord(Document, frozen=True, kw_only=True):
    """The permanent record of one attempt whose sites were asked for private uploads.

    With `own_rhos`, it is of no attempt, and holds sites' own counts; see `account.py`.
    """

    job: JobName
    attempt: Count
    rho: float
    sites: bytes
    """Packed roster indexes. Each is charged, whether or not its upload arrived."""
    task_run: bytes = b""
    """The digest of a task's attempt, whose number is not unique. Empty for a round."""
    task_id: bytes = b""
    own_rhos: tuple[float, ...] = ()
    """For each of `sites`: a lower bound of all that it had spent until this record."""
    epoch: Count = 0
    record_index: Count = 0
    """These two order the records, also those of two histories. Both are 0 in format 4."""

    @property
    def key(self) -> str:
        if self.record_index:
            return f"{SPENDING_KEY_PREFIX}{self.job}/x{self.epoch:020d}-{self.record_index:012d}"
        name = f"task-{self.task_run.hex()}" if self.task_run else f"{self.attempt:020d}"
        return f"{SPENDING_KEY_PREFIX}{self.job}/{name}"


def get_upload_rho(policy: Policy) -> float:
    return 0.5 / policy.dp_noise_multiplier**2 if policy.dp_noise_multiplier else 0.0


def count_remaining_uploads(policy: Policy, spent_rho: float) -> int:
    """`policy` must require differential privacy."""
    return int(max(policy.dp_max_rho - spent_rho, 0.0) / get_upload_rho(policy))


def is_budget_spent(policy: Policy, spent_rho: float) -> bool:
    return policy.is_private and count_remaining_uploads(policy, spent_rho) == 0
