# PROM-70: `status` was healthy while an oversized state prevented every attempt

- **Found by:** An independent test, run by a model, as a lead.
- **Symptom:** Only `waiting_reason` showed the refusal. It was reproduced on the state machine, not on real processes.
- **Cause:** The scheduler reset the time since which an attempt was due whenever it proposed one, even if the driver refused the proposal.
- **Fix:** That time is reset when the committed `attempt_count` changes. The refusal becomes `attempt_overdue`, like any other long wait.
- **Test:** `test_opening_stays_overdue_until_it_is_committed`.
- **Cost:** None.
