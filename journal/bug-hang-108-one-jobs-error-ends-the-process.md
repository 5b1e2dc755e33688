# HANG-108: One job's error put the whole replica into a crash loop

- **Found by:** A review of the design, run by a model.
- **How it showed:** A failing `mkdir` of a new job's staging directory made a replica exit 16 times in 20 s.
- **Cause:** The process was the only failure boundary, and a constructor did I/O.
- **Fix:** The constructor does none. `restart_after_errors` restarts one job's loop with a backoff of up to 10 s, on nodes and at sites, and `status` shows `job_error` with the exception's type.
  A site withdraws from that job's runs meanwhile, because its full queue would block the shared connection.
- **The driver** is not restarted, because its state machine holds the sites' presence, which nobody would send again. It repeats the step, serves commands in between, and aborts at the deadline.
  A failed commit, a disk error or a lack of memory still ends the term, because another replica may do better.
- **Not chosen:** Counting the node as lost. An error that follows from the state occurs on every replica, and none would then claim the leadership.
- **Of the same kind:** A standby driver kept all site events of its term, and now keeps each site's latest of each kind. A driver whose model became unavailable served no command,
  and now ends the term after 20 s, so that a standby driver follows. A site without a trainer now retries a version that it could not store.
- **Cost:** A site with one job no longer exits after such an error.
- **Test:** `tests/deterministic/test_job_errors.py` raises in nine loops. The 20 s limit has no test of its own.
