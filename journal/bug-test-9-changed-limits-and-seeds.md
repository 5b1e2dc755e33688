# TEST-9: Limits and seeds were changed after failures (open)

- **Found by:** A review of the tests' history.
- **Restored:** The download peak has its original limit of 3 Gbps again. `test_whole_models_without_a_prefetch_have_a_low_peak` is an expected failure, at 6.6.
- **Open:** The seeds of the failover and retry tests are not yet restored.
