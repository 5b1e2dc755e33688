# LOSS-92: a mismatch of an early plan lost the upload of a site that had left

- **Found by:** A review of early plans (K6), and an independent test of the round's arithmetic, on real processes.
- **Symptom:** A site was killed after `upload stored`. The attempt aborted with `early_plan_mismatch`, and the retry lacked the site. Unequal links and a 20-fold jump sufficed, or a bias that crossed zero.
- **Cause:** The leader planned early whenever that saved 15 s. The plan had no margin for a sign or a tensor's first change, and only 3 to 11 times for growth.
- **Fix:** An early plan is a last resort, covers signs and new tensors, and spends spare time on wider margins. See [early-plan-as-last-resort.md](early-plan-as-last-resort.md), which also shows why a change beyond the margins still loses such an upload.
  A site now logs `upload stored` under either plan.
- **Cost:** Rounds whose trainers take 3 to 5.5 minutes beside 2 Mbps links last up to 170 s longer, within the period.
- **Tests:** `test_plan_is_measured_while_it_counts_every_site`, `test_site_that_leaves_after_its_early_upload_is_counted_despite_a_jump`, `test_default_margins_cover_small_tensors`,
  `test_wider_margins_accept_what_the_default_ones_reject`. What remains is the expected failure `test_site_that_leaves_after_its_early_upload_is_counted_despite_any_jump`.

## Two further options for the remainder

- **Open the early uploads alone, and add the late sites under a measured plan.** That is a sum over a subgroup of the survivors. It also fails if the early sites shared the jump.
- **Let a site withhold an upload that exceeds the plan's range.** It is then never told `upload stored`, but whether it uploads would test its update against the plan.
  It would not help a site that is within the range while the sum is not, nor a fall.

Neither evades the argument that w bits serve a range of 2^(w - 20), so neither was built.
