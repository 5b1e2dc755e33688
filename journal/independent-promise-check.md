# Independent check of the promises

## Problem

The product's own fault tests run on one machine and share the implementation's assumptions. `kill -9` keeps the page
cache, so they cannot show a missing fsync, and loopback has no congestion. This check was written from the
design documents, the manual and `secagg --help`, without reading the source or the tests.
[benchmarks/promise_check](../benchmarks/promise_check/README.md) lists each promise and its check.

## Design

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| How to know the right average | Updates and sample counts are functions of site and base version, so a reader recomputes the float64 average | Storing the updates takes 144 MB a round |
| How to see one miscounted site | A float64 tensor in which each site changes only its own element | In a dense tensor, a site with 2,000 of 3,000,000 records moves the mean by little more than the tolerance |
| How to observe P3 | One survivor set for each run in all audit logs | Capturing shares needs the private wire format. So P3 is inferred, not observed |
| How to trust the checker | 18 violations planted in a copy of the real records | A synthetic record would not notice that a log format changed |

The last choice paid off: the first run had no site logs at level INFO, and the plant showed that
`check_committed_uploads` passed with no data. All 18 plants were detected in the other runs.

## Setup

Nine virtual machines: five for replicas and three for sites (4 cores each), and one for readers (8 cores,
saturated, so observation times lag). A 3-replica and a 5-replica federation ran side by side and received the
same faults. Each had 18 sites, 2M parameters, 2,000 to 1,000,000 records a site, `min_survivors=10`,
`round_seconds=40` and back-to-back rounds. Twelve site processes shared each 200 Mbit/s link. Three sites of each
federation were killed every 25 s on average. Power loss dropped unsynced writes. The network was tunnelled and the
processors may differ, so the times are indicative.

## Results

| Run | Commit | Faults | Versions (3; 5 replicas) |
| --- | --- | --- | --- |
| 1 | 6f89264 | One replica at a time: power loss, five kinds of full, one-way and partial partition, one cut link, pause, full disk | 88; 83 |
| 2 | 167df78 | Power loss of two replicas, all replicas, a site machine, and everything; a three-way partition; 3% packet loss; replica and site clocks stepped by 5 minutes to 3 hours in both directions | 62; 75 |
| 3 | 9f945e6 | Partitions (the leader's too), full disks, a destroyed machine replaced with an empty disk, then power loss and a pause of the other replicas | 41; 48 |

No run violated P1 to P5. No abort was caused by a minority fault, no committed upload was lost (runs 2 and 3),
and training always resumed without an operator. Run 3 passed every check.

- The longest round during a minority fault was 34 s in run 1 (full disk, apart from finding 1) and 22 s in run 3.
- Power loss of all replicas for 8 s made one round take 20 s, with no abort. Losses of the majority for 45 and
  50 s ended in `deadline_passed`, as documented.
- The replaced replicas served within 2 s of their start. `model verify` through them passed with another replica down.
- The largest error was 9.2e-5 M. 76 of 792 changed tensors exceeded 1e-5 M, the floor without narrowing, although
  most rounds took about a quarter of `round_seconds` or less. The check applies only the 1e-4 floor, because it does not
  know which rounds were narrowed.

## Findings

| | Symptom | Change | Seen in run 3 |
| --- | --- | --- | --- |
| 1 | The total sample count fell to 0.455 of the previous round's. The attempt aborted after the reveal with `update_scale_changed`, and the retry rule then aborted four more, because sites were restarting. | af06980 | No, but the round with those counts is not known to have recurred |
| 2 | 13 of the 308 versions of runs 1 and 2 lacked a running site, two of them with no fault active. The usual reason was `disconnected`, 5 to 12 s into a 34 s upload window. | 9fb7830 | No, in 89 versions; run 3 had no packet loss |
| 3 | `Site.run` raised `AttributeError` twice, when a late confirm or reveal request overlapped the next attempt. | f167a62 | No |
| 4 | Power loss removed up to two minutes of each site's audit log, and left NUL bytes that made the next line unreadable. | f66370d, 34e0287 | Not repeated: the changes came after run 3 |

Finding 1 has a remaining consequence: when every site is sampled, any abort after the reveal blocks training
until the same survivors return or the operator runs `secagg retry allow`.

## Wrong guesses and gaps

- The checker first compared the audit log's `base_digest` with a version's `digest`. It is the `manifest_digest`.
- Finding 4 left P3 unobserved for 21 versions of run 2.
- Not covered: aggregators, samples smaller than the roster, an old disk, `recover` and `restore`, proxies, and
  links as slow as the alliance's.
