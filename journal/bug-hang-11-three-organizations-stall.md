# HANG-11: the retry rule stopped training with 20 of 21 sites live

**Found by** an independent test of scale, run by a model, with organizations of 10, 10 and 1 sites.

**Cause.** The difference and the survivors both needed the third organization's only site. The rule treated an abort that opened only the
trailer like one that opened the vector.

**Fix.** The state records which was opened. After a trailer, the difference spans `min_organizations` organizations if a set permits that,
and otherwise 2. After a vector the rule is unchanged, because any reader sees published sums, and one of two organizations could subtract
its own sites.

**Test.** `test_only_site_of_an_organization_stays_after_a_trailer` in `tests/protocol/test_retry_rule.py`.

**Cost.** In that fallback, a coordinator that colludes with one organization can learn one other site's count and metrics. With fewer than
`min_survivors` + 2 live sites, training still waits: every set would expose the absent site.
