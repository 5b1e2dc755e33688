# LOSS-53: One bit in a single replica's state record lost every version after the backup

- **Found by:** An independent test of storage, run by a model.
- **Symptom:** A bit flipped in `secagg/state`, or in its key in SQLite's index. `backup` and `recover` failed, which left only
  `restore`, although every version's record and files were intact.
- **Cause:** A worker serves nothing without the state, and `recover` read it first.
- **Fix:** If the index lacks the key, `recover` rebuilds the index of its copy. If the record is still unreadable, it derives a state:
  the head from the last version record, the last installed roster, the policy of the newest evidence, the settings from the genesis and
  the command log, and the revocations and renewals from the node's files. As after `restore`, the counters jump, training is paused,
  and the leader collects the known sums again. A replica of a larger cluster still refuses, because its peers have the record.
- **Test:** `tests/administration/test_state_rebuild.py`, and `test_training_continues_from_a_rebuilt_state` on real processes.
  The independent test's script passes.
- **Cost:** What only that record held must be repeated: a later policy, by `authority sync`; a revert or replacement without a version
  yet; and settings that the command log lacks. The sum of an open attempt is known only to the sites, as after `restore`.
