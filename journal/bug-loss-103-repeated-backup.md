# LOSS-103: A site restored from a repeated backup trained from an older or an interrupted call's state

- **Found by:** an independent test of the pending directory, run by a model.
- **Symptom:** The documented `rsync` ran twice into one directory. After a restore, the next call silently loaded the
  state of version 2 instead of 5, or that of an interrupted call.
- **Cause:** A deletion carried meaning, and `rsync -a` copies none. The backup paired one call's pending file with
  another call's marker, which did not name the files that it approved.
- **Fix:** There is one marker for a job, `generations/successful-call.json`. It is emptied instead of deleted, and names
  its call, its directory and each approved digest. A save after the call's return leaves a receipt that binds its digest
  to that marker. An `open-call-N` of 0.4.0 that is older than the newest generation is ignored.
- **Rejected:** `--delete` in the manual helps no other tool, and empties the backup if the site's disk is not mounted.
  Digests in the old marker leave a stale pair valid after its call was rejected, and lose a save at exit.
- **Test:** `tests/site/test_state_generations.py`: `test_repeated_backup_restores_the_state_of_its_last_run`,
  `test_outdated_marker_of_release_0_4_in_a_backup_reverts_nothing`.
- **Cost:** One more small durable write for each call. Such a backup still retains a state file that
  `site state restore 0` deleted, until the trainer saves again.
