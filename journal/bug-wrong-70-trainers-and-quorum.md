# WRONG-70: missing trainers passed for closed sites, and an unconfirmed leader for healthy

- **Found by:** A review of the known issues, and two leads of an independent test of the clients, run by models.
- **How it showed:**
  1. `status` listed a site that runs only tasks as closed "by its own windows". With too few trainers it said `healthy`.
  2. `status` printed `healthy` beside the warning that no quorum had confirmed its reads.
  3. `Client(timeout_seconds=2)` raised "no replica could answer" while all three replicas ran. Reproduced on real
     processes, with a TCP proxy that stalled the followers' core ports. The dashboard's timeout of 3 s had the same fault.
- **Cause:**
  1. Such a site reported `open_seconds=0`, to stay out of samples.
  2. The verdict ignored whether the reads after the leader's status were confirmed.
  3. A replica waits up to 3.5 s for the leader before it answers from its own state, so a shorter request always timed out.
- **Fix:**
  1. `Report.has_trainer` and the reason `no_trainer`. It is no failure, but such sites no longer count as connected in `too_few_sites`.
  2. The warning `no_quorum`, from the client's count of unconfirmed reads. A flag would stay set in the dashboard's long-lived client.
  3. With a timeout of 4.5 s or less, a request that is unanswered after half of it is also sent without `confirm`. That answer is
     used only if the first request times out.
- **Rejected:** Sending the timeout to the replica, which would wait for half of it. A distant quorum that confirms in the
  second half would then lose to an unconfirmed answer.
- **Cost:** One more request for each slow read under a short timeout. An unpaused job without trainers is now `stalled`.
- **Tests:** in `tests/deterministic/test_status_report.py`: `test_site_without_a_trainer_is_not_listed_as_closed`,
  `test_too_few_trainers_are_a_stall` and `test_leader_that_no_majority_confirms_is_a_warning`. Fault 2 was reproduced only there,
  with a leader whose read of the store hangs. With stalled core ports, `status` already said `stalled`.
