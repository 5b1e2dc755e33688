"""The site's own durable count of its private uploads, over all jobs.

Invariant: an upload is counted before its first byte leaves, and nothing that a coordinator sends
lowers the count. So aborts, reverts and recoveries refund nothing.
"""

import contextlib
import fcntl
from pathlib import Path

from secagg.errors import ConfigurationError, ProtocolError, SecaggError
from secagg.protocol.membership import Policy
from secagg.protocol.privacy.spending import get_upload_rho, is_budget_spent
from secagg.protocol.wire import Document, decode, encode
from secagg.storage.files import CorruptFileError, read_state_file, write_state_file

_FORMAT_VERSION = 4
"""Release 0.4.0 reads it, so a site that returns to that release keeps its count."""


class BudgetSpentError(SecaggError):
    def __init__(self, policy: Policy, upload_count: int) -> None:
        super().__init__(
            f"after {upload_count} private upload(s), another would exceed "
            f"dp_max_epsilon={policy.dp_max_epsilon:g}"
        )


class Spending(Document, frozen=True):
    rho: float = 0.0
    upload_count: int = 0


class PrivacyBudget:
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "privacy-budget.bin"
        self.spending = self._read_spending()
        """As last read. Another job of the site may have raised it since."""

    def _read_spending(self) -> Spending:
        try:
            return decode(read_state_file(self._path), Spending)
        except FileNotFoundError:
            return Spending()
        except (CorruptFileError, ProtocolError) as error:
            raise ConfigurationError(
                f"cannot read {self._path}: {error}. Restore it from a backup; deleting it would "
                "let this site spend its privacy budget again"
            ) from None

    def read_spent_rho(self) -> float:
        """For a report, which an unreadable file must not prevent. `require_budget` raises then."""
        with contextlib.suppress(OSError, ConfigurationError):
            return max(self.spending.rho, self._read_spending().rho)
        return self.spending.rho

    def require_budget(self, policy: Policy) -> None:
        if policy.is_private:
            self.spending = max(self.spending, self._read_spending(), key=lambda item: item.rho)
        if is_budget_spent(policy, self.spending.rho):
            raise BudgetSpentError(policy, self.spending.upload_count)

    def charge_upload(self, policy: Policy) -> None:
        """Return once the upload is durably counted. This blocks."""
        with self._path.with_suffix(".lock").open("wb") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            try:
                self.require_budget(policy)
                rho, count = self.spending.rho, self.spending.upload_count
                spending = Spending(rho + get_upload_rho(policy), count + 1)
                write_state_file(self._path, encode(spending, _FORMAT_VERSION))
                self.spending = spending
            finally:
                fcntl.flock(lock_file, fcntl.LOCK_UN)  # A forked process shares the lock.
