# TEST-7, TEST-8 and TEST-9: Tests that accept a known fault

- **Found by:** A review of the tests' history.
- **TEST-7:** The expected failures of WRONG-27, WRONG-48 and PROM-32 had become tests that assert the bad outcome or sign a limit. `tests/protocol/test_outliers.py` has them again, and the IDs are listed again. The outlier limits that were loosened in other tests are not yet restored.
- **TEST-8, open:** The scenario checker excuses one deferral in the first round without evidence of its cause (`test_first_deferral_without_a_slow_link_or_a_long_trainer_is_reported`). It treats `retry_rule` and `missed_floor` likewise, and passes a run that cuts off a live site.
- **TEST-9, open:** The download peak has its original limit of 3 Gbps again, as an expected failure at 6.6 (`test_whole_models_without_a_prefetch_have_a_low_peak`). The seeds of the failover and retry tests are not yet restored.
