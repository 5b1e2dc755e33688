# PROM-122: the wait for trainers and a failover spent the same reserve

- **Found by:** An independent test of the core, with rounds of 120 s and uploads of 4 s.
- **Symptom:** A trainer hung, or all returned at `context.deadline`, and one replica then fell silent during the uploads. Its sites were cut off as `missed_deadline`, and the attempt aborted with `too_few_survivors`. In virtual time it also happened at 600 s, with uploads of 9 s.
- **Causes:**
  1. Uploads that trainers had delayed could use the first half of the reserve, and a failover got only that same half.
  2. An upload whose reported rate made it shorter than the liveness timeout was never mirrored. That was by design, because repeating it is cheap, but it ignored the deadline. A shaper's burst also overstates the rate: uploads of 3.5 s were taken for 2.2 to 3.0 s.
  3. Below 320 s, the second half of the reserve is shorter than a failover and a publication, whose durations do not shrink with the round.
- **Fix:**
  1. An upload that a late failover delays is awaited until 2.5 publications before the deadline, but at least 1.6 s and one heartbeat interval before it (`get_failover_deadline`).
  2. A short upload is mirrored as far as its repetition would miss the upload deadline, unless it takes under a heartbeat interval or the node is congested.
  3. Short rounds plan their uploads to end up to 2 s earlier (`get_planned_upload_deadline`). An early plan is due that much sooner. Without one, the leader ends its wait for an overdue trainer that much sooner, but only if the other sites' uploads need the time.
- **Cost:** Below 320 s, a trainer that has exceeded `context.deadline` can be cut off up to 2 s earlier, and early plans are slightly more frequent. From 320 s on, the wait for trainers is unchanged. A site that vanishes together with a replica late in the attempt can be awaited longer.
- **Rejected:**
  - Only extending the abort to three quarters of the reserve. It saved the test's hung trainer with 1.3 s to spare, but not its trainers at their deadline, and never a site without which the attempt can publish.
  - A reserve of 10 s for short rounds. It would take 4 s of 54 from every slow link of a 60 s round.
  - Ending every wait earlier by a constant. It only moves the range of upload durations that just fit without a failover.
  - Deferring the uploads if a failover would not fit. That loses an attempt for certain, to avoid a loss that needs a fault.
- **Limit:** By calculation, not reproduced: uploads that just fit after the report of a trainer that kept its deadline, or under an early plan at its last chance, can still end too late for a failover below 320 s. So can uploads between replicas whose publication takes more than a fifth of the reserve.
- **Tests:** `tests/deterministic/test_late_failovers.py`, and the short uploads of `test_mirrored_size`. A sweep of 40 combinations of 60 and 120 s, upload durations, both triggers, and first and later rounds lost no site; one first attempt was deferred, as before.
- **Changed test:** `test_slow_link_of_the_main_job_is_counted_in_consecutive_rounds` runs four rounds instead of three. At 1.2 Mbps the third now just fits, but the fourth shows that PROM-54 remains.
