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

## The remainder

**Fix.** The ambiguity came from the log, which does not say which commands a history has executed. A restore, and a return to a discarded history, now add an empty record `secagg/undone-commands/N`
for each tag command that they keep only as a log (`recovery/command_log.py`). Those records belong to one history, so a backup carries them, and a return to the other history drops them.
The discard skips the marked commands, and walks the rest backward. `recover` names each tag that it deletes.

Rewriting the undone records instead was rejected, because a backup compares the log byte for byte. A history of values in each tag would be repeated in every commit.

**Open, and why no rule can close it.** 0.4.0 wrote no marks. Take its commands 2, H, 1, H. In one run a restore has undone the last two, and in the other it has undone nothing. After one more restore, both have the same log and the same state,
but the tag named 2 before H in the first, and 1 in the second. So records of format 4 that leave several candidates still delete the tag.

**Tests.** The test above now requires the tag. `test_tag_that_named_a_version_twice_returns_to_its_latest_kept_one` has the expected failure for format 4.
