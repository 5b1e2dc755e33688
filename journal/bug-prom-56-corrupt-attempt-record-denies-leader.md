# PROM-56: one corrupt attempt record made `status` deny the leader

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A bit flipped in a single replica's record of an ended attempt. `status` said `stalled` and "no leader answers" for 32 more versions.
- **Cause:** The list of attempts failed as a whole, which `status` took for a missing leader.
- **Fix:** A single replica omits such a record and logs its key. In a larger cluster the read still fails, so that a peer answers it.
- **Test:** `test_corrupt_attempt_record_costs_no_other_one`. The original script passes.
- **Cost:** Only the replica's log names the omitted record.
