# SEC-60: a site with a new directory passes the retry rule

- **Found by:** an independent test of privacy, run by a model.
- **How it showed:** An attempt opened its vector and aborted. One survivor lost its disk, and returned with other data under a new key, or from the documented
  backup, which omits `guard.bin`. The retry opened the same set, and the two sums differed by exactly that site's update.
- **Cause:** A site compared its result with the stored fingerprint, and took a missing fingerprint for a match.
- **Fix (protocol):** If `ReportRequest.requires_same_result` is set and the site has no fingerprint for the base, it withdraws with the new reason `result_unknown`.
  It stays on the committee, as after `result_changed`. The leader sets the flag only for sites in an opened set, and each of them stored a fingerprint before
  its report, so a missing one is always a lost record.
- **Why a second reason:** After three `result_changed`, the next retry accepts changed results, because they hide each other. Three sites without records may
  hold a single change, so `result_unknown` does not count toward those three. Reusing `result_changed` would have opened the same difference one attempt later.
- **Same kind, also fixed:** A private attempt overwrote the fingerprint of an earlier exact one on the same base. The acceptance of changed results outlasted a
  recovery, and the discovery of further sets from the sites. It now ends in both cases.
- **Cost:** A federation without three spare sites waits for `secagg retry allow` if a survivor of an opened vector loses its guard, even with an unchanged result.
- **A regression:** Sites of 0.1.0 and 0.2.0 stored no fingerprints, so an upgrade during a reveal stopped training; `tests/upgrade/test_released_data.py` showed
  it. The one round that such an upgrade interrupts now accepts changed results, as those releases did.
- **Not covered:** That round, and a dishonest coordinator, which can clear the flag (SEC-10).
- **Tests:** `test_site_without_its_record_repeats_no_opened_set` in `tests/deterministic/test_retries.py`.
