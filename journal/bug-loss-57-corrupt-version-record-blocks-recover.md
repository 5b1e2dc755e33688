# LOSS-57: one corrupt version record of a single replica lost every version after the backup

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** With a bit flipped in the record of version 8, the newest, `recover` and `recover --version 7` failed. The backup had version 4.
- **Cause:** `recover` read every version's record, and failed as a whole.
- **Fix:** It writes the head's record again from the copy in the state. For an earlier corrupt record it names the `--version` that
  keeps everything before it. The checksum error advises `recover` unless a backup has the record.
- **Test:** `test_recover_rewrites_the_newest_version_from_the_state` and `test_recover_keeps_the_versions_before_a_corrupt_one`.
  The original case keeps version 8.

That left the loss of every version after an earlier corrupt record which no backup had. A manifest's time and metrics exist nowhere else.

| Option | Result |
| --- | --- |
| Search for a flipped bit that the successor's link confirms | Built into `recover`, for damage from before the upgrade. It cannot repair a zeroed sector. |
| A file for each manifest | Not built: it needs a second durable write, outside the transaction, and its own deletion in a recovery. |
| A second table in the same transaction | Chosen. Tables share no page. |

- **Second fix:** `record_copies` holds every record except the state and the two logs. An upgrade fills it. The supervisor's check
  compares the tables, and the rebuild of LOSS-55 takes whichever row passes its checksum, so no `recover` is needed.
- **Tests:** `test_recover_keeps_the_versions_after_a_corrupt_one` and the five after it, one of which zeroes each page in turn, and
  `test_restart_repairs_a_corrupt_version_record` on real processes.
- **Cost:** Schema version 3. Those records take twice the space, and the check reads both. A running replica fails reads of the
  record for up to 10 minutes.
- **Limit:** Damage to both copies, or to the file's first page, which has the schema, still needs a backup, as the loss of the disk does.
