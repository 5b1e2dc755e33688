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
