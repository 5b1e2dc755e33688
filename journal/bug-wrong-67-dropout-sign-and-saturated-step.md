# WRONG-67: a dropout's negative value ended the relative accuracy, and a server step saturated

- **Found by:** Earlier reviews (K14, K15), and an independent test of the round's arithmetic, on real processes.
- **Symptom:** All survivors returned a tensor as nonnegative, but its small values were not within 1%. A step of 10 on float16 values near 30,000 published 65,504, and `load_average` raised.
- **Cause:** The decoder took a tensor's signs from the plan, which includes dropouts. The step was applied whatever its range.
- **Fix:** The decoder checks the floor for the survivors' signs. The plan gives that accuracy to small tensors near zero, and to large ones that have been nonnegative before.
  A tensor that the step could take to its dtype's limit is the plain average in that version, which the manifest states as for variances.
- **Cost:** Small tensors near zero take about 25 more bits a value.
- **Open at first:** A large tensor that no round's reporters have all returned as nonnegative has only the absolute floor. An abort for it lost committed uploads ([LOSS-112](bug-loss-112-negative-dropout-aborts.md)).
  The plan precedes the dropouts, and the bound sum does not count the sites with a negative value. Planning every nonnegative base for 1% triples the first uploads of zero-initialized weights, which slow links cannot afford.
- **Tests:** `test_negative_value_of_a_dropout_leaves_the_relative_accuracy`, `test_tensor_whose_step_could_exceed_the_dtype_is_the_plain_average`.

## Large tensors

The plan need not know who will drop out. If the survivors change a tensor and return it as nonnegative, then at least one reporter has done both. The bound report has one more blinded flag for that.
It replaces both guesses, for small tensors and for earlier rounds, and nothing aborts. No site returns a large tensor of trained weights without a negative value, so zero-initialized weights keep their width.

- **Rejected: counting the sites with a negative value.** With the trailer's signs, the count says more about single sites, and it needs a threshold.
- **One site that returns zeros** would triple everybody's upload. So the flag applies only if four times the mean change can end the base's most negative value.
- **Cost:** One field element for each tensor. A tensor near zero that only some sites return as nonnegative takes about 80 bits. Other small tensors near zero save their 25 bits.
- **Open:** An early plan precedes the flag. It uses the flags of earlier rounds, and its wider margins cover the rest if the links have time. Otherwise only an abort could give the bits, which is LOSS-112.
  `test_negative_dropout_leaves_the_relative_accuracy_under_an_early_plan[1]` is the expected failure.
- **Removed:** Healthy sites do return sparse embeddings without a negative value (PROM-121, PROM-126); see [outlier-medians.md](outlier-medians.md). The first fix is back, with its cost and its open case.
  The expected failures are `test_negative_value_of_a_dropout_leaves_the_relative_accuracy[large]` and both cases of the test under an early plan.
