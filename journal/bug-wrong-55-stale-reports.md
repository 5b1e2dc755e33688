# WRONG-55: a cut-off replica answered reports with old values

- **Found by:** An independent test of the operator's tools.
- **Symptom:** `privacy report` showed epsilon 1.66 instead of 4.23. `task get` and `evaluations` omitted confirmed results. None warned.
- **Cause:** Reads of records took the first answer.
- **Fix:** Spending, tasks, attempts, the audit log and a backup's newest entry use [one read path](decision-current-reads.md). A command warns even
  if it then fails.
- **Cost:** See the decision.
- **Test:** `test_quorum_answers_every_read_beside_a_cut_off_replica`, `test_failing_command_warns_without_a_quorum`.
