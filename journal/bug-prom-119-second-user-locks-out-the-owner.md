# PROM-119: One read by a second user made a site's directory unreadable for its owner

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** With an access control list for both users, `status` failed with `reported-version.bin: Permission denied`, and the reader with `guard.bin`.
- **Cause:** Both files were replaced with mode 0600, which empties the list's mask.
- **Fix:** These two files and their directories follow a directory that is set up for several writers. Other files do not, because a default list on a parent directory would then expose keys. Whoever can use the directory already reads `key.pem`.
- **Test:** `test_records_that_every_reader_needs_follow_a_shared_directory`.
