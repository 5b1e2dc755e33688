# PROM-132: One delayed fsync degraded a replica for good on modest disks

- **Found by:** An independent test of the speed changes, run by a model. It was a regression of 4b2981b3 ([slow-leader.md](slow-leader.md)).
- **How it showed:** All three disks wrote 4 MB/s, for a job that needs far less. One follower's fsyncs took 2 s longer for 14 s. It still counted as lost 100 s later, when the run ended.
- **Cause:** A degraded disk had to write at least 20 MB, or one model, within a second, whatever the round needed. Its peers wrote one byte, so it stayed an outlier even if they were no faster.
- **Fix:** The probe has the size that the round needs: the node's share of the uploads, or a publication's sum, delta and model at the rate of one transfer. All disks may be below that too,
  so the large probes of one verdict end after twice `round_seconds`. The round's own load then compares the disks again.
- **Cost:** A disk that stays throttled returns after two rounds, and needs a new verdict, which took 12 s at full size. The judge's hold grows with each relapse, up to eight rounds.
  Among disks that are all below the round's rate, one transient fault still costs a replica for two rounds.
- **Tests:** The last two of `tests/coordinator/test_probe_schedule.py`.

| Option, not built | Why |
| --- | --- |
| The share of the uploads alone | With few sites and the main job's model it is 2.7 MB/s, which a disk of 8 MiB/s passes, although that needs 10 s for one model. |
| The peers write probes of the same size | They are under the round's load and the degraded disk is idle, so it would look comparable. Those probes would also delay the healthy majority's commits. |
| A reference from the node's start | It is wrong if the disk was throttled or busy then. |

| The main job in virtual time, one seed; rounds in seconds, none with a site cut off | Before | After |
| --- | --- | --- |
| `replica_sweep leader:mibps=8`; `follower:mibps=20` | 342; 340 | 342; 340 |
| The first leader's disk stays at 8 MiB/s for seven rounds | 342, 364, 365, 359, 360, 361, 351 | 342, 364, 365, 359, 359, 361, 351 |
| Sites' moves in its fourth and fifth round, when it returns once | 0, 0 | 11, 43 |
