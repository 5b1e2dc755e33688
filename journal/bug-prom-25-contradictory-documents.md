# PROM-25: The documents contradict each other or the promises

- **Found by:** A review of the documents, run by a model, which listed 27 contradictions.
- **Symptom:** For example, P7 promises to name a faulty site, but a failed checksum names none.
- **Cause:** Limits were documented on other pages than the promises that they break.
- **Fix:** Partial. Text that misdescribed right behavior was corrected: short outages, the sample's cap, control connections,
  status and exit codes, calibrations, phases, repeated training and actions at sites. No change of the product was tried for these:
  a dishonest coordinator can isolate an update; P3 covers a run, not a round; two sums give that of a subgroup; `error_bound` exceeds the
  statistical floor; P7 omits failed checksums and factors below 10,000.
- **Command log:** A restore lost the records after its backup, even if the replica's store had them. It now reads them from a
  private copy of that store, which costs one more start of etcd, and continues without them if the store is unreadable. Records
  that were only on lost or other disks are lost with those disks, like versions. `test_restore_keeps_the_command_log_and_undoes_no_revocation`
  shows it; it was also run with three replicas, and with zeroed, truncated and overwritten stores.
- **Test:** `tests/deterministic/test_promise_limits.py` has an expected failure for each part below. No fix was built for them.

| Part | The test shows | Why it stays |
| --- | --- | --- |
| A failed checksum names no site | A site that flips a bit while masking aborts three attempts in a row, and no record names it. | Only the sum can be checked. Naming the site needs a proof in each upload, which changes the wire format, or a search over many more sums on one base, each of which the retry rule restricts. |
| P3 covers a run | A site is late for an aborted attempt and survives the retry, so both kinds of its shares are revealed in one round. | The shares are of independent keys, and unmask no upload. Barring that site until the round ends would stop training once fewer than `min_survivors` sites remain. |
| `error_bound` exceeds the floor | At 600 sites the error is within 1e-5 M, and the bound is not. | The bound covers all sites rounding the same way. A smaller one would be false for that case; meeting the floor with it costs over two bits a value, or the headroom for a jump. |

## A site that keeps corrupting its vector

After a failed checksum, sites check their own uploads; see [self-checks.md](self-checks.md). `test_site_with_a_faulty_kernel_names_itself` shows it.
The first row above remains for a fault that this check misses, so its test switches the check off.
