# SEC-62: readers never learned a revocation, and installed no renewal

- **Found by:** An independent test of privacy and access.
- **Symptom:** `Client` and `--follow` accepted the tags of a revoked node, and their certificate would have expired.
- **Cause:** Only the status applied credentials, and only those of the replica that answered first.
- **Fix:** Beside its first read, and every 60 s, each client asks all replicas for its credentials, and waits for a majority. One replica is not
  enough, because a stolen key would answer first and omit its own revocation. After a new revocation the read is repeated, before anything is recorded.
- **Cost:** One more connection to each replica for each command or call. If a majority is silent, that takes up to 5 s.
- **Test:** `test_every_read_learns_revocations_and_renewals`.
- **Caused by the fix,** and found by an independent test: root's read created `revocations/` in a site's directory, and the site could then store no revocation. The directory now gets its parent's owner (`test_revocations_that_root_stores_belong_to_the_directorys_owner`).
