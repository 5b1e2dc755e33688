# PROM-72: `disk_filling` ignored the 12 recent whole models

- **Found by:** An independent test, run by a model, as a lead.
- **Symptom:** A new federation with a large model and a low `max_versions` got no warning about a disk that could not hold those versions. This follows from the formula; no disk was filled for it.
- **Cause:** The forecast used a version's size after compaction from version 0 on.
- **Fix:** It reserves each whole model that has yet to accumulate, and one more for the version that is stored before the oldest is compacted.
- **Test:** `test_capacity_includes_the_recent_whole_models`.
- **Cost:** None.
