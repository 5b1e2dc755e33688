# HANG-95: sites that missed the target version stop training

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** After a return to version 4, which two of seven sites had missed, the second round aborted with `retry_rule` although all sites were live.

**Cause**, from reading the code. Those sites take the next version as the origin, and report its successor's set. The leader adopted both sets, which differed by one site.

**Open.** One attempt let the leader ignore a set that sites report instead of one from a majority of at least 3. It passed the test below, but the original case
still stalled on real processes, so the reports there are not simply five against two. It was removed, because a wrong choice exposes a site.
Not tried: reporting the sums of an origin that matches only by position as possible sets.

**Test.** `test_two_reports_of_an_adjacent_version_permit_the_equal_set`.
