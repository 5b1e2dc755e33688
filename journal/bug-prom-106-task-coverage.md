# PROM-106: A task continued after the site had closed (partly open)

- **Found by:** A review of the known issues.
- **How it showed:** A site that had accepted a task kept downloading models and computing outside the hours of `--available`.
- **Cause:** The window was checked only at the invitation.
- **Fix:** The downloads and the function end when the window does, and the site withdraws as `unavailable`. A site that already has its result still uploads it, at most a few megabytes, because a withdrawal then would cost an attempt.
- **Cost:** A task that starts shortly before a site closes can lose that site and its group.
- **Test:** `test_site_withdraws_from_a_task_when_its_window_closes`.
- **Open:** One absent site omits its group, which is what keeps two sums from isolating a site (`test_absent_site_costs_no_other_site`).

## The other parts

| Part | Finding |
| --- | --- |
| One absent site omits its group. | If one exact sum holds a whole group and another holds it without one site, their difference is that site's values. A site cannot know that no other sum will follow. So no exact task can count part of a group. |
| Closed sites fill a sample. | No bug. `draw_sample` takes an ineligible site only after all available ones that the organizations' cap admits, an announced site that has closed is replaced, and no attempt opens below `min_survivors` eligible sites. The signed policy fixes the sample's size. The manual now says so. |
| One model's invalid metric withdraws the site for all models. | The alternatives are to score the models on different sites, which voids the comparison and puts part of a group into a sum, or to add zeros, which gives a wrong exact sum. |
| `evaluate_every` skips versions. | It happens only if an evaluation is still open when two more are due. If evaluations stay slower than training, either training waits or versions are skipped. A bounded backlog would cover a short delay, but sites hold only the newest model: each late evaluation would cost every site a whole download, over 5 minutes at 2 Mbps, and so be later still. |

## Two built attempts

**Omit the invalid model instead of withdrawing.** The site left that model's arrays out of its result. The leader counts only the sites with the most common layout, so all models were still scored on the same sites.
Five real sites evaluated a version and a candidate, with `--accept-disclosure`:

| Sites with NaN for the candidate | Unchanged | The attempt |
| --- | --- | --- |
| 5 | Fails, and names the five sites and the cause | Scores the version. The candidate has no metrics and no cause, and the exit code is 0. |
| 3 | Fails, and names the three | Counts those three, and omits the two healthy sites for "other names or shapes". |
| 1 | Counts four, and names the site and the cause | Counts the same four, with that wrong cause. |

It does nothing for a minority, and lets a faulty majority exclude the healthy sites. The layout also tells the coordinator which models failed at a named site, up to 16 bits instead of one. It was discarded.

**A backlog of four evaluations.** The leader opened the oldest due version within four of the newest. The deterministic simulation ran to version 20, with `evaluate_every=1`, a period of 20 s and an evaluator of 50 s:

| Scheduler | Evaluated versions |
| --- | --- |
| Unchanged | 1, 3, 6, 8, 11, 13, 16 |
| The backlog | 1, 2, 3, 4, 7, 9, 12 |

Both evaluate seven versions. The backlog only postpones the first skip, and its results are four versions older, each of a model that the sites no longer hold. It was discarded.
