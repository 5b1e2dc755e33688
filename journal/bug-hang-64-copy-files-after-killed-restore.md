# HANG-64: `copy-files` after a killed restore blocked every start

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `restore` was killed between its renames, and `copy-files` ran next. Every start and restore then failed with
  `Directory not empty`.
- **Cause:** `copy-files` created `data/blobs`, over which the committed replacement could not be renamed.
- **Fix:** It first completes a committed replacement, under the node's lock. Like `restore`, it now also refuses to run as
  root in another user's node.
- **Test:** `test_copy_completes_a_restore_that_was_killed_between_its_renames`. The independent test's script passes.
- **Cost:** None.
