# What is replicated, and who writes it

## Problem

A round moves 48 GB of uploads, and must survive the loss of any minority of replicas without
counting a site twice or losing one that was told "committed". Consensus cannot carry that volume.

## Options

| Replicate | Bytes between nodes, 600 x 80 MB | Verdict |
| --- | --- | --- |
| Every upload, to one more replica | 48 GB (calculated) | Adds a second TLS send and receive for every byte; about twice the coordinator's CPU |
| Nothing until the phase closes | 0.24 GB (calculated) | A lost node costs a third of the sites their whole upload, and nobody can be told "committed" early |
| Running sums, as checkpoints | 80 MB for each checkpoint; one for at most 32 uploads or 15 s | Chosen |

Only the third was built; the first two fail on arithmetic. Slow uploads are the exception: they are
mirrored as they arrive (`upload-mirroring.md`).

## Decisions

- **One state record.** Leader, epoch, head, attempt and checkpoints are one value, changed by
  compare-and-swap. Fencing then needs no second key and no lease: a claim changes the revision that
  the old leader compares. The record holds digests and bitmaps; it is about 20 kB at 600 sites.
- **The leader commits checkpoints for the nodes.** The starting design had each node
  compare-and-swap the record itself. One writer has no conflicts to retry, aggregators need no
  store client, and the rule "no site in two checkpoints" is one pure function. The cost is that
  checkpoints wait during an election.
- **A checkpoint's sum goes to a majority only**, preferring this node and the leader, who needs it
  next. Share tables and models go to every replica, because every worker serves them.
- **Share tables are incremental and transposed.** Each checkpoint adds the bundles of its new
  members only. Cumulative tables would resend 233 MB in each checkpoint at 6,000 sites (calculated).
  Member-major order makes one member's reveal request a contiguous read.
- **Answers of an open phase are not replicated.** A new leader asks again, and sites repeat the
  same bytes. Revealed shares never reach a disk this way.
- **Control messages use one WebSocket for each site.** Long polling needs a second connection to
  send while a poll is pending, and gives no prompt signal that a site has gone.

## What went wrong first

The first full-size run was correct, but used 21 to 34 GB of summed resident memory and 52 GB of
disk, and 558 core-seconds in its first round.

- Every download mapped the model file again, and every uncommitted upload stayed mapped. Readers
  now share one mapping, and an upload is mapped only while it is added.
- All 600 uploads were staged at once. Fresh page cache is several times as expensive as reused
  pages on a virtual machine. Fast uploads now wait their turn (`coordinator-cpu.md`).

With both changes: 11 to 12 GB, 17 GB of disk, and 195 core-seconds in the first round.

`aiohttp`'s `iter_chunks()` never ends on an empty request body, and spins without yielding. One
empty probe froze a worker. All bodies are read with `iter_any()`.
