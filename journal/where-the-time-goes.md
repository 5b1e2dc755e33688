# Where the time goes in the main job

`secagg simulate scenarios/alliance.toml --report report.json`, then `python -m benchmarks.timeline_table report.json`, whose rows are condensed here.
Three replicas with two workers each, all 2,400 sites and their links ran on 12 virtual AMD EPYC processors. No other program was given those 12, but the other 20 had a load average
of 40 to 110, and they share the host and the disk. The table is one run. Every version counted every live site and matched the float64 average.

## At 8192fe8d, with the timeline added

Times are seconds from the opening. The *mark* is when 90% of the survivors had uploaded.

| | Version 1, cold, under `perf` | Version 2 | Version 3, leader killed in the upload | Version 4, leader killed in the reveal |
| --- | --- | --- | --- | --- |
| **Round; limit; ratio** | 390; 379; 1.03 | 387; 376; 1.03 | 394; 382; 1.03 | 396; 382; 1.04 |
| Publication; limit | 2.08; 0.6 | 2.16; 0.6 | 2.05; 0.6 | 3.32; 0.6 |
| Core-seconds of the replicas; limit | 288; 108 | 237; 108 | 225; 108 | 211; 108 |
| GB from; to sites | 38.3; 96.9 | 38.3; 44.5 | 37.0; 38.3 | 37.5; 18.7 |
| Peak Gbps over 10 s from; to sites | 2.5; 2.8 | 2.4; 3.2 | 2.2; 2.4 | 2.3; 1.8 |
| **Phases: 50%; 90%; last site** | | | | |
| Keys | 1.3; 2.2; 4.2 | 1.2; 1.8; 2.3 | 0.6; 0.7; 1.9 | 0.6; 0.7; 1.8 |
| Shares | 5.4; 6.4; 6.7 | 3.4; 4.1; 4.8 | 2.8; 3.4; 3.8 | 2.6; 3.1; 3.6 |
| Download | 1.3; 116; 129 | 31; 75; 126 | 38; 99; 129 | 68; 135; 161 |
| Training and report | 15; 128; 178 | 52; 103; 178 | 69; 110; 183 | 94; 150; 183 |
| The committee's two sums | 178; 178; 178 | 178; 179; 179 | 183; 183; 183 | 184; 184; 184 |
| Upload | 285; 384; 387 | 287; 334; 385 | 283; 363; 392 | 292; 389; 392 |
| Commit | 286; 387; 388 | 287; 351; 385 | 284; 389; 392 | 292; 390; 393 |
| Confirmation and both reveals | 388; 389; 389 | 386; 386; 386 | 393; 393; 393 | 395; 395; 395 |
| **Requests: median; slowest 1%** | | | | |
| `GET /v1/head`, with the link's round trip | 0.04; 0.21 | 0.04; 0.20 | 0.04; 0.20 | 0.04; 0.20 |
| Answer with keys; then with shares | 1.2; 2.2 and 0.9; 2.2 | 0.7; 1.6 and 0.8; 2.0 | 0.3; 1.0 and 0.7; 1.4 | 0.2; 0.6 and 0.6; 1.3 |
| A member's reveal | 0.03; 0.11 | 0.04; 0.16 | 0.05; 0.16 | 0.20; 1.4 |
| A delta's admission (a refused site asks again after 15 s) | | 4.3; 15.1 | 4.0; 15.7 | 4.9; 15.0 |
| A delta's body | | 2.4; 122 | 2.4; 122 | 2.4; 122 |
| An upload's admission | 0.4; 14.3 | 2.0; 14.3 | 1.6; 14.3 | 1.8; 16.7 |
| An upload's body, without the narrow ones | 25; 102 | 26; 106 | 24; 98 | 26; 106 |
| A narrow upload's ending | 2.1; 3.2 | 2.0; 3.3 | 2.7; 3.4 | 2.5; 3.2 |
| **Survivors up to the mark, % of their time** | | | | |
| Computing: training; answering | 4.7; 0.3 | 5.7; 0.4 | 5.1; 0.3 | 4.9; 0.2 |
| Sending; receiving | 16.5; 3.7 | 17.3; 4.9 | 14.9; 4.1 | 16.7; 4.6 |
| Waiting for a node's pacing of downloads; of uploads | 0; 12.6 | 6.8; 13.7 | 9.3; 12.9 | 13.7; 12.1 |
| Waiting for other sites' reports; uploads | 37.8; 22.7 | 35.5; 14.1 | 31.7; 20.3 | 23.6; 22.8 |
| Waiting for a checkpoint | 1.7 | 1.5 | 1.3 | 1.1 |
| Within those: the agents' CPU time; disk time | 0.39; 0.01 | 0.35; under 0.01 | 0.31; 0.01 | 0.26; under 0.01 |
| **Replicas up to the mark, % of samples** | | | | |
| Computing; on disk | 22.6; 0.6 | 17.8; 0.1 | 15.5; 0.3 | 13.4; 0.3 |
| Transfers open, and waiting for the sites' links | 76.8 | 80.6 | 83.8 | 51.3 |
| No transfer, and waiting for sites | 0 | 1.5 | 0.5 | 35.0 |
| Cores of one replica: workers; core; etcd and supervisor | 0.13; 0.09; 0.02 | 0.13; 0.06; 0.02 | 0.11; 0.06; 0.02 | 0.09; 0.06; 0.02 |
| **The last sites** | | | | |
| Of the 57 after the mark, on 2 Mbps links | 57 | 55 | 48 | 57 |
| The very last: download; training; wait for reports; upload; reconnecting | 116; 12; 51; 207; 2 | 123; 11; 44; 204; 2 | 122; 11; 49; 205; 3 | 122; 35; 26; 205; 3 |

