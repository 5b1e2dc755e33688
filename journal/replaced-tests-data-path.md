# Tests changed with the upload memory, packed checkpoints and paced downloads

No test was deleted, and no limit was loosened.

| Test | Change |
| --- | --- |
| `tests/protocol/aggregation.py` | The sum passes through `pack` and `add_partial_sums`, so every encoding test covers the stored form. |
| `tests/protocol/memory_run.py`, `test_wrong_sum_aborts` | A checkpoint is `pack()` instead of `data`. |
| `tests/coordinator/ingest/test_run_ingest.py` | The fixture registers its run with the owner, whose corruption check now sleeps without one. |
| `test_upload_pacer.py`, `ends_at_the_target_time` | The time is 127 instead of 107 s, because the target moved from 65% to 75% of the phase. The rate still aims at 65%. |
| The scenario fault `corrupt_upload` | It flips a bit in each buffer too, as it does in each file. |
