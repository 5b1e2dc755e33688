# PROM-95: One faulty site or replica can cost an attempt (open)

- **Found by:** A review of the known issues, and the fault matrix of 0.4.0, in which 29 of 654 cases aborted an attempt or cut off a live site.
- **Cause:** For corrupt report shares, the set of reporting sites is final before the committee decrypts them. The matrix's failures, all with `round_seconds=8`, have not been analyzed.
- **Test:** `test_sender_of_undecryptable_shares_costs_no_attempt`, an expected failure.

## A throttled follower in a round of 8 s

Since the fix of HANG-132, `test_degradation_costs_no_site_in_a_short_round` failed for `slow_down_link` with seed 3. That is 1 of 32 runs over seeds 0 to 15; 0.4.0 fails none.
The fix was kept, because without it one failing leader can stop the cluster.

The follower counts as lost 3.2 s after the fault. That verdict needs another 0.9 s to reach its site over the throttled link, and the phase `shares` has reached its `latest_end` 40 ms earlier.
Before, the site's shares arrived 0.2 s ahead of that limit. `_has_timed_out` ignored a failover at `latest_end`, although the site's upload deadline allows for it.

**Fix:** A connected site that is failing over now gets the extension in the phases `keys`, `shares` and `limits` too. A disconnected one does not, because a new leader takes every dead site for one that is failing over.
The report phase can then start after the upload deadline, where it used to abort at once, so a late one gets a quarter of the remaining time.
`test_silent_link_of_a_missing_site_extends_a_setup_phase` therefore expects 4.0 s instead of 2.88 s.

## Corrupt report shares

A site now restores its reports from its own bundle, and withdraws if that fails; see [self-checks.md](self-checks.md). `test_site_that_finds_its_shares_corrupt_costs_no_attempt` shows it.
A fault that its check repeats, such as a wrong shared secret, still costs an attempt. The tests of that abort, and the expected failure above, switch the check off.
