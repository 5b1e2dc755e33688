# Tests that failed in full runs beside other load

| Test | Cause | Change |
| --- | --- | --- |
| `test_files_of_published_versions_outlive_a_ledger_that_was_rolled_back` | The high-water mark now reveals its rollback, so the replica waits. | It deletes the mark, because its subject is a rollback that nothing reveals. |
| `test_replica_without_its_disk_forms_no_quorum_with_a_stale_one` | The restoration of its original trigger (TEST-6) had also dropped 0.3.0's wait for the files. The only intact disk was then stopped before versions 2 and 3 were copied. | It waits as in 0.3.0: for connections and files, but not for votes. |
| `test_distant_replicas_download_only_the_delta_in_ranges` | It sent both blobs from memory. By reading, that happens only if the local copy outlasts the hedge delay. | The delay is 60 s there. Its assertions are unchanged. |
| `test_approval_appends_site_with_known_spelling_and_is_idempotent` | The record now holds the expiry of the newest certificate, so it differed if the second changed between the two approvals. | Only that site's expiry may grow. Everything else must be equal. |
