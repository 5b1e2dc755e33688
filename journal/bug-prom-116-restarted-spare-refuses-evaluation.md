# PROM-116: after `config set`, a restarted spare site refused an open scheduled evaluation

- **Found by:** an independent test of the privacy fixes, run by a model.
- **How it showed:** The site logged `policy serial is 1, expected at least 2`, and one dropout failed the evaluation.
- **Cause:** The fix of PROM-112 kept the serial of the invitation only in memory.
- **Fix (protocol):** When a run raises its policy serial, a site stores the former one with the run's verified base version and the time. It accepts that serial for
  evaluations up to that version, for a day beyond the request's timeout, which is the lifetime of a signed request too. `accept-loss` clears these entries.
  This replaces the serial in memory.
- **Why it is safe:** The coordinator could have requested each such evaluation just before that run. It gains only a bounded delay, and no later model.
- **Rejected:** Storing the serial at the invitation. That costs every site a write for each evaluation, and misses a site that joins a run before its invitation.
- **Cost:** At most 64 small entries in `guard.bin`, and no further write.
- **Tests:** `test_spare_group_accepts_an_evaluation_after_a_change_of_the_policy[True]`, and `test_superseded_policy_covers_no_later_version_and_expires`.
