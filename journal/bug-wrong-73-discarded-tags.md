# WRONG-73: a discarded history's tags overrode the majority's

- **Found by:** An independent test of backups.
- **Symptom:** After a second restore of one backup, a reader loaded a cut-off replica's tag, and then refused the healed cluster.
- **Cause:** Both restores use the same sequence numbers. The reader took the highest, and recorded it without its history.
- **Fix:** Tags use [one read path](decision-current-reads.md). The watermark records the history of its tags, and a confirmed answer of another
  recovery replaces them.
- **Cost:** See the decision.
- **Test:** `test_quorum_replaces_recorded_tags_of_another_restore`, `test_history_that_a_known_recovery_has_ended_is_refused`.
- **Reproduction:** The original script passed with this fix. Since the fix of LOSS-82, its second restore waits, because the empty replica did not
  run during the command. A copy starts that replica first, with the same trigger and check, and passed three times.
