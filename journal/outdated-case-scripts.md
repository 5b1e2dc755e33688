# Three case scripts that exit with 1 at 3f62261

LOSS-13, LOSS-20 and PROM-6 are recorded as fixed, and yet their scripts fail at 3f62261. In all three the script is outdated.
Each fix had been checked with an adapted copy, and the original was never updated. Both forms were run again, once each, at 3f62261.

| Case | Why the original fails | Adaptation | Original | Adapted |
| --- | --- | --- | --- | --- |
| LOSS-13 | The log is kept, as the fix intends (`its data is kept`, and no rejoin). The script then expects the replica to resume beside one running peer while the third is unreachable. The guard refuses that, because the returning disk may be an old copy (LOSS-11). | The third replica returns with an empty disk, so the quorum still needs the first one's data. | 1 | 0 |
| LOSS-20 `--single` | The script rolls back the only replica and leaves every site stopped. No process then has evidence of the later versions. | The sites start again, and one shows its receipt. | 1 | 0 |
| PROM-6 | The script follows the manual of 0.2.0. The manual of 0.3.0 also renames `state.bin.format-1`, and deletes `reported-version.bin`. | Those two steps. | 1 | 0 |

LOSS-20 without `--single` passes unchanged.

Two limits behind these results are real at 3f62261. Until a site connects, a new reader of a rolled-back single replica sees the older head.
And a replica that restarts while a second one is unreachable waits for that one.

## The LOSS cases with the ledger

One run of each at 03de3ca. LOSS-14 to LOSS-16 need PyTorch, concern only the adapters, and were not run.

| Case | Adaptation | Result |
| --- | --- | --- |
| LOSS-1 (both), 3 to 8, 17, 18 (both), 22, 23 | None | Pass |
| LOSS-2 | It reads `ledger/released` instead of `guard.json`, and kills the chosen replica once the others are members, or 5 s later. | Both pass |
| LOSS-2 | The kill follows as soon as both others have any entry of the new generation. | Exit code 2: the third replica is not a member yet, so the two wait for the chosen one. That is a window of about a second after a join. |
| LOSS-9 | The bit flips in the ledger entry of version 20, and `restore` accepts the disclosure. | Pass |
| LOSS-10, 11 | The third replica runs while the holder returns, as it had to at 3f62261. | Pass |
| LOSS-12 | The path of etcd's directory | Pass |
| LOSS-13 | None; as above | 1, because it waits for the absent member, as at 3f62261; pass |
| LOSS-19 | A first boot needs all replicas, so two of them return with copies from before it. | Pass |
| LOSS-20 (both) | The bit flips in both copies of an entry; as above | Pass |
| LOSS-21 | It follows the manual: the other survivor runs, and `recover` runs on the stale disk. | Pass |
| PROM-6 | As above | Pass |

LOSS-2 first found a hang: the entry that added a member stayed the tail of an idle cluster, and a new leader needed its old voters. Another entry now follows it.
