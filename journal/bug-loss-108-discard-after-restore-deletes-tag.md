# LOSS-108: after a restore, `--version N` deleted a tag that had named N

**Found by** an independent test of the fix of WRONG-57.

**Symptom.** A tag moved from version 2 to 3. After a restore and `recover --version 2`, it was gone.

**Cause.** The earlier value came from the chain's state at N. A restore, a migration and a gap leave records without states.

**Fix.** If no such state has the tag, the command follows `previous_version` in the command log to the latest kept version that the tag has named (`administration/recovery/kept_commands.py`).
Taking the latest record with a kept version would be wrong, because the log keeps commands that a restore has undone.

**Cost.** The log does not show when N was the head. So a tag that was set after N to a kept version also returns to that version, and one that was deleted and created again does not return.

**Tests.** `test_discard_after_a_restore_finds_earlier_tags_in_the_log`.

**Caused by the fix,** and found by an independent test: commands that a restore had undone could return the tag to a wrong version. If the log shows several earlier versions, the tag is now deleted,
because a missing tag is an error and a wrong one is silent (`test_discard_guesses_no_tag_from_commands_that_a_restore_has_undone`).
