# SEC-2: `min_organizations=1` turned the retry rule off

**Found by** an independent test of the protocol, run by a model. Two published models
gave one site's update to 1.9e-5.

**Cause.** The rule counted only organizations, and skipped the check of linear combinations for this policy. With 2, two sites sufficed.

**Fix.** A difference has at least 3 sites under any policy. No combination of the sums may give one site, two sites or, above
`min_organizations=1`, one organization.

**Test.** `test_sums_differ_by_three_sites_under_any_policy` and its neighbors in `tests/protocol/test_retry_rule.py`.

**Cost.** Federations of one or two organizations now leave sites out of a retry, or wait, like any other.
