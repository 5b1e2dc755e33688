# LOSS-117: the undo of a discard dropped later commands and task results

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** After `recover --version 4`, a tag was rolled back and a sum was run. The documented undo exited with 0, the tag had its old value, and the result was gone.
- **Cause:** `select_branch` compared commands only between histories with equal versions, and task results never. See [abandoned histories](recovery-abandoned-histories.md).
- **Fix:** A return without `--branch` refuses if it would lose either, and names them. With `--branch`, the same text precedes the prompt.
- **Tests:** `test_return_that_loses_a_record_needs_the_name_of_the_branch` and `test_commands_of_the_restart_do_not_prevent_a_return`.
- **Cost:** An undo after any such command, or after a scheduled evaluation, takes a second invocation.

## A second return, and the restart after a restore

- **Found by:** an independent test of that fix, run by a model.
- **How it showed:** A return to the history of a restore reverted a tag without a refusal. Conversely, `authority sync` made the undo of a restore refuse if the versions were equal.
- **Cause:** The comparison used the logs, which keep undone commands, and only `ChangeTag` had a mark for that. `_has_surplus` had its own comparison, which counted the restart's commands.
- **Fix:** Every undone command gets the mark. Returns, `_has_surplus` and the plan of `restore` share one comparison that reads it. The archive's policy is compared by its serial too, because a return keeps it in effect despite the mark.
- **Tests:** `test_second_return_names_a_command_that_the_restore_undid`, the two tests after it, and the `incarnation` case of `test_refusal_names_the_branch_with_the_discarded_commands`, which now expects the return to succeed.
- **Cost:** One empty record for each undone command. A restore by an earlier release has left no marks, so the commands that it undid count as executed.

A regression, from a further independent test: after two restores, a history with only the restart's `sync` hid the one with the discarded commands, and each undo alternated between the two restored ones.
A history of equal versions now covers another only if it undoes none of its commands (`test_history_with_only_a_restart_hides_none_with_commands`).
