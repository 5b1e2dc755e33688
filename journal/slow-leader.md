# A slow leader, a throttled disk and a late failover

"Before" is 3a48a5dd. The replicas were 70, 80 and 140 ms apart. Every real run is one run on a machine at a load of 50 to 90, and the two sides of a pair
ran at different times unless stated. The limit is the same round without the fault, because two healthy replicas have the capacity for all sites.

## A leader with a slow link

**Problem.** The probes demand 43 Mbps, and half of that between regions. A leader above that keeps its role, yet receives every checkpoint and sends every version.
Moving its sites away makes that worse, because only their load had earned it a verdict.

| Option | Verdict |
| --- | --- |
| A higher limit for the probes | Not built. A probe of 5 MB spends 0.5 to 1 s on handshakes and slow start, and 0.17 s on a link of 250 Mbps. |
| Probes as large as a model | Not built: about 4 GB a round between regions, on a good day too. |
| Compare the nodes' peak throughput | Not built. It cannot tell a full link from low demand. |
| The latency of commits | [Tried earlier](judging-by-commits.md): every overload deposed the leader. An idle link of 50 Mbps also commits promptly. |
| **Compare concurrent copies of one blob** | Chosen. A hedge already runs that experiment whenever a copy is late, from one source and under one load, for no new bytes. |

A replica votes against a peer whose copies took 1.5 times as long as another's, beyond 12 round trips and 0.5 s, once they have lost 4 s in all. A majority's
votes cause a handover, but only to a replica without any vote, so two slow replicas cannot alternate. No site moves. The handover took 1 s with real processes,
so it waits for no particular phase. One vote already puts the replica last for mirrors and blobs. A vote ends with a timely copy, or after `round_seconds`.

| Seconds from the last upload to the version; the round | Before | After |
| --- | --- | --- |
| Real processes, 20M parameters, 9 sites, the leader at 80 Mbps (run at the same time) | 72 and 77; 150 and 161 | 8.7 and 5.7; 87 and 93 |
| Simulated (`test_slow_leader.py`), no fault | 3.3; 101 | 3.6; 101 |
| Simulated, the leader at 50 Mbps and without sites | 104; 211 | 3.2; 110 |
| Simulated, at 100 Mbps and without sites | 40; 145 | 3.0; 108 |
| Simulated, at 100 Mbps with its sites | 43; 194 | 4.9; 156 |
| Simulated, at 200 Mbps with its sites (no handover) | 7.9; 129 | 7.4; 129 |
| Simulated, all at 100 Mbps (no handover) | 13.6; 174 | 13.9; 174 |

The simulated rows differ only in this change. The real "after" also has the pulls from memory and the transfer of etcd's leadership.

**Limits.** A copy that ends before its hedge, at about 110 Mbps between regions, is compared with nothing. Such a leader stays, and adds up to about 15 s.
The evidence needs checkpoints, so it comes only in the uploads. A follower gets votes only as the first choice of the leader's own checkpoints.
This was not run at full size with a slow link.

**What stands in the way.** While the sites stay on the slow link, a handover does not save the round. In `replica_sweep`, whose good day takes 335 s, a leader at 250 and
400 Mbps took 573 and 558 s and cut off 14 and 3 of 40 sites, against 577 and 573 s before. Neither caused a handover, probably because a pull's many connections take most of the link there.
At 100 Mbps from 200 s on, the handover came after 65 s, and the round took 445 s. A verdict on a link still ends once the idle link passes its probes.

**A wrong result.** The first simulation deposed a leader at 100 Mbps before the change too. Each connection of a pull had queued 50 ms of bytes, which stopped the heartbeats.

## Which replica leads

The central replica gains almost nothing as the leader: a commit needs the nearest peer, which is 70, 70 or 80 ms away. So no handover prefers it.
etcd's leader matters more, because each commit first travels there, and it stayed on the slow replica after a handover. It now follows the replica whose commits take 50 ms or more.
With a tiny model and etcd's leader 80 ms away, the median of four rounds fell from 6.8 to 5.3 s, and that of their publications from 2.5 to 2.0 s.
The cost is that the leader's loss always needs an etcd election. The two full-size failovers took 5.2 and 5.8 s, which the sites' own 6 to 9 s hide.
An independent test noted that a replica's own slow disk also makes its commits slow, so it drew etcd's leadership to itself. A suspected or degraded replica no longer does
(`test_suspected_replica_leaves_etcds_leadership_alone`, with mocked commits). It still can before its first slow probe, and its successor then takes the leadership back.

