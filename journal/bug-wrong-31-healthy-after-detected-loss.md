# WRONG-31: `status` was healthy after a detected loss

**Found by.** An independent test of the control tools, run by a model.

**Symptom.** A request made all three replicas quarantine the model of version 0, and `status --check` still passed.

**Cause.** Workers found the damage, but only the core reports it. The core learned of it from the scrub, which can take
days.

**Fix.** A process that quarantines a blob, or can neither read nor fetch one on a replica, creates the empty file
`blobs/ATTEMPT-DIGEST.repair`. Every 5 s the core verifies those blobs, repairs or reports them, and deletes the
requests. A search for `.corrupt` files would list every attempt's directory, and miss deleted files.

**Test.** `test_loss_that_another_process_detects_is_reported_before_the_scrub`.

**Cost.** One listing of `blobs/` every 5 s, and an estimated 200 bytes of the core's memory for each version. The
report lags by 5 s plus the failed fetch. If the disk cannot create the request, only the scrub finds the damage.
