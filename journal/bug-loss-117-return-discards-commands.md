# LOSS-117: the undo of a discard dropped later commands and task results

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** After `recover --version 4`, a tag was rolled back and a sum was run. The documented undo exited with 0, the tag had its old value, and the result was gone.
- **Cause:** `select_branch` compared commands only between histories with equal versions, and task results never. See [abandoned histories](recovery-abandoned-histories.md).
- **Fix:** A return without `--branch` refuses if it would lose either, and names them. With `--branch`, the same text precedes the prompt.
- **Tests:** `test_return_that_loses_a_record_needs_the_name_of_the_branch` and `test_commands_of_the_restart_do_not_prevent_a_return`.
- **Cost:** An undo after any such command, or after a scheduled evaluation, takes a second invocation.
