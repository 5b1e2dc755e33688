# Bytes that change after their check

## Problem

At 6529021 a node verified a file once and then used its mapping, which changes with the file.

| Bytes | Effect of a later change |
| --- | --- |
| A staged upload, hashed as it arrived | The sum's checksum failed, and the attempt aborted |
| A duplicate that is subtracted | The same |
| Partial sums and share tables | The same |
| The base model | The leader's core ended after decoding, on a second check |
| A served blob | The site fetched it again |
| Any of them, truncated | SIGBUS |
| The running sum, read by a hedged local write after its caller had resumed adding | A blob with the wrong content under the right name |

## Options

| Option | Verdict |
| --- | --- |
| Keep the mappings, and check again after each use | Detects late, cannot undo an addition, and leaves SIGBUS |
| One sealed `memfd` for the processes of a node | Not built. It needs descriptor passing between processes that restart separately. |
| **Read into private memory, then verify that copy** | Chosen for uploads, sums, tables and the leader's model |
| **Keep an XXH3 checksum for each MiB, computed together with the digest** | Chosen for served blobs, so that a download needs 1 MiB whatever the model's size |

Subtraction is gone. A node that must remove an upload reloads its last committed sum and adds the other files
again, at most about 32. Any of them that has become corrupt is simply sent again. A checkpoint replicates a copy of the
sum, which also lets additions continue meanwhile.

## Costs

- An upload is copied once more, and hashed in the core instead of the worker. The reads took 0.35 s for each GB on a loaded machine.
- Each process holds its own share tables during the reveal: calculated, 466 MB for each worker at 6,000 sites.
- A slow upload that is corrupt is noticed only at its end. It is then copied from its mirror, which cost 0.7 s of a 60 s round in virtual time.
  If the bit flipped before it was mirrored, or there is one replica, the site repeats everything and may miss the deadline.

## What went wrong first

- Every worker held a private copy of the model. Workers need only the header.
- To keep a slow fsync out of each phase, a load falls back to a download into memory. With the machine overloaded, every worker then downloaded
  each new model, which added to the load: up to 2 GB in three rounds of a 20 MB model. A worker now reuses the previous header.
- A receiver waited for the blob's lock. Two nodes that hold the same upload produce the same sum, so a degraded node's trickling copy
  blocked the healthy node's until the deadline. The deterministic simulation found it. The lock now has a timeout.
