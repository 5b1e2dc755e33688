# HANG-143: A killed `model get` left a hidden partial model for good

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** Three restarts of `--follow` left three files of 20 MB.
- **Cause:** Each temporary file had a random name, and only its own process deleted it.
- **Fix:** The name starts with a digest of the output's name, and its writer locks it. The next write deletes those without a lock. Unwinding on SIGTERM would not cover a power loss, and NFS has no `O_TMPFILE`.
- **Test:** `test_next_write_deletes_only_the_temporary_files_of_killed_writers`.
