# LOSS-67: `coordinator replace` trusted replicas whose files had been deleted

- **Found by:** An independent test, run by a model, as a lead.
- **Symptom:** With 40 versions, `status` was healthy 20 s after a running replica's `data/blobs` was deleted, when it had 43 of 95 files.
  With one version deleted on two replicas, `replace` gave up the third, which had the last copy.
- **Cause:** A replica looked for each file once after its start. Later only a read or the scrub noticed a loss, and the scrub takes at least 1 s for each version.
- **Fix:** A status request first compares the size of every file that the status counts as stored. A version with an absent file is `repair_pending`,
  and its repair starts within 5 s. A reply whose scan takes over 1 s confirms no version, and `replace` asks again. The scan also runs without requests.
- **Limits:** A request reuses a scan that ended less than 20 times its CPU time ago. Only a read or the scrub finds damage that keeps a file's size.
- **Tests:** `test_status_request_does_not_confirm_a_deleted_file`, `test_status_request_confirms_nothing_before_its_scan_ends`, `test_deleted_directory_is_repaired_before_the_scrub`.
- **Cost:** Up to 0.2% of a core, or 5% while the status is polled. The core process keeps the file names of every version in memory:
  0.7 MiB for 1,000 versions. A scan of 5,000 versions took 0.12 s of CPU time.
