# PROM-75: The dashboard replaced its curves a second after loading

- **Found by:** A model's run of `test_page_works_by_touch_and_by_keyboard` on a busy machine.
- **Symptom:** Sending keys to a curve raised `ElementNotInteractableException`.
- **Cause:** The first poll drew the curves 751 pixels wide. The scrollbar then appeared, so the second poll replaced them at 741.
  Replacing the element every 150 ms gave the same exception in 11 of 40 tries. The test itself did not fail again in 23 runs on two busy cores.
- **Fix:** `scrollbar-gutter: stable`.
- **Cost:** A short page is narrower by the scrollbar's width.
- **Test:** `test_scrollbar_does_not_change_the_width_of_the_curves`.
