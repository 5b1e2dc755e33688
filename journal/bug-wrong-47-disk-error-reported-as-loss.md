# WRONG-47: a node with a full disk answered that no replica had an intact version

- **Found by:** An independent test, run by a model, of a fix for full disks.
- **Symptom:** `model get` said `no reachable replica has the model of version 2`, while `model verify` passed.
- **Cause:** Every `UnavailableError` of a read became `NOT_FOUND`. A rebuild's stored disk error had that type, and so had a failure to store a peer's copy.
- **Fix:** Both raise `OSError`, which clients get as `disk error`.
- **Test:** `test_failed_write_of_a_fetched_file_is_a_disk_error`.
- **Cost:** A node that cannot store a fetched snapshot no longer rebuilds it from earlier deltas; the client asks another node.
