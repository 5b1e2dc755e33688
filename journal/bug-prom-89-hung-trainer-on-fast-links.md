# PROM-89: on fast links, a hung trainer cost an attempt

- **Found by:** Two independent tests, of the round's arithmetic and of the record of requests, on real processes.
- **Symptom:** Beside one hung trainer, a new learning rate, a newly trained tensor or the hung site's own weight ended the attempt with `early_plan_mismatch`. The version took two rounds.
- **Cause:** A trainer was awaited until the upload deadline, so the leader always committed an early plan, even for uploads of milliseconds.
- **Fix:** Uploads that the wait has delayed get the extended deadline, which `Run.has_extended_uploads` commits. If they fit it, the plan is measured. See [early-plan-as-last-resort.md](early-plan-as-last-resort.md).
- **Cost:** Such a round ends later by the uploads' duration, at most half of the publication's reserve.
- **What remains (K63):** Beside slow links, a hung trainer cannot be told from a long one. Without a forecast, the leader must either cut off a long trainer or defer the uploads, and it defers.
- **Tests:** `test_hung_trainer_on_fast_links_costs_no_attempt_when_the_updates_jump`, `test_hung_trainer_with_most_of_the_weighted_update_costs_no_attempt`.
