# The last checks of 0.5.0

These are first results, on 32 shared virtual processors at a load average of 30 to 65. After cb5380a7, the source changed only in one error message.
Between ec2c8fae and cb5380a7 it changed only in how a site leaves a slow path ([PROM-146](bug-prom-146-site-stays-after-a-move.md)).

| Check | Commit | First result |
| --- | --- | --- |
| An independent record of clients' requests, in eight runs | cb5380a7 | No violation in 483 versions, 95 tasks, 25 backups and 73 node faults. The checker found all 111 alterations of a record. |
| `benchmarks/promise_check`, seed 1 | 89115f3c | All 77 checks and 149 injections passed. |
| `scenarios/alliance.toml` | cb5380a7 | Four right versions, and no live site cut off. Rounds took 392, 393, 406 and 402 s, and 273 to 335 core-seconds. |
| Fault matrix, rounds of 8 s | cb5380a7 | **119 of 120** |
| Fault matrix, the other cases | ec2c8fae | 534 of 534 |
| Soak | ec2c8fae | 1,000 versions in 1,000 attempts, under 181 faults |
| Data of 0.1.0 to 0.4.0, written by their own programs | ec2c8fae | Each upgraded, restored, returned and upgraded again without a difference. 0.4.0 had three jobs, tags, tasks and an archive. |
| The bugs' reproduction scripts | 89115f3c | **113 of 125** |
| The scripts of earlier bugs that must keep passing | 89115f3c | **74 of 77** |

- **The record** had two suspects. A command was refused while another held the authority's lock, and a site that still lacked the frozen tensors was left out. Both are documented.
- **The matrix's failure** was `minority_3x8s-partition-leader-keys`. Ten test processes shared its cores, and its fault-free round took 6.4 s instead of about 1.5 (PROM-95).
  At e62dfbba, at a load average of about 100, 6 of those 120 cases had failed, and none of 459 others.
  A second run of the 8 s cases, at cca2edd4 with `--jobs 7`, saturated all 32 processors: 16 of 94 failed before its timeout, several without any fault.
  With two jobs on each 10 processors, 56 of 56 then passed, including those 16 and the first failure.
- **Seven scripts show open bugs:** WRONG-27, 48, 67 and 68, and three of HANG-110. HANG-116's passed with an interpreter that the user `nobody` may execute.
  Those of HANG-103 and HANG-122 passed with the adaptations that their entries describe. Those of LOSS-96 and WRONG-73 no longer reach their checks, and were not adapted again.
- **The three earlier scripts** lacked `mkfs.btrfs`, a free semaphore for `faketime`, and the package's metadata. Each passed in a second run.

## The limits

Each ran once at e62dfbba on three replicas, in an independent test on six saturated cores. The times therefore show the harness.

| Case | Result |
| --- | --- |
| 8,000 sampled sites, 2,000 parameters, 14% dropouts | Right, with no live site cut off, after 903 s |
| 6,000 sampled sites and 1,000 tensors | The same after 1,499 s, but with [too much memory](bug-hang-152-every-process-holds-the-reports.md) |
| A trained tensor of 2.15 GB, also with the leader killed in `publish` | Every value right |
| A ledger of five years | [It never restarted](bug-hang-150-long-ledger-never-restarts.md), until the fix. One year on a disk with 300 reads a second took 207 s. |

## Leads

Each was seen once, at a load average above 60, and was not explained.

- A distant replica had no vote for 66 s after a restart, and another for 77 s after a throttle of 12 s.
- A leader that was throttled to 14 Mbps aborted an attempt of 60 s. Four repeats did not.
- A first backup of 52,560 ledger entries took 377 s.

On two cores, in 16 shards that a time limit ended, 3,873 tests outside `tests/deterministic` and `tests/protocol` passed, and one failed.
In `test_leader_with_a_slow_disk_is_named_and_gets_its_sites_back`, `/readyz` said that the supervisor was rejoining, instead of naming the verdict. The cause of that rejoin is unknown.

**Not run:** replica faults at 8,000 sites, five years of ledger on a slow disk, and the whole suite on two cores.
