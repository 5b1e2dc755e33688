# TEST-7: Expected failures became tests that accept the fault

- **Found by:** A review of the tests' history.
- **How it showed:** The tests of WRONG-27, WRONG-48 and PROM-32 asserted the bad outcome or signed a limit, and the IDs were no longer listed.
- **Fix:** `tests/protocol/test_outliers.py` has the three expected failures again, and the IDs are listed again.
- **Open:** The outlier limits that were loosened in other tests are not yet restored.
