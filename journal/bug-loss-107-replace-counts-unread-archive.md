# LOSS-107: `coordinator replace` counted archived files that it had failed to read

**Found by** an independent test of the fix of LOSS-98.

**Symptom.** One bucket was down, and the other had a corrupt delta. `replace` exited with 0, although only the replaced disk held that version.

**Cause.** The read-back stopped at the first error of a destination, or after a fifth of the timeout, and every unread file then counted by the buckets' listing.
The retries of one damaged object could use up that time for an archive of 15 files.

**Fix.** A version counts only once a remaining replica has read it. The command asks for one version at a time (`GET /v1/archive/held?version=`), four concurrently, outside `--timeout`.
A second replica reads only what the first has not confirmed. The listing and the time limit are deleted.

| Option | Result |
| --- | --- |
| Count failed reads as lost, and keep the listing for the rest | Passes the case, but misses any corrupt object beyond the time limit. Not built. |
| Count only what is read within `--timeout` | Safe, but refuses every large archive at the default timeout. Not built. |
| Read everything, for as long as it takes | Chosen. The operator can skip it and keep the disk, whereas a wrong confirmation cannot be undone. |

**Cost.** `replace` downloads the archive once, which can take hours, and says so from 100 versions on. It gives a replica up after 16 failed versions, so a refusal may also name versions that were not tried.
A replica that freezes during a read delays the command by 600 s.

**Tests.** `test_replace_counts_no_object_that_fails_beside_a_stopped_bucket` and `test_archived_version_counts_once_a_replica_has_read_it`.
