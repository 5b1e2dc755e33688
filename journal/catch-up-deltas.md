# Serving catch-up deltas

## Problem

With a quarter of the sites in each sample, a sampled site is on average four versions behind. Two stored deltas are smaller than the model, three are not.
So most sites downloaded the whole model, and those at 20 Mbps downloaded it a round early, and then a delta.

## Measurements

`scenarios/alliance-small.toml` without faults, means of versions 10 to 14, one run each. The last column multiplies a survivor's bytes by 10 and by 600 sites.

| Variant | Bits for each parameter: 1,000, 100, 20 and 2 Mbps | Interval, s | GB a round at full size |
| --- | --- | --- | --- |
| 6529021 | 24.2, 24.4, 29.5, 27.4 | 43.2 | 39.5 |
| Only slow links prefetch | 24.2, 26.2, 25.6, 31.0 | 43.6 | 39.2 |
| **The same, with catch-ups** | 13.4, 13.6, 15.7, 18.0 | 42.7 | 21.5 |

The first two rows are equal within their noise. A new federation reaches these figures only after about ten versions,
because a site's first download is always the whole model.

## Decisions

- **Slow sites still prefetch.** The guess was that catch-ups replace prefetching. But a catch-up is 1 to 2 bits larger than the last delta, which is 10 to 20 s
  on the critical path, and a site without a model would miss the round. They prefetch with a catch-up instead of the model.
- **Idle slow sites stay within reach of a catch-up.** A whole model takes 320 s at 2 Mbps, and 420 s on the varying links. Once rounds are about that short,
  the next one waits for the prefetch: scaled runs with varying links opened up to 10 s late in 57 s. A site has no model when it is first announced, and
  6% are too far behind later, so nearly every sample of 60 slow sites holds one. Announcing two rounds ahead would need a second sample in the state.
  Instead an idle slow site fetches its first model at once, and a catch-up when it is 10 versions behind. If only 1 site in 40 is sampled, that costs
  about 6 GB more a round, by calculation.
- **On demand, on each node.** Computing at publication would add nine pairs to the publish time, and replicating them would add to the traffic between
  nodes. At 20M parameters a pair took 0.36 to 0.47 s of CPU, and delayed the worker's event loop by at most 41 ms. Gaps of 2 and 8 gave 4% and 13% more bytes than the stored delta.
- **Not in the manifest.** A site learns the digest and size from its node, and verifies the rebuilt model against the manifest. The bytes depend on the
  zstd build, so the download names the digest, and a node with other bytes refuses instead of corrupting a resumed file.
- **A gap of at most 10.** By calculation, limits of 8, 10 and 12 give 24.8, 23.7 and 23.1 GB. Each further version costs a whole model on every replica's disk,
  and one more computation.
- **A site asks only if the wait is free.** At 1 Gbps the whole model takes 0.7 s, less than the computation. The site uses the previous interval between
  versions to tell a round that slow links dominate from one that it would lengthen.
