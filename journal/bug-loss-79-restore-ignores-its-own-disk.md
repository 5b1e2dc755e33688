# LOSS-79: `restore` does not compare the backup with its own replica's disk

- **Found by:** A model's reading of `restore`, then reproduced on real processes.
- **Symptom:** Two of three disks were lost. The operator kept a peer running, as the manual asks for the comparison, and restored version 1
  on the replica that had version 2. Version 2 moved to `data/replaced-TIME`, and no output named it.
- **Cause:** Only peers were compared, and the chosen replica must be stopped.
- **Fix:** `restore` already opens a copy of its store for the command log, and now counts the later versions there. If any exists, it refuses and
  names `recover`, unless every replica is stopped and `--yes` is passed.
- **Rejected:** Refusing in that case too. It is the procedure of 0.2.0, and the documented way to discard versions on purpose, so scripts would break.
  `restore --yes` on a single replica therefore still discards later versions, and now prints their count.
- **Cost:** An interactive restore that discards versions must be repeated with `--yes`. A store that cannot be opened is not compared.
- **Tests:** The two `..._keeps_the_later_versions_of_its_own_disk` in `test_restore.py`.

An independent test of that fix, run by a model, found that one flipped bit in an unapplied log entry skipped the comparison, because etcd exited on the
copy. `restore` now truncates that copy's log as `recover` does. `test_log_bit_costs_no_other_command[restore-1-False]` shows that it reads
such a store, and the original case passes.
