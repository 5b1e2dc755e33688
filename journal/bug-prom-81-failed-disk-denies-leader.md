# PROM-81: `status` denied a leader whose disk had failed

- **Found by:** A model, with a disk that returned EIO.
- **Symptom:** After a shutdown of a single replica's ext4 file system, `status` named the leader, and also said "no leader answers", "start or reconnect a
  majority" and "0 of None connected". With three replicas, the report was correct.
- **Cause:** As in PROM-56, `status` took any failed read for a missing leader, here that of the roster.
- **Fix:** A read that fails after the leader's answer is reported as `storage_unknown`, whose remedy names the disks. The verdict stays `stalled`,
  because the report is incomplete.
- **Test:** `test_failed_read_after_the_leaders_answer_is_not_reported_as_no_leader`. The original case passes.
- **Cost:** None.
