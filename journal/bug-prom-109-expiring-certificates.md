# PROM-109: `status` missed expiring certificates

- **Found by:** An independent test of the clients, run by a model.
- **How it showed:** `status --check` printed `healthy` ten days before the certificates of another operator and of an offline site expired.
- **Cause:** The report checked its caller and the nodes. The leader knows a site's expiry only from a session in its own term.
- **Fix:** In the authority's directory, the report checks every operator of the authority's record.
- **Test:** `test_expiring_certificate_of_another_operator_is_a_warning`.
- **Caused by the fix,** and found by an independent test: a damaged authority suppressed the whole report. It is now one problem of the report (`test_damaged_authority_is_one_problem_of_the_report`).

## Offline sites

- **Fix:** The authority records when each site's newest certificate ends, and the report reads that too. A record of 0.4.0, or a
  restored one, lacks some dates. It then uses the site's signed renewal, or else the earliest possible date, two years after
  version 0, and says so. The leader's warning stays if it names a site that has not installed its renewal.
- **Rejected:** A date in each roster entry would reach every operator and the metrics, but each renewal would sign and send the
  whole roster. Committing the sites' own reports misses a site that is offline for all of its last 30 days.
- **Limit:** Other directories and the metrics still know only the sites of the leader's term. No warning names a site that stays
  offline from before its renewal until its old certificate ends; it needs the file that `renew` wrote.
- **Cost:** About 20 bytes for each site in the authority's state.
- **Tests:** `test_expiring_certificate_of_an_offline_site_is_a_warning`, and `tests/administration/test_site_expiries.py`. The former took
  109 s with rounds back to back, which it does not need, and now takes 6 s. Its faults and its assertion are unchanged.
