# LOSS-118: the undo of a discard forgot the archive

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** The archive was first started after a discard, and moved versions 1 to 15. After the undo they were unreadable, and `archive status` said that the replicas held every version.
- **Cause:** The policy and the archived groups came from the chosen history, although the abandoned one had deleted files that both share. See [abandoned histories](recovery-abandoned-histories.md).
- **Fix:** The recovery takes over the abandoned history's policy if that has a later archive command, and its archived groups that lie wholly before the fork. It recalls the common versions of a group that has forked. If that fails, the command lists them as incomplete, and the replicas' repair asks the buckets again.
- **Test:** `test_return_keeps_the_archive_of_the_common_versions`.
- **Cost:** The command reads the further groups back, for at most 10 s a job without an offered source.
