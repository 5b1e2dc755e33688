# PROM-134: A queue on the replicas' links stopped the mirrors

- **Found by:** An independent test of placement and pacing, run by a model. It was a regression of 2cbf4935 ([four jobs on full links](four-jobs-on-full-links.md)).
- **How it showed:** Other traffic kept a queue of 110 ms on each replica's link. A replica was killed late in four slow uploads. Its two sites were cut off, and the attempt aborted.
- **Cause:** On a full link, only narrow uploads were mirrored, and only if they were few. That test preceded the one for slack.
- **Fix:** On a full link, every other upload is mirrored as far as its repetition would miss the deadline, which is the rule for short uploads. The finder's script then passed, in one run.
- **Cost:** Late in an attempt, these mirrors use a link that may really be full.
- **Tests:** `test_full_link_still_carries_what_a_site_could_not_repeat_before_the_deadline`. `test_full_link_carries_only_the_mirrors_of_few_narrow_uploads` had demanded the fault at 390 s, and now runs at 200 s, when a repetition still fits.
