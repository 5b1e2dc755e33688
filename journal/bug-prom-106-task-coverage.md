# PROM-106: A task continued after the site had closed (partly open)

- **Found by:** A review of the known issues.
- **How it showed:** A site that had accepted a task kept downloading models and computing outside the hours of `--available`.
- **Cause:** The window was checked only at the invitation.
- **Fix:** The downloads and the function end when the window does, and the site withdraws as `unavailable`. A site that already has its result still uploads it, at most a few megabytes, because a withdrawal then would cost an attempt.
- **Cost:** A task that starts shortly before a site closes can lose that site and its group.
- **Test:** `test_site_withdraws_from_a_task_when_its_window_closes`.
- **Open:** One absent site omits its group, which is what keeps two sums from isolating a site (`test_absent_site_costs_no_other_site`).

## The other parts

These were analyzed, and nothing was built.

| Part | Finding |
| --- | --- |
| One absent site omits its group. | If one exact sum holds a whole group and another holds it without one site, their difference is that site's values. A site cannot know that no other sum will follow. So no exact task can count part of a group. |
| Closed sites fill a sample. | No bug. `draw_sample` takes an ineligible site only after all available ones that the organizations' cap admits, an announced site that has closed is replaced, and no attempt opens below `min_survivors` eligible sites. The signed policy fixes the sample's size. The manual now says so. |
| One model's invalid metric withdraws the site for all models. | The alternatives are to score the models on different sites, which voids the comparison and puts part of a group into a sum, or to add zeros, which gives a wrong exact sum. |
| `evaluate_every` skips versions. | It happens only if an evaluation is still open when two more are due. If evaluations stay slower than training, either training waits or versions are skipped. A bounded backlog would cover a short delay, but sites hold only the newest model: each late evaluation would cost every site a whole download, over 5 minutes at 2 Mbps, and so be later still. |
