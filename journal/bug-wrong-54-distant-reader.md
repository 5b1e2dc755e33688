# WRONG-54: a distant reader kept a cut-off replica's old tag

- **Found by:** Independent tests of the clients and of backups.
- **Symptom:** At a round trip of 200 ms, `--follow`, `model get` and `Client` kept a tag that had been rolled back. `model tag` denied published
  versions.
- **Cause:** After the first answer, the other replicas had 0.5 s, and tags did not say whether their replica had a quorum.
- **Fix:** Heads and tags use [one read path](decision-current-reads.md). `model tag` and `model untag` accept only confirmed answers.
- **Cost:** See the decision.
- **Test:** `test_distant_quorum_outranks_a_near_replica`, `test_tag_change_denies_nothing_without_a_quorum`,
  `test_quorum_answers_every_read_beside_a_cut_off_replica`.
