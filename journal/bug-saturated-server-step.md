# `load_average` was wrong after a server step beyond the dtype's range

- **Found by:** The independent tester, on real processes: float16 values near 30,000 with `server_learning_rate=10`.
- **Symptom:** `Client.load_average` was wrong by 7% to 19%, far beyond the manifest's error bound. The version itself stayed finite.
- **Cause:** The step saturates at the dtype's largest value, which loses the average. The reader inverted the step regardless.
- **Fix:** `derive_average` raises if a value has moved to that limit. An unchanged value there, as in an attention mask, is accepted.
  Aborting the attempt instead was rejected, because every retry would saturate too.
- **Test:** `test_average_is_refused_if_the_step_exceeded_the_dtype`.
