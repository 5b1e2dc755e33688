# SEC-63: a new key or a copied directory gives a site a new budget

- **Found by:** an independent test of privacy, run by a model.
- **How it showed:** With `dp_max_epsilon=4`, sites reached 5.22 after the documented key replacement, or when two copies of a directory ran one job each.
- **Cause:** Only the site's directory enforced the budget. The ledger had the spending of each roster index, but the leader never read it.
- **Fix:** The leader enforces the greater count in draws, at the end of the report phase and in tasks; see [the account](decision-spending-account.md).
  It also omits a site with any spending from an exact task without a waiver, which a new directory no longer refused.
- **Cost:** A site that was asked for an upload and sent none has now lost that part of its budget. Before, only the report counted it.
- **Not covered:** A dishonest coordinator ignores its own count, so the manual says to copy `privacy-budget.bin`.
- **Tests:** `tests/protocol/test_spending.py`, and `test_sites_without_their_own_counts_get_no_new_budget_and_no_exact_task` in `tests/deterministic/test_task_control.py`.
