# WRONG-42: a failed call, a recovery or a revert admitted a small sample's known outliers

- **Found by:** an independent test of the sites, run by a model. For `recover`, the calibration that SEC-44's fix added caused it.
- **How it showed:** Two of six sites were listed for 20,000-fold updates. After one healthy trainer raised once, or after `recover` or `model revert`, both were counted in every version.
  With one absurd count among four sites, training stopped with `retry_rule`.
- **Cause:** Each of these discarded the limits. The outliers took part in the next calibration, which has no power sums below 7 sites (WRONG-29).
- **Fix:** A recovery, and a revert after an attempt that listed an outlier, keep the limits of the four whole sizes, and such a calibration cannot raise a limit. That also covers the calibration after a repeated version.
  A small sample's failed attempt discards the limits only if it would have failed with every other site present.
- **Still WRONG-29:** a replacement, or a revert without a listed outlier. Keeping the limits at every revert cost an attempt in `test_sizes_of_the_previous_model_do_not_carry_over`.
- **Test:** `tests/deterministic/test_known_outliers.py`. The finder's nine cases pass.
- **Cost:** Below 7 sites, a site above its limit and an absent one can stop training until the latter returns. Beside an outlier, a revert to a version with far larger updates counts as a common jump.
