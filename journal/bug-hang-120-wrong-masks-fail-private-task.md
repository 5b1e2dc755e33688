# HANG-120: One site with wrong masks failed every private task (partly open)

- **Found by:** A review of differential privacy for tasks.
- **How it showed:** Both attempts failed their checksum. The task failed, named no site, and cost every other site two uploads.
- **Cause:** Only the sum has a checksum, and isolating one of five parts needs up to seven attempts. A private task has two.
- **Fix:** The site finds the fault, because only it can check its upload. A known-answer test before the shares finds a defective build before anyone is charged. Removing the masks of the real upload, with newly derived seeds, finds wrong seeds and corrupt memory before that site is charged. If exactly one site's shares restore no secret although a spare member answered, the leader names it, and the second attempt omits it.
- **Cost:** A site computes its masks twice. Among 2,400 sites that adds 12 ms of key exchanges, and 0.3 s for 100,000 values. The known-answer test takes 2 ms. Wrong shares still cost the others a second upload.
- **Tests:** `test_site_that_masks_wrongly_does_not_fail_a_private_task` and `test_site_whose_upload_is_corrupt_withdraws_without_a_charge`. Three earlier tests that replace `mask_data` now switch these checks off, so that they still reach the leader's checksum and the site's noise.
- **Open:** A site that lies, or a defect that passes both tests. A checksum for each group would disclose a function of that group's sum, which has too little noise. A trial attempt on zeros with disclosed keys would cost the leader 2,400 times 12 ms, and a lying site would pass it too. Only proofs of correct masking would name such a site.
