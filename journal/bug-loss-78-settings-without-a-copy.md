# LOSS-78: `recover` from the record copies loses the settings

- **Found by:** An independent test of LOSS-70's fix, run by a model.
- **Symptom:** With both root pages zeroed, `round_seconds` returned to its initial value, and the next backup stored that.
- **Cause:** Neither the state record nor the command log had a second copy.
- **Same mistake elsewhere:** The command log was lost too. Any rebuilt state also lacks a pending revert or replacement, the size limits with
  their listed outliers, and, until `authority sync`, a policy that no version has used. Revocations come from the node's own file. Every
  `recover` pauses training and drops the waivers on purpose.
- **Fix:** `record_copies` holds every record except the attempt log. A restart or the periodic check now repairs a corrupt state record
  without `recover`, which derives the state from other records only if both copies are corrupt.
- **Rejected:** Writing `secagg/restored-settings` with each `ChangeSettings`. It covers only the settings, misses those from before the
  upgrade, and needs a new kind of write in a proposal, whose records must be absent.
- **Cost:** Each commit writes the state twice, with no further fsync. The median CPU time of 30 commits on a loaded machine rose from 1.5 to
  2.1 ms for a state of 4 kB, and from 7.9 to 11.7 ms for 900 kB.
- **Tests:** `test_rebuild_from_the_copies_keeps_the_settings`, `test_rebuild_from_the_copies_keeps_the_pending_base_and_the_command_log`
  and `test_scrub_repairs_the_state_from_its_copy`. The original case passes on real processes.
