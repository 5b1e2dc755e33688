"""What private uploads cost, as the parameter rho of zero-concentrated differential privacy.

Rho adds up over any sequence of sums, so one number holds a site's whole history. A sum with the
noise multiplier z costs each of its sites 1 / (2 z^2), and k sites together k^2 times as much.
"""

from secagg.protocol.jobs import JobName
from secagg.protocol.membership import Policy
from secagg.protocol.wire import Count, Document

SPENDING_KEY_PREFIX = "secagg/privacy/"


class SpendingRecord(Document, frozen=True, kw_only=True):
    """The permanent record of one attempt whose sites were asked for private uploads."""

    job: JobName
    attempt: Count
    rho: float
    sites: bytes
    """Packed roster indexes. Each is charged, whether or not its upload arrived."""
    task_run: bytes = b""
    """The digest of a task's attempt, whose number is not unique. Empty for a round."""

    @property
    def key(self) -> str:
        name = f"task-{self.task_run.hex()}" if self.task_run else f"{self.attempt:020d}"
        return f"{SPENDING_KEY_PREFIX}{self.job}/{name}"


def get_upload_rho(policy: Policy) -> float:
    return 0.5 / policy.dp_noise_multiplier**2 if policy.dp_noise_multiplier else 0.0


def count_remaining_uploads(policy: Policy, spent_rho: float) -> int:
    """`policy` must require differential privacy."""
    return int(max(policy.dp_max_rho - spent_rho, 0.0) / get_upload_rho(policy))


def is_budget_spent(policy: Policy, spent_rho: float) -> bool:
    return policy.is_private and count_remaining_uploads(policy, spent_rho) == 0
