# SEC-52: an early release defeats the possible sets

**Found by** an independent test, run by a model, of the retry rule.

**Symptom.** With 16 sites, staging space for four uploads and a scaled, renamed replacement, a late dropout's update followed with a relative error of 0.03.

**Cause.** To free space, the leader releases held uploads as if every site will upload. A possible set forbids no sum, so the round continues after the dropout.

**Open.** No fix was tried. An early decision could prefer the difference to the equal set. The test calls the search as the upload planner does.

**Test.** `test_dropout_after_an_early_release_exposes_no_site`.