Version 4 has two replicas. A replica's samples are taken about once a second: it is computing if a thread is runnable, and otherwise on disk if one is in uninterruptible sleep.
Simulated sites hash their downloads but do not store them, so a real site's disk time is higher.

### The limits

- **Round:** the longest that one survivor needs on its own link for the delta (30.4 MB at 2 Mbps, 122 s), its training (52 to 59 s) and the narrow upload (50.5 MB, 202 s), with a coordinator that
  takes no time. Version 1 has no delta. Its limit is the report's 263 s plus the 116 s of the model that the slow sites still lacked at the opening.
- **Publication:** about 3,500 masks of 80 MB at 38 GB/s on each of 12 cores.
- **Core-seconds:** TLS, sockets, files, hashes, additions and unmasking at their measured cost for each GB. It was calculated for 0.3.0 on an Intel Xeon, and not again for this processor.

### Why the last were last

They have the slowest links, and move bytes for 83% of the round. Everything else waits for them, and the replicas are idle in over three quarters of the samples. The very last site is one whose connection was
reset two or three times, at about 1 s each. Its wait for reports costs nothing, because the longest trainer on such a link needs that time anyway. The leader's kill in version 3 delayed
nine sites at 20 Mbps past the mark, but not past the last upload.

So the round is within 4% of its limit, and only fewer bits on those links can shorten it much (`round-floor.md`). The 11 s above the limit in version 2 are about 4 s until the last report,
0.7 s for the two sums, 4 s in the upload, and 2.2 s for the publication.

## What the table led to

The two later runs ended after the second version's downloads, at loads of 75 to 105 on the other processors.
They were stopped before the comparison with the float64 average. In the second, version 1 took 386 s and 261 core-seconds.
**There is no complete run after these changes, and so no second table.**

