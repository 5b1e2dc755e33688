# WRONG-79: after dropouts, `privacy report` showed sites above `dp_max_epsilon`

- **Found by:** an independent check of the promises, run by a model.
- **How it showed:** Sites stalled between their report and their upload. The report later showed epsilon 2.42 beside a maximum of 2.2; their own counts were 2.07.
- **Cause:** The ledger charged every site that was asked to upload, but eligibility used the site's own count. Such a site was asked and charged once too often.
- **Fix:** [The account](decision-spending-account.md) decides eligibility from the count that the report shows, and refuses a charge beyond the budget.
- **Cost:** A site loses the budget of an upload that it was asked for and never sent, so the report is an upper bound: 2.07 for an own count of 1.66 in this case,
  which ends one version earlier. A refund from a lower own count would also refund a site with a new directory (SEC-63).
- **Test:** `test_report_stays_within_the_budget_after_a_dropout_before_the_upload` in `tests/protocol/test_spending.py`.
