# The control plane at 600 and 6,000 sites

Machine A is that of `docs/performance.md`. "VM" is an 8-core AMD EPYC virtual machine whose speed
varied by up to 60% between runs, so small differences there are not significant.

## Problem

- `scale-6000` changed its leader twice without a fault, both times at the end of the shares phase.
- Its 24,000 sites took 68 s to connect. With 4,800 sites on 4 loaded cores, they had not all
  connected after 290 s, and TLS handshakes were 65% of the workers' profile.
- `peer-600x100k` took 16.6 s a round on 8 cores, with 0.13 s of CPU for each site.

| Machine A | Before | After, one run |
| --- | --- | --- |
| `peer-600x100k`: round; site CPU | 16.6 s; 0.13 s | 10.3 and 10.9 s; 0.089 s |
| 24,000 sites connect | 68 s | 25 s |
| 6,000 sites: version 1; version 2 | 252 s; 150 s | 185 s; 139 s |
| Leader changes without a fault | 2 in version 1 | 0 in three versions |
| A round with all replicas killed at half of the upload | not completed | 143 s, 5,400 of 5,400 live sites |

The 6,000-site runs had a profiler attached and a time limit. The limit ended the second one during
the oracle's comparison, so only the protocol's checksums verified its three versions.

## The leader changes

The guess was a slow planning loop or missed etcd heartbeats. The leader's loop was mostly idle.
Closing the shares phase made four copies of a 233 MB table on that loop, and followers allow 2.5 s
of silence. The table is now written once, in blocks, and from 1,000 sites on in a thread.

## Mass reconnection

A site hedged its connection to the other nodes after 0.5 or 3 s, and every refusal by a node without
a leader cost a full handshake. Both multiply the load when all nodes are merely busy. The table counts
connections accepted after a restart of all replicas, with 1,500 of 6,000 sites on four VMs. Each site
needs one, and each unfinished upload another.

| Changes, cumulative | Connections |
| --- | --- |
| Timeouts exclude the site's own stalls | 21,850; 13,823 |
| Idle sites retry at their longer heartbeat interval | 24,670: no gain by itself |
| A starting worker holds a session request for up to 15 s, until it has a leader | 18,529; 11,555 |
| Hedges and timeouts are 3 times longer after every node has refused promptly | 10,258; 9,840; 7,781 |

The first change was expected to be the whole fix. Removing it from a later build changed little:
160 and 187 coordinator core-seconds without it, 166 with it. At 24,000 sites the restart took about
37,000 connections and 20 s. A cold start still takes three connections for each site, because of the
first hedge at 0.5 s.

## A site's CPU

At 600 sites, a site verifies about 460 signatures and makes 510 key agreements. On the VM they cost
72 and 45 µs, so the floor is 56 ms; the two libraries were half of all busy samples after the changes.
libsodium's X25519 was no faster than OpenSSL's (38 against 33 µs), and constructing a public key
object costs 2 to 3 µs, so both stay.

| Change | Without | With | Measure |
| --- | --- | --- | --- |
| BLAKE3 `derive_key` replaces HKDF-SHA256 | 5.9 µs | 2.0 µs | One key, VM |
| t - 1 random shares, and the others by extrapolation | 0.81 ms | 0.20 ms | 143 of 229 shares, VM |
| | 11.4 ms | 2.0 ms | 600 of 1,000 shares, VM |
| Workers cache the newest page of manifests | 25.3, 22.1 s | 9.1, 12.6 s | Coordinator CPU of version 2; the VM was also faster in the runs with the cache |

The first manifest cache did not share a read among concurrent requests, and left that CPU at 21 to 28 s.

Three changes affect only the simulator, and so the comparison with Flower but no deployment:

| Change | Round without, s | With, s |
| --- | --- | --- |
| One site process for each core, not for three quarters of them | 14.0 to 14.2 | 11.8 to 13.1 |
| Protocol steps run between loop iterations, not in threads that contend for the GIL | 13.5 to 15.6 | 13.2 to 14.0 |
| A killed site sends a FIN even if a status is unread | 10 more in 4 of 9 rounds | No reset in 12 rounds |

A reset made the leader wait for 15 s. It is rare for a site with its own process, which reads a
status at once. Only draining the socket was not enough, because a status could arrive before the close.

Sites also poll their certificate every 30 s instead of 2 s, which was 9% of their event loops at
24,000 sites, and the simulator polls a large sample's status less often. Neither was timed alone.

## Idle turns

At 6,000 sites the upload phase left 40% or more of the cores idle. A trace of `scale-600` showed why: an
8 MB upload took 0.05 s, but held its turn for another 0.15 s while the site masked its first block. A
granted turn now counts as a third of a transfer until it starts. On 24 cores of machine B, one run each,
that round fell from 11.2 to 7.7 s. Masking before the request would need no constant, but 6,000
simulated sites would each hold a block while they wait.

## Costs that grow with both the sites and the round's length

On one machine a round with ten times the sites lasts more than ten times as long, so every periodic cost for each site is quadratic.
The table has core-seconds of the twelve workers in version 2 of `scale-6000`, from a sampling profiler on 26 cores of
machine B, one run each. The first row is unchanged code, and shows that the machine was slower in the first run.

| Work | 2b97846 | All changes but batches | All changes | Change |
| --- | --- | --- | --- | --- |
| Decrypting uploads | 45 | 31 | 31 | None |
| Full garbage collections | 32 | 6.5 | 4.1 | One took 0.4 s and ran every 20 s. It now repeats that soon only if resident memory grew by a quarter |
| Requests for an upload's turn | 15 | 6.9 | 8.6 | A request waits for up to 18 s, not 5 s, before the site must repeat it |
| Reading, handling and answering control messages | 127 | 84 | 55 | Heartbeats are answered in batches, up to 0.12 s late. A shared read buffer removed 4 s of the first column |
| TLS handshakes | 58 | 32 | 22 | None; presumably fewer sites reconnected |
| All coordinator processes | 598 | 393 | 332 | |

The first comparison, of the outer columns only, suggested that batches gained nothing, because reads had become cheaper by the same factor as replies.
The middle run showed that batches make both cheaper. Its round was also longer, 124 against 93 s, which explains part of the difference.
On machine A, 6,000 sites now cost 15.0 times the CPU of 600; single runs gave 19 on machine B and 21 or more on machine A before.

| Considered | Why not |
| --- | --- |
| Heartbeats of idle sites every 45 s instead of 15 s | It saves a quarter of the heartbeats, but an idle site on a paused node would outlast the leader's wait for it |
| Pinning the TLS key exchange to X25519 or P-256 | A handshake cost a worker 2 ms and a site 5 ms, because these machines' OpenSSL configuration prefers P-384. OpenSSL's own default is already X25519, and a pin would override an administrator's choice, including a post-quantum one |
| Verifying the version before fetching the roster | It saves one connection for each site, but only when the roster is new to it |

## What remains

- The leader waits a quarter of the round's age for killed sites: a fifth of `peer-600x100k`.
- The committee grows from 255 to 647 and the degree from 108 to 186, so shares and unmasking grow
  25 and about 16 times. Heartbeats still cost the product of the sites and the round's length.
