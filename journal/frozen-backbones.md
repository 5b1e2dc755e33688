# Frozen backbones

## The problem

LoRA on a pretrained forecaster trains 0.2 MB beside a 35 MB backbone. Users had two choices:

- Federate everything. Since the plan omits unchanged segments, the upload is small. But every version is still a whole model on the nodes
  (stored, hashed, unmasked), and every call copies it three times on the site.
- `exclude` the backbone. Then nothing distributes or verifies it: a site with a random backbone was counted. The adapter also saves it as state
  after every call (256 MiB of state for a 256 MiB base).

## Options

| Option | Verdict |
| --- | --- |
| One model file, with frozen ranges that each layer skips | Not built. Digests, deltas, snapshots, pacing, views and catch-ups all use the file's size, so each would need the ranges. |
| A separate blob, named only in the trained part's header | Not built. A site could not start the download, and repair could not list the blob, without reading a model. |
| **A separate blob, named in every manifest and signed base** | Chosen. No code of a round changed, except the draw. |

Details that the first design missed:

- **Which versions list the blob.** If all did, the scrub and a backup's verification would reread 720 MB for each version. So `Manifest.blobs` has it only
  for version 0 and after a signed base, and every verifier checks that the reference does not change in between.
- **The trained part's header holds the frozen digest.** A site's retry records and its cached update are keyed by the model's digest. Without
  this, a replacement that changed only the backbone would have counted as the same base.
- **Withdrawing is not enough.** 40% of the alliance's sites need 5 to 48 minutes for 720 MB, and a sample needs two thirds. So sampled sites that withdraw would abort
  attempts. The leader therefore treats a site as absent until it reports the digest. A report of *missing* bytes would race with the first
  draw and with a replacement, so the site reports what it *holds*. The cost is that early samples favor fast links; a status warning names the others.
- **The download is its own task.** The model's download is cancelled at each version, which would starve it in short rounds. It asks for ranges of 5 s,
  because a node never preempts a transfer. Those start last in the queue, and only within half of the budget.
- **One sealed memfd, not a mapping of the file.** A mapping changes with its file, after its verification. The memfd costs the one copy that is allowed.
- **The adapter compares checksums** before and after `fit` (XXH3, no copy on a CPU). Tensor version counters miss writes through `.data`.

## Warm rounds

`scenarios/alliance-small.toml` against `alliance-frozen-small.toml` (2M trained and 18M frozen parameters, 40 of 160 sites, the alliance's links), without
the faults and with 6 versions. The two ran side by side, three times, at a load average of 35 to 90 on 32 cores. 5% of the sites downloaded the frozen part during the
run; at 2 Mbps that takes 288 s, longer than the run. Each figure is the mean of versions 3 to 6. No live sampled site was cut off in any run.

| | Trained part alone | With the frozen part | Change of the mean |
| --- | --- | --- | --- |
| Seconds between versions | 39.4, 39.1, 38.8 | 39.6, 38.5, 38.0 | -1.0% |
| Upload of a survivor, MB | 7.03, 6.77, 6.95 | 6.90, 6.93, 6.76 | -0.7% |
| Download of a survivor, MB | 5.21, 5.05, 5.19 | 5.23, 5.38, 5.19 | +2.3% |

The samples are random, and explain the spread: the worst single pair differs by 6.6% in downloads. `scenarios/alliance-frozen.toml`, the full size, has not been run.

At full model size with three `site run` processes, three replicas and loopback (one run each, 20M trained):

| | Without | With 180M frozen (687 MiB) |
| --- | --- | --- |
| Upload, bytes | 52,501,176 | 52,501,176 |
| Warm attempts, s | 3.3, 3.1 | 3.4, 3.0 |
| Peak of each node, MiB | 382, 629, 504 | 389, 671, 527; at most 688 after a `model replace` with a new frozen part |
| Peak of a site with its trainer, MiB | 297 | 1,025 |

With PyTorch and a 256 MiB backbone, the adapter adds 256 MiB to `fit` alone and saves no state. On the real `amazon/chronos-bolt-tiny`, 49,152 values are trained and
34.6 MB are frozen; a replica stores 35 MB after three versions.

## A node's memory

With 100M trained parameters (381 MiB) and two workers, the leader peaked at 2,166 MiB against the documented 1,469. Followers were within it. A dump of the
referrers of every large buffer showed why:

| Cause | Copies | Change |
| --- | --- | --- |
| `Leadership._lead` kept its first view in a local variable for the whole epoch | 1 | Delete it |
| The ingest loop kept the last run, and so the previous model, until the next uploads | 1 | Delete it |
| The leader loaded every node's partial sum at once | 1 for each node | Above 32 MiB, load one at a time while the others are fetched to the disk |
| The unmasked sum stayed beside the new model and its delta | 1 | Discard each block's pages once it is decoded |
| Compaction rebuilt a model into a new buffer | 1 | Rebuild in place |

The first guess was the partial sums. That change, with the last one and a release of the sum after the decoding, gave only 2,122 MiB, because the peak was during
the decoding. All five give 1,471, 1,359 and 1,352 MiB, sampled once a second. The others were not measured one by one, and neither was the effect on the time to publish.
Still outside the three copies: the delta during a publication, about 12 MB for each decoding thread, and 2.5 copies in each worker that computes a catch-up.
