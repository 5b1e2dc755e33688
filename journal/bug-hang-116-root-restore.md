# HANG-116: A restore by root later stopped the site for good

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** 62 calls after `sudo secagg site state restore`, every call failed with `File exists:
  generations/staging`.
- **Cause:** Root owned the new generation. Pruning renamed it to the one staging name, and could not empty it.
- **Fix:** The command gives what it creates to the site's user. Pruning renames to a unique name, so a directory that
  0.4.0 left to root blocks nothing.
- **Test:** `tests/site/test_state_generations.py`: `test_restore_by_root_leaves_every_file_to_the_sites_user`,
  `test_generation_that_cannot_be_deleted_blocks_no_commit`.
- **Cost:** None.
