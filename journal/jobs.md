# Several jobs on one leader and one ledger chain

## Problem

A second model needed a second cluster and a second enrollment. One federation must train several models at once, keep P1 to P7 for each, and open every
existing federation as the job `default`. A job's state takes up to 220 KB, and etcd holds only the newest entry.

## The records

`FederationState` holds what all jobs share: the epoch, the job list, the roster, the credentials and the incarnation. `ClusterState` extends it with one job's
fields, and is the only thing that `protocol/rounds` sees. The encoding is flat and every new field has a default, so a state of format 1 to 3 is already
the job `default`, and no file is migrated. The announced next sample is in the job's record too; see `joint-draw.md`.

A commit of one job may change shared fields. The leader's `StateStore` serializes commits, and every reader applies the newest entry's shared fields to the
other jobs' states (`adopt_federation`). Commands that change shared fields go through the default job's driver.

## How the ledger holds the other jobs' states

Only the last option was built. The sizes of the others are calculated for four jobs of 220 KB.

| Option | Bytes in each commit | Verdict |
| --- | --- | --- |
| Every entry holds all states | 880 KB | Each phase of each job rewrites and broadcasts the other three. |
| A state is a record of the chain | 220 KB | The chain is permanent, so every phase's state would stay on every disk and in every backup. |
| Files hold all states, and etcd a compact tail | 880 KB on disk | It saves only traffic, and an entry would have two encodings under one digest. |
| **An entry holds one state, and names the entry with each other job's** | 220 KB, and about 50 bytes for each other job | Chosen |

`test_ledger_jobs.py` asserts that a small job's commit stays below 1,000 bytes beside three states of 220 KB. The rules that follow from the choice:

- A replica acknowledges an entry only after it has the named entries too, and keeps and scrubs them while its newest entry names them. So the majority
  that has the tail has every job's state, which is what a rebuild, a new leader and a lagging replica need.
- No entry names a start entry, because a rebuild infers from a start entry on a disk that the disk has a whole ledger.
- A backup copies only the chain. A job's newest chain entry stands in for its state, and lacks only the open attempt, which a restore discards anyway.
- A recovery entry holds all states, so that one file commits the recovery of all jobs.

## Names

- The default job keeps its URL paths, ledger keys, directories and messages. Another job uses `/v1/jobs/NAME/`, `secagg/jobs/NAME/`, `data/jobs/NAME/` and `JobMessage`.
- Its policy has the signature purpose `job-policy`, so a release that ignores the field `job` cannot accept it. Its version 0 names the job too.
  Descriptors, bases, waivers and evidence name a manifest digest, so none of them needed a new field.

## Shared and separate

| | Shared | For each job |
| --- | --- | --- |
| Leader | Term, ledger writer, links, node health | Driver, presence, scheduler |
| Node | Links, credentials, ingest budgets, the site's WebSocket | Follower, blobs with pruner and repair, staging, session hub |
| Site | Connection, link estimate, credentials | Guard, model cache, trainer process, audit log |

Presence is kept for each job, because a site subscribes to only some. One WebSocket carries the liveness of all.

## Failures that crossed jobs, and their fixes

| Failure | Fix | Test |
| --- | --- | --- |
| A site that had seen a discarded version of one job left every node without end, and its other jobs stopped. | A job may try each node once for each of its attempts, and is then suspended. | `test_sites_that_refuse_one_jobs_history_keep_training_the_other` |
| A lying coordinator could use a revoked key in a job whose guard had not seen the later roster. | A site refuses a key that any of its jobs' later rosters revokes. One serial for all jobs was rejected, because each enrollment would exclude sites from an honest open attempt. | `test_later_roster_of_another_job_excludes_only_its_revoked_keys` |
| `authority sync` missed a lost incarnation that only another job's guards knew. | It takes the highest report of all jobs. | `test_incarnation_that_only_a_further_job_has_used_is_passed` |
| One job's lost files would block the recovery of all. | `--version JOB=N` and `JOB=none`. Nothing is discarded without that option. | `test_one_jobs_versions_are_discarded_only_on_request` |

A site's transfer queue, its hours, `trainer_version` and each job's metrics are in [site-link-sharing.md](site-link-sharing.md).
