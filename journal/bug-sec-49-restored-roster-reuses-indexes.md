# SEC-49: after a restore of the authority, a site's stored sets named other sites

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A site enrolled and took part after the backups of the cluster and the authority, which were then restored. Every other site exited with
  `IndexError`. If another site got that index, two sums that differed by two sites counted as equal.
- **Cause:** Sets hold roster indexes, which only an append-only roster preserves. The leader dropped a set beyond the roster, so no waiver covered it.
- **Fix:** A site that replaces its stored roster translates its sets by site ID. A site without an index gets a placeholder from the hash of its ID,
  until it returns. The rule counts it as absent and as no further organization, and the leader adopts such sets. Site IDs in `guard.bin` were
  rejected, because that file is written in every run.
- **Test:** `tests/site/test_roster_indexes.py` and `test_set_with_an_index_beyond_the_roster_is_adopted`. Both of the original cases pass.
- **Cost:** A site that has also lost `roster.bin` keeps its old indexes. If a site is approved again while the base is unchanged, the leader can hold
  both forms of a set, and a waiver may have to be repeated.
