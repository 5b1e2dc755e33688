# PROM-121: One site's nonnegative result tripled every upload, also on slow links

- **Found by:** `test_python_api_passes_its_options_to_the_agent`, after the fix of WRONG-67 for large tensors.
- **Symptom:** With a model of zeros and the base case's updates, of which some are nonnegative, each value took 72 bits, and no upload could be narrowed. The test took 33 s instead of 20.
- **Cause:** The plan provided for the dropout of every site with a negative value, whatever the links could carry.
- **Fix:** If that plan has slow links, a large tensor keeps the further bits only if its base is nonnegative and not all zeros.
- **Trade-off:** The wide plan certainly delays or cuts off a slow site. The narrow one costs the 1% accuracy only if exactly the negative sites drop out, in the one round
  in which the tensor first becomes nonnegative. That case stays under WRONG-67.
- **Test:** That test, and `test_slow_links_carry_the_further_bits_only_for_a_trained_nonnegative_tensor`.
- **Later:** That exception missed a nonnegative initialization (PROM-126), so the flag, the exception and the second test are removed. `test_one_nonnegative_result_does_not_widen_a_sparse_embedding[0]` covers this case.
