# PROM-65: an aggregator kept repair markers, and a pruned file was logged as a disk error

- **Found by:** A lead that a model reproduced in the tests below.
- **Symptom:** An aggregator kept an empty `.repair` file for each corrupt blob. A transfer that outlasted its attempt logged `disk error` with ENOENT.
- **Cause:** Only a replica consumes those markers. The HTTP layer took every `OSError` for a disk fault.
- **Fix:** An aggregator deletes them when it prunes. A deleted file is logged as such, with the same HTTP status.
- **Test:** `test_aggregator_deletes_its_repair_requests` and `test_pruned_file_is_not_reported_as_a_disk_error`.
- **Cost:** None.
