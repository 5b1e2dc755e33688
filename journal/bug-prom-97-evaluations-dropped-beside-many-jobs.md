# PROM-97: Scheduled evaluations were dropped beside many jobs

- **Found by:** An independent test of the limits and a review of the design, run by models.
- **How it showed:** 8 of 16 jobs never got an evaluation, and the others took the operator's two slots.
- **Cause:** The due jobs were listed once, and each counted as handled before its opening was refused.
- **Fix:** One job is selected at a time, the one that has waited longest, and it stays due if the slots filled meanwhile.
- **Cost:** None.
- **Open:** An evaluation of more than four old versions can make a node rebuild them repeatedly.
- **Test:** `test_each_due_job_gets_an_evaluation_within_the_unreserved_slots`.
