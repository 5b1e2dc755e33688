# WRONG-56: after a restore, `privacy report` understates epsilon

- **Found by:** a review of the design and an independent test of the operator's tools, both by models.
- **How it showed:** The report fell from epsilon 7.77 and no rounds left to 2.42 and 7 rounds, although the sites were connected and knew better.
- **Cause:** `restore` dropped the disk's spending records, and the report ignored the sites' own counts. A site's reported count was also cached for each job, so
  it omitted tasks and other jobs.
- **Fix:** `restore` keeps the disk's records. The leader records each own count that exceeds the ledger's, and the report reads both; see
  [the account](decision-spending-account.md). A site reads its count for every report. After any recovery, the report says that lost attempts count only for
  the sites that have connected since.
- **What cannot be known:** The count of a site that has not connected since its records were lost, and which sites shared the lost attempts. An organization is
  charged as if all of its affected sites did, which is the maximum.
- **Tests:** `test_restore_lowers_no_epsilon` in `tests/integration/test_privacy.py`, and `test_report_and_next_leader_have_an_own_count_that_the_ledger_lacked`
  in `tests/deterministic/test_task_control.py`.
