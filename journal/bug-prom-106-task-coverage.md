# PROM-106: A task continued after the site had closed (partly open)

- **Found by:** A review of the known issues.
- **How it showed:** A site that had accepted a task kept downloading models and computing outside the hours of `--available`.
- **Cause:** The window was checked only at the invitation.
- **Fix:** The downloads and the function end when the window does, and the site withdraws as `unavailable`. A site that already has its result still uploads it, at most a few megabytes, because a withdrawal then would cost an attempt.
- **Cost:** A task that starts shortly before a site closes can lose that site and its group.
- **Test:** `test_site_withdraws_from_a_task_when_its_window_closes`.
- **Open:** One absent site omits its group, which is what keeps two sums from isolating a site (`test_absent_site_costs_no_other_site`). Not yet attempted: closed sites can fill a sample, one invalid metric withdraws a site for all models, and `evaluate_every` skips versions.
