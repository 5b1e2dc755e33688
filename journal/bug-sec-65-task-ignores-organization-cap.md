# SEC-65: a task ignores the cap on one organization

- **Found by:** an independent test of privacy, run by a model.
- **How it showed:** Rounds sampled at most 2 sites of an organization with 6 of 10. A private sum counted all 6, and without their own noise it had 1.80 clip
  norms instead of 2. They also exceeded the colluders that its committee tolerated.
- **Cause:** `derive_task_policy` lifted the cap, but kept the number of colluders.
- **Fix (protocol):** `TaskRequest.covers_organizations` is signed if the job's rounds cover a whole organization, or for a private task if any private job's do.
  Every site then takes the sample's largest organization, from the signed roster, as a lower bound of the colluders c. The threshold and each site's noise follow
  from c, so exact tasks gain too. A sample needs two sites outside that organization, which `min_organizations=3` already implies.
- **Compatibility:** The flag defaults to false, so stored results verify and decode as before. `verify_task` therefore accepts a scheduled request without it,
  but a site refuses to compute one whose policy implies it.
- **Rejected:** A cap on the sample, as in rounds. A task counts whole groups, so it would omit other organizations' sites too, and a sum over all sites is its purpose.
- **Cost:** With 6 of 10 sites, the sum's noise is 3.65 clip norms instead of 2.83, by the formula, and an attempt needs 9 sites instead of 7. A further dropout costs another attempt.
- **Tests:** `test_noise_and_threshold_allow_for_the_largest_organization_of_the_sample` in `tests/protocol/test_task_privacy.py`, and
  `test_scheduled_evaluation_must_cover_the_organizations_that_its_policy_covers` in `tests/site/test_task_duty.py`.
