# WRONG-30: a buffer hid an update below a tensor's least limit

- **Found by:** an independent test of the averages, run by a model.
- **How it showed:** A 30,000-fold update added noise of deviation 0.05 to weights of deviation 0.02.
- **Cause:** The least limit permitted a change of every value by 4 times the largest one, and a buffer dominated
  the whole norm.
- **First attempt:** For large tensors that factor fell to 1. A smaller update still passed.
- **Fix:** A fourth size, the norm of the floating-point tensors other than statistics, has its own limit. No tensor's
  least limit exceeds it. A head's only trainer is still counted while its whole update is ordinary.
- **Test:** `test_buffer_does_not_hide_an_outlier_below_the_largest_weight` and
  `test_statistic_does_not_hide_a_small_outlier_in_many_tensors` in `tests/protocol/test_outliers.py`.
- **Cost:** A healthy site whose weights change 2,500 times as much as the others' is excluded beside a buffer too.
