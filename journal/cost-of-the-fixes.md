# What the bug fixes between 0.4.0 and 0.5.0 cost

**Problem.** Unpaired runs on a loaded machine gave 298 to 342 coordinator core-seconds for a round of the main job, against the documented 211 to 288.

## The main job's good day: no measurable cost

`scenarios/alliance-unshaped.toml`, its first two rounds. 77a4df36 (0.4.0) and 3a48a5dd (after the fixes) alternated three times on 32 otherwise idle virtual AMD EPYC processors of a shared host.
Every version was right, and no site was cut off. Cells list the runs in order.

| | 77a4df36 | 3a48a5dd |
| --- | --- | --- |
| Round 1, s | 46.3, 44.8, 45.2 | 45.1, 46.5, 47.2 |
| Round 2, s | 48.2, 49.9, 47.9 | 49.7, 47.0, 51.4 |
| Publication 1, s | 1.76, 1.61, 1.98 | 1.70, 1.62, 2.01 |
| Publication 2, s | 2.03, 2.10, 2.07 | 2.12, 1.81, 2.17 |
| Coordinator core-seconds, round 1 | 240, 202, 195 | 201, 201, 201 |
| Coordinator core-seconds, round 2 | 214, 210, 200 | 209, 198, 217 |
| A site's core-seconds, round 1 | 1.37, 1.45, 1.42 | 1.46, 1.47, 1.46 |
| A site's core-seconds, round 2 | 1.26, 1.30, 1.25 | 1.31, 1.28, 1.33 |
| Peak GB of the coordinators' memory | 15.9, 15.9, 15.9 | 15.9, 16.0, 16.1 |

The median of both rounds' coordinator CPU is 412 against 410 core-seconds. So this scenario does not show the regression, and the load is the likely cause of the higher figures. The shaped scenario was not paired.
The rounds' medians are 3% longer, within or near the spread. A site uses about 45 ms (3%) more, which fits its new check of its own report shares and its digest of the trained model.
[Samples of 6,000](large-sample-setup.md) recovered 15 ms of that. The coordinator's CPU was left alone.

## A site's start: 0.8 s, kept

The fix of PROM-123 imports `ml_dtypes` before a site connects. `perf` put that time into NumPy's `PyUFunc_AddLoop`, which compares each new loop with all earlier ones.

| Option | CPU time of the import | Verdict |
| --- | --- | --- |
| `ml_dtypes` 0.7.0 | 770 ms | Kept. 8fab3de1 excluded it, and was undone. |
| 0.6.0; 0.5.4 | 6 ms; 6 ms | Rejected: 0.6.0 rounds float64 to bfloat16 twice, and speed is never bought with accuracy. A site starts once, and runs for weeks. |
| Import only if the stored model has bfloat16 | Not built | A new site, or a changed model, would bring PROM-123 back. |

One behavior differs: 0.7.0 rounds float64 to bfloat16 directly, and earlier releases round through float32. Casts from float32 and to float64 were equal in all three, for every bfloat16 value, the midpoints and a million random values.
`Grid.add_changes` rounds through float32 itself. A trainer that returns float64 for a bfloat16 tensor can get the other neighbor for a value within 2^-17 of a spacing from a tie, as it could with 0.4.0, which accepted those releases.

## The other known costs

These figures come from the bugs' journal files, and were not measured again. Each file names its smaller costs.

| Bug | Cost |
| --- | --- |
| LOSS-92 | Rounds whose trainers take 3 to 5.5 minutes beside 2 Mbps links last up to 170 s longer, within the period. |
| LOSS-95, HANG-120 | A task of 45 sites and 100,000 values took 44 to 71 s, and 52 s in one run of the final code, instead of 41 to 45 s (loaded, unpaired). Those runs do not separate the checkpoints from the sites' second computation of their masks. **Still not profiled.** |
| PROM-94 | The first attempt of 6,000 sites has an upload window of 260 s instead of 285 s. The main job's is unchanged. |
| PROM-118 | Probes take up to a third of an upload of 256 KiB to 8 MiB on a slow link, instead of a tenth. |
| PROM-122 | With `round_seconds` below 320, an overdue trainer is cut off up to 2 s earlier. |
| PROM-103 | The scrub reads 11% more. |
| HANG-117 | A leader whose majority needs a hung disk steps down after 60 s instead of 15. |
| HANG-119 | An inherited task that lacks sites fails up to 60 s later. |
| HANG-132, HANG-146 | A silent replica is removed up to 1 s later. An election takes 5 s longer if every candidate is far behind. |
| SEC-62 | A command opens one more connection to each replica, and takes up to 5 s longer if a majority is silent. |
| SEC-65 | A private sum of 6 of 10 sites has noise of 3.65 clip norms instead of 2.83, and needs 9 sites instead of 7. |
| SEC-74 | A site hashes its trained model: 20 ms for 25M values. |
| WRONG-50 | The size report has 1,009 counters instead of 912. |
