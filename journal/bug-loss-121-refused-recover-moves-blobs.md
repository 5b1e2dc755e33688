# LOSS-121: a refused `recover` had already replaced a corrupt `data/blobs`

**Found by** an independent test of a0f5b8ca, of which it was a regression.

**Symptom.** `recover` exited with "nothing was changed". `e2fsck` then repaired `data/corrupt-blobs-*`, and the replica lacked its versions.

**Cause.** The command needs a usable directory to find out what it can keep, so it replaced the corrupt one before its checks and its prompt.

**Fix.** `BlobReplacement` has the new directory in place only during the checks. The corrupt one returns before the prompt or the error, which both name it and `e2fsck`.
The two are exchanged again after the confirmation. An undo on errors alone was rejected, because a closed terminal kills the command at its prompt.

**Limit.** A SIGKILL during the checks leaves the directory under the name that the log shows, and a rename returns it.

**Tests.** `test_corrupt_blobs_stay_until_the_operator_confirms`. `test_command_replaces_a_corrupt_directory` now expects `recover` to name `e2fsck` for blob directories too.

A second independent test ended the checks with SIGHUP and SIGTERM, which skipped the return of the directory. Both now unwind (`test_signal_during_the_checks_returns_the_corrupt_blobs`).