## A throttled disk

**Method.** Each data directory was on a loop device with ext4 and 3 GB of dirty pages. The leader's was capped at 8 MiB/s and 100 IOPS by `blkio.throttle`.
That gave 524 s, against 534 s on separate machines. `slow_disk` in a scenario cannot show this fault, so `tests/deterministic/disk.py` now models the queue.

**Causes.** The node's received bytes excused its fsync for 40 s, although they only filled the page cache. And without its sites, a probe of one byte passes, which lifts the verdict.

**Fix.** The block device's own counters must show the throughput too. A degraded disk returns only after it has written one second of the round's rate within a second ([later bounded](bug-prom-132-modest-disk-never-returns.md)).
Those probes pause, so that they average under 4 MB/s. A large probe at all times was rejected: it cannot tell a throttled disk from a busy one.

| The main job at full size | Before | After |
| --- | --- | --- |
| Round, s | 524 | 409 |
| Verdict; new leader, s after the uploads began | 98; 94, once its etcd had stalled | 12; 14 |
| Publication, s | 18.5 | 8.2 |

The verdict was never lifted. "After" includes the pulls from memory, but none of the other changes on this page except the handover.
In it, etcd's leader stalled on the throttled disk 33 s after the verdict, which the transfer above now avoids. In virtual time, `leader:mibps=8` takes 342 s against 335 without a fault.
NFS, ZFS and overlays have no such counters, and keep the earlier excuse.

## The leader is lost late

The leader was paused 330 s into a cold round of the main job, which took 428 s. For a 2 Mbps site on it:

| Step | Seconds |
| --- | --- |
| The election, in parallel with the next step | 5.8 |
| The site misses two heartbeats, and connects | 6 to 9 |
| It repeats what the mirror lacked | 1 to 4 |
| On the mirror's node, it learns its offset | 1.5 |
| **On the other node, it idles while 36 MB are copied** | **10 to 14** |

Bit planes absorbed about 10 s of that, at the cost of optional precision. An early plan has none to spare.

Sending the site to its mirror would depend on how sites select nodes. Instead the node answers once the copy has begun, and holds up to 8 MiB of the site's next bytes until the prefix is complete.

| 30 sites at 2 Mbps, 8M parameters, paths of 100 Mbps | Idle seconds on the other node | From the fault to the last upload, s |
| --- | --- | --- |
| The site waits for the copy | 6 to 13 | 56 |
| It waits for the first range | 1 to 9 | 52 |
| It waits for 8 KiB on the open connection | 1 to 2 | 44 (detection was 2 s sooner) |
| A site on the mirror's node | 1 | 44 |

This was not repeated at full size. A copy that fails after its first bytes now costs the site one liveness timeout more. The 6 to 9 s remain: a shorter timeout would move sites under [overload](overload.md).

A second full-size run took 435 s. The paused leader returned 5 s before the last upload, and the phase closed 18 s after that upload. The cause was not established; that node may have repeated the sessions of dead sites.

## A replica that leads while it copies old versions

Eight downloads of old versions shared its link with the base model. They now pause while that model is being downloaded. In virtual time, on a link that needs 2 s for the model, it arrived after 11.6 instead of 17.6 s.
The rest is mostly each process's hedges, which download the same model from both peers. Those remain.

## A leader at 0.1 Mbps

In 18 cases of `fault_matrix --match degraded_3-throttle-leader` (seeds 1 to 3), the whole round took 10.7 to 21.7 s, and one case exceeded 20 s. In virtual time, 12 seeds add at most 14.9 s.
The 28 s of earlier runs did not recur, but nothing on this page addresses that case.

A shifted schedule made a throttled follower add 22.9 s. Its worker's old report of 1.7 MB/s excused it for 5 s, and a reconnection restarted the confirmation.

- *Treating an excused outlier as slow across its reconnection* gave a false verdict in `severe_overload 1`, with or without a shorter confirmation, and gained only 1.1 s alone. It was removed.
- The delay also raised the attempt's age, a quarter of which is a killed site's lease. The time for which a link with sites is suspended no longer counts, as after a takeover. The follower now adds 18.7 s.
