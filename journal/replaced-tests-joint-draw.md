# Tests changed with the joint draw

| Test | Change | Reason |
| --- | --- | --- |
| `test_jobs.py::test_checker_finds_the_stall_from_a_shared_blob_directory` | The second job trains for up to 1 s, and the violation may also be a blob that no majority stores. | It injects a bug and expects the checker to fail. The bug showed only if one job's attempt numbers happened to overtake the other's, which unrelated commits changed. |
| Every test that creates a job | It passes `--accept-disclosure`. | `job create` no longer compares models. The refusal is asserted in `test_blocked_trainer_and_revoked_site_concern_the_right_jobs`. |
| `test_first_attempt.py` (8 seeds with random training times) | Ten fixed pairs of training times. Eight allow no abort, as before, and four of those also no exclusion. Two expect the deferral, and then every site. | The times came from the world's shared generator, so unrelated commits changed them, and about 30% of all times require the designed deferral. With 24 equal sets of times, cbc07641 and the current code deferred the same 7. |
