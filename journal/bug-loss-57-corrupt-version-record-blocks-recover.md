# LOSS-57: one corrupt version record of a single replica lost every version after the backup

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** With a bit flipped in the record of version 8, the newest, `recover` and `recover --version 7` failed. The backup had version 4.
- **Cause:** `recover` read every version's record, and failed as a whole.
- **Fix:** It writes the head's record again from the copy in the state. For an earlier corrupt record it names the `--version` that
  keeps everything before it. The checksum error advises `recover` unless a backup has the record.
- **Test:** `test_recover_rewrites_the_newest_version_from_the_state` and `test_recover_keeps_the_versions_before_a_corrupt_one`.
  The tester's case keeps version 8.
- **Cost:** None. As in LOSS-47, an earlier record of which no copy exists cannot be replaced, so `recover` must end the chain before it.
- **Remainder:** That case stays open, and `test_recover_keeps_the_versions_after_a_corrupt_one` is expected to fail. The manifest's time
  exists nowhere else. A single flipped bit could be searched for and confirmed by the successor's link, which was not built.
