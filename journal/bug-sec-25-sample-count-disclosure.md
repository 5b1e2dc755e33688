# SEC-25: the coordinator can learn a site's sample count (partly open)

- **Found by:** a review of the code and documents, run by a model.
- **How it showed:** A metric that exactly one site reports or omits gave the coordinator that site's count. So does a
  tensor that one site changes. A lying coordinator can also search for it with size limits, in about 20 attempts.
- **Cause:** The weighted mean over a metric's reporters needs the sum of their weights, and a withdrawal is visible.
- **Fix, for metrics:** The participants agree on a key that the coordinator does not know, within the shares phase, and
  multiply the weights by a factor from it. Noise of 2^-52 keeps the total from being the mean's exact denominator.
- **Tried and dropped:**
  - Noise of 2^-30 also hid the denominator of float32 values, but changed the fourth digit of the mean of 1, -1 and 3e-7.
  - Random roots from the sites that did not change a tensor hid its norm. They raised its limit, and were useless:
    the exact weighted magnitudes of three rounds have the count as their common divisor.
  - The key's offsets in the state record took 128 kB at 8,000 sites, which is all the room between the limits for opening
    an attempt and for a checkpoint. They are a blob.
- **Reasoned, not built:** Random values from each site without the metric hide the sum, but then one site's NaN removes the
  metric for all. Rounding the count before the comparison with a limit leaves it known within 3%, because coarser
  rounding does not fit between the healthy 6,000-fold and the refused 10,000-fold.
- **Attempt, for single-site tensors:** A NumPy prototype withheld the exact magnitude, and sent the vector with private rounding. A search
  within a factor of 1.4 then solved the count from 64 float32 values of deviation 0.5, in this many of 100 cases. A step of 2^-17 of the largest
  change is about the accuracy floor, so no permitted step hides the count of small updates.

  | Deviation of the update | Step of 2^-24, as now | Step of 2^-17 |
  | --- | --- | --- |
  | 1e-2 | 100 | 0 |
  | 1e-4 | 100 | 100 |
- **Proof, for the search with limits:** A site above a limit must be left out and named, and the limit must follow the others' hidden
  sizes. For any false limit, some honest federation has that limit, and gives the site the same view. It must therefore answer
  in both, and each answer halves the range of its count.
- **Open:** Single-site tensors, metrics with few digits, a colluder who tells the key, and the search with limits.
- **Test:** `tests/protocol/test_group_key.py`, and `test_metric_of_one_site_does_not_give_the_coordinator_its_count` in
  `tests/protocol/test_count_privacy.py`. That file has expected failures for single-site tensors.
- **Cost:** Up to 32 key exchanges and 528 bytes for each site, 316 bytes for each metric, and one more blob in each main run. The leader
  needs 12 ms at 600 sites and 0.2 s at 8,000. Two gaps of 16 absent sites on the ring abort an attempt: about once in 1e8
  attempts if a third of 8,000 sites is absent.
