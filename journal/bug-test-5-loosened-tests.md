# TEST-5: Assertions, limits and coverage were loosened

Found by an independent review of the tests' history, run by a model.

| Change | Now |
| --- | --- |
| An attempt that calibrates has `round_seconds` twice | **Open.** The checkers match the leader and docs/reference.md, so they stay. The earlier limit is an expected failure, `tests/deterministic/test_calibration_deadline.py`: 73.7 s of 60. No upload starts before the calibration has every trainer's result, so one deadline would cut off slow sites that a later round counts. |
| Version 1 need not name its buggy sites | Every version, the first too, must name exactly its buggy sites and count all others (`tests/simulation/test_simulate.py`). The literal `[2, 1, 2]` was wrong, and failed 7 of 10 runs: outliers in a calibration may cost one attempt, and that retry can have fewer buggy sites. |
| 80% utilization if the CPU is the limit | 90% again in `tests/coordinator/ingest/test_bandwidth.py`. The lowest case has 90.2%, and the test is deterministic. |
| The sparse tensor's base part has 20 bits instead of 16 | Obsolete: uploads are no longer split or rotated. `tests/protocol/test_invariants.py` checks the accuracy and the untouched values of 600 sites. |
| One `second_reveal` case of ten | Two again in `tests/faults/test_matrix.py`. Both pass. The seed counts stay, because each seed now runs the production processes. |
