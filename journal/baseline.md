# The baseline

The tag `baseline` is commit 327050919323f06c052456653157e9a4faf7be22: the first that runs the whole
alliance round. Later versions are measured against it. It already has deltas, narrow uploads and
mirroring; `slow-links.md` measures those by disabling them.

## `scenarios/alliance-unshaped.toml`

Three runs of each commit, alternating, on an idle machine with 32 virtual processors (AMD EPYC family
25). Every run published three versions in three attempts, with no violation and no live site cut
off. Cells are the median and the worst of the second attempt, unless noted.

| Measure | `baseline` | 167df78 (pyOpenSSL, libsodium, fewer workers) |
| --- | --- | --- |
| Round | 50.8, 50.9 s | 41.9, 42.5 s |
| Publish | 2.22, 2.29 s | 2.27, 2.31 s |
| Publish with the leader killed (third attempt) | 3.09, 3.20 s | 3.12, 3.40 s |
| Coordinator CPU | 315, 321 s | 281, 290 s |
| Coordinator memory, peak of the run | 12.5, 12.6 GiB | 8.25, 8.27 GiB |
| Disk, peak of the run | 14.8, 20.7 GiB | 11.8, 12.0 GiB |
| Site CPU | 1.17, 1.17 s | 1.10, 1.12 s |

An earlier commit, d8286a9, had a `max_relative_error` of at most 2.1e-6 in this scenario.

## Small rounds

On 8 cores, 100 sites x 1M took 17 s a round in `baseline` and 2.1 s at 658593d; 600 x 100k took 31 and
16.6 s. Most of that gain is not computation: `baseline` waited the whole silence timeout of 15 s for a
site whose connection had been closed.

## With reused staging files

Three runs of a78cda2 on a noisier machine of the same kind published in 3.58 s (5.40 s with the leader
killed, and 9.06 s at worst), with 268 core-seconds and 6.3 GiB. The one `baseline` run beside them timed out,
so they have no alternating reference. The slower publication fits the reuse of staging files, which was
then removed (`coordinator-cpu.md`). `docs/performance.md` has the later comparison.
