# PROM-104: local faults ended readers with a bare OSError

- **Found by:** Independent tests of the clients' record and of reports.
- **Symptom:** `Client` raised `OSError` from a read-only or full directory. One write error ended `--follow`, which also did not rewrite a deleted
  file.
- **Cause:** Every read opened the watermark's lock file, and nothing converted or caught the error. The follower compared only manifests.
- **Fix:** The watermark is written only when it changes, and its failure is a `SecaggError` that names the directory. Returning the model without
  that write was rejected, because a later read could then go back. The follower retries after write errors, and compares the file's inode, size and
  modification time.
- **Cost:** None.
- **Test:** `test_client_names_a_directory_that_it_cannot_write`, `test_follower_survives_local_faults_and_warns_once`.
