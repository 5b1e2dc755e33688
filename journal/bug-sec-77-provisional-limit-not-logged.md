# SEC-77: a provisional limit tested a site's size without an error in its log

- **Found by:** An independent test of the fix of PROM-90, on real processes.
- **Symptom:** A site that exceeded provisional limits withheld its answer, and logged that only at INFO. By reading, a coordinator that waived them before the plan left no line, and so could bisect a size unnoticed.
- **Cause:** The line was written when a plan arrived, although the missing answer is what discloses the comparison.
- **Fix:** The site logs an error with the limit as soon as it withholds the answer, once a run.
- **Cost:** A jump that all sites share under an early plan leaves one error at each, which says that no action is needed.
- **Test:** `test_exceeded_provisional_limit_is_logged_once_without_a_plan`.