| Change | Evidence | Gain by itself |
| --- | --- | --- |
| A narrow upload is read eight times as often once it has its slice limit | The last 55 uploads ended in three groups, 1.5 s apart. Their bodies stall before the end, so the last bytes waited for the next batch of reads. | A narrow upload's ending: median 2.1 to 1.5 s, slowest 1% 3.2 to 1.9 s. The groups are gone. One reset moves the round by as much, so single runs show no gain in it. |
| The pacer follows the newest state while the core loads its view | In two runs, one replica started dozens of downloads early, those with much slack included. It was a follower, which may have to fetch the new model first. | The peak of version 2 was 3.2 and 3.9 Gbps before, and 2.6 after. **The cause is inferred:** the run after the change logged no outdated view, so it may just have been lucky. |
| The first download budget covers the paced rate | A replay of the recorded requests through the pacer and the budget | With two workers and busy cores, the replay's peak fell from 2.98 to 2.54 Gbps. Without the previous row, the real peak rose to 3.9, because the small budget had held back the unpaced downloads. |
| Few threads allocate upload memory at once | In a cold round, one slow site waited 5.1 s to resume its upload, and was last by 2.7 s. In the next cold round, stack dumps showed up to 29 of a core's 32 threads allocating, for 3 s. | The runs on separate machines led to the same change. Not timed here. |

| Tried or guessed | Result |
| --- | --- |
| The 20 Mbps links reach their latest start together (`download-pacing.md`) | Wrong: nearly all had started within 18 s, and their latest start is at 24 s. |
| The refusals after 15 s, or socket buffers that inflate the measured rates, cause the burst | Neither changed the replay's peak by more than 0.04 Gbps. |
| The pacer starts nothing while the budget's queue is not empty | 2.98 to 2.82 Gbps in the replay, but with one worker some deltas ended 4 to 10 s later. Not kept. |
| More unmasking threads, because up to four of the twelve decode, and the profile showed masks on only seven cores | With 150 sites and 42 dropouts, alternating, the step `decode` took 0.73 to 0.75 s with 12 threads, 0.77 to 0.91 with 14, and 0.71 to 0.89 with 16. Not kept. |

## What stands in the way

**The round:** the slowest links, as above.

**CPU time** is twice its limit, and no item is large. `perf` attributed the 313 core-seconds of 440 s around the cold round as follows.

| Item | Core-seconds |
| --- | --- |
| Python and libc, for requests, heartbeats, chunks and the leader's planning | 122 |
| Zeroing new pages, about two thirds of it once, for the upload memory | 46 |
| Other kernel time, mostly sockets and files | 42 |
| TLS, of which AES-GCM is 9 | 31 |
| Copies | 26 |
| Wake-ups | 25 |
| Masks 7, additions 4, hashes 4, etcd's own code 7 | 22 |

In version 2, the quietest 50 s cost 0.22 cores, which is 85 core-seconds a round. Sites made about 13,000 HTTP requests, 3,900 of them to keep a connection open and 2,300 refused by pacing.
I estimate each remaining candidate at 1 to 5 core-seconds, which is below the spread between runs: fewer of those requests, heartbeats answered without aiohttp, and more memory for uploads. None was built.
Versions 2 and 3 cost more than version 4 mostly because they send 20 to 26 GB more, to sites that have never trained.

**The download peak of version 2:** about 415 fast sites that have never trained need 12.6 GB within 48 s. With the slow links and the restarted sites, which state no rate and so start at once, the mean
over the first 45 s is 2.3 to 2.6 Gbps. Only a longer wait lowers that, and a site with an unknown, long trainer could then lose its first round.

The same arithmetic applies without a prefetch: 405 whole models within 48 s are 5.4 Gbps. So the limit of 3 Gbps that `test_whole_models_without_a_prefetch_delay_no_report` once had contradicts the
bound on the wait, and counting every site matters more. The case needs a round that ends before the prefetch's window of 132 to 330 s has passed. A window that follows the leader's estimate of the
uploads' end would avoid it in short rounds; that needs a new field in the status, and was not built.

**The publication:** from the last upload, the last checkpoint takes about 0.2 s, the confirmation 0.2, the first reveal with the pairwise seeds 0.3, masks and decoding 1.25, and the commit 0.1 to 0.3.
Five sixths of the masks are those of the 30 sites that vanished during their upload. Removing them earlier needs a change of the protocol.

**Bytes from sites** are the plan's 50 to 65 MB for each upload, plus the halves that vanished sites sent, repeats and probes. They stay within 3% of the target of 38 GB, on either side.
