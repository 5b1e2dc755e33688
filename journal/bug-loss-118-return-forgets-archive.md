# LOSS-118: the undo of a discard forgot the archive

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** The archive was first started after a discard, and moved versions 1 to 15. After the undo they were unreadable, and `archive status` said that the replicas held every version.
- **Cause:** The policy and the archived groups came from the chosen history, although the abandoned one had deleted files that both share. See [abandoned histories](recovery-abandoned-histories.md).
- **Fix:** The recovery takes over the abandoned history's policy if that has a later archive command, and its archived groups that lie wholly before the fork. It recalls the common versions of a group that has forked.
- **Test:** `test_return_keeps_the_archive_of_the_common_versions`.
- **Cost:** The command reads the further groups back, for at most 10 s a job without an offered source.

## During an outage of the buckets

- **Found by:** an independent test of that fix, run by a model.
- **How it showed:** A return or a discard to version 24 took versions 0 to 15 out of the archive, its recall failed, and the command exited with 0. `archive status` listed none, so the buckets were deleted.
- **Cause:** A failed recall refused only if the head needed it. The first fix relied on the replicas' repair, which nothing in `archive status` shows.
- **Fix:** `recall_blobs` refuses unless every bucket has answered. If all answer that they lack a file, the command names that before its prompt.
- **Not chosen:** Keeping the group listed. Rounds and catch-up deltas assume that recent versions need no bucket, and a group that has forked cannot be listed.
- **Test:** `test_group_leaves_the_archive_only_if_the_buckets_answer`.
- **Cost:** Such a command needs the buckets or a backup. A recovery that takes no group out of the archive needs neither.
