# The archive

## Problem

Four jobs of 20M parameters add 21 GB a day to every replica, for ever. Old versions must stay readable, so they can only move.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who configures it | Each replica's `archive.json` names the buckets and holds the credentials. An operator's audited command sets the mode and the ages. | Destinations in the ledger: an operator could then send the models and the replicas' signed requests to any host, and every site can copy the ledger. |
| What moves | Snapshots and deltas, in groups of 16 versions | Certificates and ledger entries, which the first plan uploaded too. They are about 24 kB a version with 4 sites, listings need them, and no command would read them from a bucket. So a bucket alone restores nothing, and the disk still grows by that much. |
| What the ledger records | Ranges of groups in the job's state, with a record | One boundary: a single lost delta would stop the archive for ever. A state without a record: backups copy only the chain, so the restore of an idle job would have put its whole history on the disk. |
| Keys | Federation, job, attempt and digest | Version numbers, which two histories share after a restore |
| Who uploads | Every replica, each from another file of the group | Only the leader, which needs a timer for a leader without a configuration |
| When a replica deletes | After the entry, and after its own read-back of the last 10 minutes | After the entry alone. A replica that returns months later could then delete the last good copy. With its own read-back it repairs the buckets instead. |
| Scrub | An hourly listing by all replicas, and one full read in 30 days, divided among them | The disk scrub's 4 MB/s, which is 4 TB of egress a day for four jobs and three replicas |
| A site that asks for an archived delta | `NOT_FOUND`, so it takes the whole model | Waiting for the bucket, which would put it on a round's path |
| `restore` | Reads the buckets back, and copies only what they cannot hold | Copying everything, which does not fit a bounded disk. Trusting the backup's ledger, although the buckets may be gone. |

Each voter rebuilds every model of the group first. The compaction has usually done that, but a single replica never compacts, and a replica that joins later could not learn which models had stayed whole.
A group that fails this check stays on the disks, and causes `archive_behind`.

Writes are create-only, with one exception: an object that a read has just shown to be corrupt is overwritten with verified bytes.
[archive-read-log.md](archive-read-log.md) later replaced the scrub's schedule.

## obstore 0.12.1

Read in `pyo3-object_store/src/aws/store.rs` and `error.rs`, and tested against MinIO 2025-01-20:

- The constructor starts from `AmazonS3Builder::from_env()`, and `AWS_ENDPOINT_URL_S3` outranks an explicit `endpoint`. So both are set, and a credential provider replaces the whole chain.
- No option ignores `HTTP_PROXY`. An explicit proxy that excludes the destination's host does.
- An exception holds a debug dump with the server's answer. Only fixed text and the status code leave `destination.py`.
- A missing bucket raises `FileNotFoundError`, like a missing object. It must not count as a loss.
- `mode="create"` is one request, never a multipart upload, so a model above a provider's limit (5 GB on AWS) cannot move.
- No option refuses a redirect. What the client does with one is untested, and so is every server but MinIO.

## Measurements

`python -m benchmarks.archive DIRECTORY 5000000`: three replicas, four sites and two MinIO servers on one disk, on 32 cores under a load of 35 to 48 from other work. Medians, with ranges.

| | Result |
| --- | --- |
| Upload of 31 MB and of 80 MB | 0.35 s (0.17 to 0.50) and 0.62 s (0.49 to 1.20) |
| Verified read of the same | 0.22 s (0.10 to 0.27) and 0.30 s (0.19 to 0.52) |
| A 205 MB group, from due to deleted everywhere | 23 to 24 s, of which the default `max_mbps` accounts for about 19 s |
| Download of a 20 MB model: recent, archived snapshot, archived with 15 deltas | 0.15 s, 0.20 s and 0.86 s |
| A replica's blobs without the archive, at versions 27 and 43 | 592 and 796 MB |
| With `--keep-days 0`, at versions 59, 75, 91, 123 and 139 | 398.9, 399.1, 399.2, 399.5 and 399.6 MB |
| The same at version 107, with one destination hung | 603.9 MB |

One round of that run took 15 s. So a second run with 2M parameters started together with a control without the archive, which had a 13 s round too, while both archives were still off.

| Versions | Control | With the archive |
| --- | --- | --- |
| 44 to 59, first backlog | 1.30 s (1.07 to 1.80) | 1.28 s (1.04 to 2.80) |
| 60 to 75 | 1.21 s (0.96 to 1.49) | 1.31 s (1.16 to 1.56) |
| 92 to 107, one destination hung | 1.46 s (1.24 to 1.78) | 1.34 s (1.13 to 1.79) |
| 124 to 139 | 1.59 s (1.34 to 1.90) | 1.63 s (1.41 to 1.93) |
| Blobs at version 139 | 803 MB | 161 MB |

The control ran ahead after version 59, because it waited for no move. No run had 20M parameters or a distant bucket. At 21 GB a day, 14 days are about 300 GB for four jobs.

## What the tests found

The idle loop did not wake when the repair reported a lost file, so after a recall the buckets were never asked for it.
Two injected bugs each fail a test of `tests/integration/test_archive.py`: a deletion without the replica's own read-back, and an entry after one vote.
