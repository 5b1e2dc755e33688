# One schedule for slow links

## Problem

The rules of [slow-links.md](slow-links.md) had grown one failure at a time. The site had three rate estimators, and "slow" meant 5%, 15% or 25% of the round,
depending on who asked. Four places estimated an upload's size, one of them from the model's size, which is half of it for float16. Three faults remained:

- Version 1 never counted the slowest sites: 58 of 600 on real machines.
- A link that varies between 0.6 and 1.0 of its rate was judged by its mean so far.
- The report of a site that had stopped long ago still made the delta coarse.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is slow? | The whole model and a full upload take over a third of the window. It selects prefetch, narrow uploads and the coarse delta. | "Misses the deadline": rounds run back to back, so a 3 Mbps site that fits still sets the interval. A quarter: the alliance's 20/5 Mbps class needs 160 of 570 s, and would take the noise budget. A half: a 3 Mbps uplink would stay at full width. |
| Who is narrow? | Slow sites that need over half of their median time. | The split that minimizes the predicted end: one low measurement then takes the whole budget, which is the failure in the earlier entry. |
| How does the site learn acknowledged bytes? | It skips the first sample of an upload. After that the buffers are full, and each written byte replaces an acknowledged one. | `SIOCOUTQ` misses the TLS buffers and stops at a proxy. An acknowledgement for each piece costs a round trip each. |
| How is the downlink measured? | By the uplink's probe series, as range requests. | The former prefetch in doubling pieces, which was a second probe mechanism. |
| When does an unannounced round open? | The sample is announced first, and the round opens when each slow site has a warm round's slack. The site downloads either way, so the wait does not delay it. | Waiting for the whole download leaves the next sample less time to prefetch. |

On 2 Mbps links with resets and 20M parameters, the sites reported 245 to 251 kB/s for a true 250.

The sites of a sample probe at the same moment. On virtual time, with 24 fast sites behind a node that needs 300 s to send them all a model, they measured the node:
they prefetched 6.9 models, and the attempt opened after 86 s. With a random backoff between probes it was 0.4 models, all of it probes, and 16 s.

## Whom to await

One site of four on a link that varies from 0.6 to 1.0 of a rate at which a round just fits, on virtual time: 2^19 parameters, `round_seconds=60`,
14 seeds of 4 versions. The last column is a steady link that needs about 1.5 windows.

| The leader awaits a site | Versions that count it, of 56 | Round with a link that cannot finish |
| --- | --- | --- |
| Until the deadline | 24 | 54 s |
| While it fits at its mean rate | 20 | 3 to 5 s |
| **While it fits at its peak rate** | 22 | 2 to 6 s |

In the two versions that the chosen rule lacks, the site was awaited until the deadline and missed it: earlier rounds had ended at other times, so it met other rates.

The first measurement gave 25, 13 and 18. The guess was a peak that is too low. The traces showed instead that the site counted the chunk in its socket as
not yet sent. That is 256 KiB, or 5 s on this link, so a site looked late just before it finished. The report is now a lower bound.

A fixed factor of two instead of the peak needs no history. But a steady link that needs 1.3 windows would hold every round for 70% of the window, by calculation.
The factor therefore applies only until the link has been observed for a third of the window.

## The first version

`scenarios/alliance-small.toml` without faults, 14 versions, one run each on a loaded machine:

| | Cut off from version 1 | Version 2, s | Mean interval of versions 10 to 14, s |
| --- | --- | --- | --- |
| 6529021 | 5 | 44.3 | 43.2 |
| This design | 0 | 43.8 | 42.7 |

With 20M parameters and 20 sites, the first attempt opened 198 s after its announcement, and counted all six sites at 2 Mbps.

The wait for the rates was first limited to 5% of the round. A 512 kB model on a link of 17 kB/s then lost its site, because three probes of the minimum size
took longer. A site that has planned its download is known to be probing, and now gets a third of the window.

## Dead time on the critical path

The guess was 25 s a round. A trace of that 20M run (2 Mbps, 120 ms, 59.5 s of training) gave 457.0 s between versions 1 and 2:

| Step | Seconds |
| --- | --- |
| Delta, training and upload at the link's rate | 449.3 |
| From the publication to the site's status | 0.5 to 1.1 |
| A new connection, manifests, evidence | 0.6 |
| A new connection for the upload | 0.4 |
| Link resets | about 1 each |
| Checkpoint, confirmation and reveal | 0.8 |
| Publication | 2.7 |

Opening the connections early would save 0.7 s, or 0.2%, and was not built. Simulated sites share the rebuilt model, so applying the delta is not in this trace.
On a real 2 Mbps link, headers take another 5%, or 19 s.

## Size

The goal was a third of the tuning constants, and it was missed: 34 named ones became 23. The thresholds for "slow" went from three to one, and
the site's estimators from three to one. Five of the rest describe the probes, whose series the failures in [failover.md](failover.md) require.
The modules grew from 1,031 to 1,480 lines, which includes the announcement, download probes, the idle refresh, two-part uploads and the request for a catch-up.
