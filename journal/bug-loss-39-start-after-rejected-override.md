# LOSS-39: a process ran after a rejected override (an error of the test)

**Found by.** `test_override_supersedes_a_serving_majority_only_once_that_is_stopped`, in one run of the whole suite under load.

**How it showed.** A supervisor that had to wait had a child process.

**Cause.** Each supervisor runs `etcd --version` before it logs anything. The test waited for one replica's reason, and then forbade
any child of both. In the failed run, the other logged its first line 38 ms after that reason, so its version check fell into the
observation. Neither log has an admission, and the override was rejected again. A 2 s delay of `--version` reproduces the failure.

**Fix.** `assert_no_member_starts` first waits for each supervisor's first log line, which precedes any admission. The system is unchanged.

**Test.** The same one, now with that delay. It also requires that neither log has an admission since the power loss.

**Cost.** None.
