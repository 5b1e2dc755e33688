# LOSS-95: A failover dropped the uploads of a task

- **Found by:** A review of the known issues.
- **How it showed:** A site finished its upload and left, and then the leader failed. The result omitted that site and its group. A private task also charged every site again, and failed after two failovers. `recover` and `restore` dropped an open task without a record.
- **Cause:** A task's attempt lived in the leader's memory, and its successor started a new one.
- **Fix:** From the participant list on, an attempt has checkpoints: two blobs on a majority, which `OpenTask` names. The driver commits one before it sends the requests that depend on it, and a site gets `UploadReceipt` only afterward. A recovery writes a failure record for each open task, except a scheduled evaluation that is still due, which the leader opens again.
- **Tests:** `test_upload_of_a_site_that_has_left_survives_a_failover`, `tests/deterministic/test_task_checkpoints.py`, and on real processes `test_stored_uploads_survive_the_loss_of_their_site_and_of_the_leader` and `test_recovery_ends_an_open_task_with_its_cause`.

## Why two leaders open one set

The participants are committed before the first upload, and the survivors before the first confirmation, so a successor can only repeat them. A deposed leader cannot commit, and so cannot send either.
An abort is committed before the next attempt's keys are requested. A successor would otherwise resume an attempt that the sites have left, and they would all refuse. Members still accept one statement a run, whatever any leader does.

## Options

Only the last was built. The others were rejected on reading the code.

| Option | Verdict |
| --- | --- |
| Ledger records, like a result's parts | They are permanent, and a checkpoint has up to 4.8 MB of sum and tens of megabytes of shares. |
| One checkpoint, at the freeze | A fast site would wait for the slowest upload before it may leave. |
| Also store the partial sums of incomplete groups | Up to 512 MB a checkpoint. Such a site could still get no receipt, because its group may never complete. |
| Also store the keys before the shares | One more commit, and it saves nothing: until the uploads, a new attempt needs the same live sites and no budget. |
| **One constant blob with the keys and the mask-key shares, and one with the sum, rewritten at 4 MB/s at most** | Chosen. The state holds two references, and each node deletes a blob when the state stops naming it. |

## Cost

- Two more commits for a small task, which still takes under 2 s in virtual time. A large one adds a commit every 0.5 s plus 0.25 s for each MB of its checkpoint, during which no part is requested. The interval is also at least nine times the previous checkpoint's duration.
- `benchmarks/task_scale.py` with 45 sites and 100,000 values, on three cores of a machine with a load of 45 to 78, took 41 to 45 s before (3 runs). With checkpoints and the sites' tests of their masks it took 44 to 71 s (5 runs; the time limit of the measurement ended a sixth), and 52 s with the factor of nine (1 run). The runs do not separate the two changes.
- Among 2,400 sites each blob has about 77 MB of shares, by calculation, and the leader now keeps the bundles beside their table. No run had over 90 sites.
- If a site without a receipt leaves around a failover, the successor awaits it for up to 60 s, because it cannot tell it from one in its backoff.
- If no replica has an intact checkpoint for 120 s, or for the task's timeout if that is longer, the attempt aborts and is repeated.
- Three tests expected a second attempt after a failover. They now cause it by a failed checksum, or drop their site in the first attempt.
