# WRONG-67: a dropout's negative value ended the relative accuracy, and a server step saturated

- **Found by:** Earlier reviews (K14, K15), and an independent test of the round's arithmetic, on real processes.
- **Symptom:** All survivors returned a tensor as nonnegative, but its small values were not within 1%. A step of 10 on float16 values near 30,000 published 65,504, and `load_average` raised.
- **Cause:** The decoder took a tensor's signs from the plan, which includes dropouts. The step was applied whatever its range.
- **Fix:** The decoder checks the floor for the survivors' signs. The plan gives that accuracy to small tensors near zero, and to large ones that have been nonnegative before.
  A tensor that the step could take to its dtype's limit is the plain average in that version, which the manifest states as for variances.
- **Cost:** Small tensors near zero take about 25 more bits a value.
- **Open:** A large tensor that no round's reporters have all returned as nonnegative has only the absolute floor. An abort for it lost committed uploads ([LOSS-112](bug-loss-112-negative-dropout-aborts.md)).
  The plan precedes the dropouts, and the bound sum does not count the sites with a negative value. Planning every nonnegative base for 1% triples the first uploads of zero-initialized weights, which slow links cannot afford.
- **Tests:** `test_negative_value_of_a_dropout_leaves_the_relative_accuracy` (`large` is expected to fail), `test_tensor_whose_step_could_exceed_the_dtype_is_the_plain_average`.
