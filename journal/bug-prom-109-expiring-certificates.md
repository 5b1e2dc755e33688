# PROM-109: `status` missed expiring certificates (partly open)

- **Found by:** An independent test of the clients, run by a model.
- **How it showed:** `status --check` printed `healthy` ten days before the certificates of another operator and of an offline site expired.
- **Cause:** The report checked its caller and the nodes. The leader knows a site's expiry only from a session in its own term.
- **Fix:** In the authority's directory, the report checks every operator of the authority's record.
- **Test:** `test_expiring_certificate_of_another_operator_is_a_warning`.
- **Open:** Neither the roster nor the authority's record has the expiry of a site's first certificate. `test_expiring_certificate_of_an_offline_site_is_a_warning` is an expected failure.
- **Caused by the fix,** and found by an independent test: a damaged authority suppressed the whole report. It is now one problem of the report (`test_damaged_authority_is_one_problem_of_the_report`).
