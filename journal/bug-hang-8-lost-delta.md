# HANG-8: sites asked for a lost delta for ever

**Found by.** An independent test of recovery and storage, run by a model.

**Symptom.** Every attempt aborted with `too_few_survivors`, although the whole model was served.

**Cause.** A site took every NOT_FOUND for a lagging node, and never changed its plan.

**Fix.** After 8 such answers over at least 2 s, the site plans without that file. If the head's whole model is refused
too, it starts over. `backup` stores that model whole.

**Test.** `tests/integration/test_lost_files.py::test_sites_download_the_whole_model_if_its_delta_is_lost`.

**Cost.** If two nodes in turn lag that long, a site downloads the whole model needlessly.
