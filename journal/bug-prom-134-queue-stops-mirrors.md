# PROM-134: A queue on the replicas' links stopped the mirrors

- **Found by:** An independent test of placement and pacing, run by a model. It was a regression of 2cbf4935 ([four jobs on full links](four-jobs-on-full-links.md)).
- **How it showed:** Other traffic kept a queue of 110 ms on each replica's link. A replica was killed late in four slow uploads. Its two sites were cut off, and the attempt aborted.
- **Cause:** On a full link, only narrow uploads were mirrored, and only if they were few. That test preceded the one for slack.
- **A fix that failed:** Mirror only what a repetition could not send before the upload deadline. It passed the finder's script once. In a second independent test it failed twice, because the commit and the publication on the same full links then overran.
- **Fix:** A full link carries the mirrors of slow uploads as far as 0.4.0 did under congestion, which is up to the phase's expected end. The script passed in two of two runs.
- **Cost:** These mirrors use a link that may really be full. [Four jobs](bad-day.md#four-jobs-again) cut off no site with them in one run.
- **Tests:** `test_full_link_carries_all_that_a_slow_site_could_not_repeat_by_the_expected_end`. `test_full_link_carries_only_the_mirrors_of_few_narrow_uploads` had demanded the fault, and now uses sites that have time for a repetition.
