# Tests changed with the joint draw

| Test | Change | Reason |
| --- | --- | --- |
| `test_jobs.py::test_checker_finds_the_stall_from_a_shared_blob_directory` | The second job trains for up to 1 s, and the violation may also be a blob that no majority stores. | It injects a bug and expects the checker to fail. The bug showed only if one job's attempt numbers happened to overtake the other's, which unrelated commits changed. |
| Every test that creates a job | It passes `--accept-disclosure`. | `job create` no longer compares models. The refusal is asserted in `test_blocked_trainer_and_revoked_site_concern_the_right_jobs`. |
