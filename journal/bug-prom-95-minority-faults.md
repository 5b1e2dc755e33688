# PROM-95: One faulty site or replica can cost an attempt (open)

- **Found by:** A review of the known issues, and the fault matrix of 0.4.0, in which 29 of 654 cases aborted an attempt or cut off a live site.
- **Cause:** For corrupt report shares, the set of reporting sites is final before the committee decrypts them. The matrix's failures, all with `round_seconds=8`, have not been analyzed.
- **Test:** `test_sender_of_undecryptable_shares_costs_no_attempt`, an expected failure.
