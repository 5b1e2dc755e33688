# The ledger and its write order

## The problem

Versions, commands and rosters lived in etcd or SQLite. To survive a damaged last disk, `recover` had grown
parsers for etcd's log and pages, a search for flipped bits, and a second table in SQLite. It still lost
records (LOSS-74, LOSS-77, LOSS-80), because bbolt's pages have no checksums and one zeroed sector ends etcd's log.

Now each commit is a file that is named by its digest, and etcd only orders them. `docs/architecture.md` has the
format and the five steps. This file records the choices inside the core.

## Choices

| Question | Tried or considered | Chosen, and why |
| --- | --- | --- |
| Are checkpoints entries? | The design kept them only in etcd, and aborted the open attempt after a rebuild. That needs two kinds of record, a state that the ledger must interpret, and sequence numbers that can go backward. A single replica would lose its checkpoints with each restart of the core. | Every commit is an entry. A checkpoint has just fsynced a partial sum on a majority, so one more small file is noise. A restart of the whole cluster loses no committed upload. |
| How does a single replica commit? | A separate path without compare-and-swap | The same writer on a store in memory, which starts from the ledger's head. |
| What bridges a gap? | A start entry that lists the lost entries and their replacements. Every reader would need that case. | `recover` writes the surviving records as a new chain. Its entries have no state, so a partly written one is never a head. |
| How many copies on a replica? | First one. Porting the tests showed a regression: etcd had each record in its database and in its log, so one bad sector of the last disk used to cost nothing. | Two of each entry with records, which costs one more file for each version. Only a single replica also copies the other entries. |
| Does the leader wait for its own disk? | It is simpler if the index follows the files. A leader with a full or slow disk would then delay every commit. | The index follows entries in memory, and the leader's disk is one acknowledgement among three. |
| Does a waiting replica link to the others? | First yes, with only the core read-only. It would count toward its peers' majority, appear as connected, and its workers would accept sites. | All its processes are read-only, and link only to their own core. |
| When is `released` written? | First after every release: four fsyncs, while the next entry needs the same journal. | At once after an entry with records, and otherwise within a second. Followers learn of other releases with the next entry or heartbeat. |
| Who copies a chain? | The leader pushes it | The receiver pulls pages of 2 MB from any peer, so two peers with different damage still supply a whole chain. |
| What does a core keep in memory? | All records, about 50 MB more each year | Headers and keys. A page of 1,000 manifests reads 1,000 files in 40 to 50 ms. |

## Start time and memory

`python benchmarks/ledger_start.py DIRECTORY`: 52,560 entries with a state of 20 kB (1.1 GB), on a busy 32-core machine.

| | Cached | Uncached | Resident memory |
| --- | --- | --- | --- |
| One file at a time | 2.9 s | 11.6 s | +48 MB |
| Readahead of 256 files (kept) | 4.0 s | 5.3 s | +48 MB |

The second row ran under several times the load of the first. A failover loads nothing, because every core already has its index.

## Members

A rebuild needs every member, and a release counts only members. Removing an absent replica therefore trades one
two-fault case for another:

| Replica C is absent, and then | While C is a member | After its removal |
| --- | --- | --- |
| B restarts | The cluster waits for C or the operator | A and B rebuild unaided |
| B fails as C returns | A and C continue | The cluster waits for B, or for its empty successor |

The second row cannot be avoided. If A and C released an entry without B, then a rebuild by A and B would miss it once A's
disk had been rolled back. So the writer keeps that window short: it offers the tail to an absent replica every 0.1 s, and
adds it on its first acknowledgement. A replica that is known to be absent is removed before the version's entry,
so that no client sees a version while it is still a member. One that fails at the last moment is removed within 2 s.

What a pause costs a follower, in the deterministic simulation with rounds of 0.6 s (three seeds each):

| Pause | Removed after | A member again after it resumes |
| --- | --- | --- |
| 1 s | Never | |
| 3 s | 2.3 to 3.0 s, or never | 0.02 s |
| 10 s | 2.3 to 3.0 s | 0.08 to 0.10 s |
| 30 s | 2.3 to 3.0 s | 0.33 to 0.38 s |

It restarts no process, and copies only the entries that it missed.

Two mistakes were found later. The entry that adds a member counts only the earlier members, so as the tail of an idle cluster
it made the next leader wait for all of them. Another entry now follows it at once. And a timeout of 15 s removed a paused
leader only after 16.9 s, because the election comes first. It is now 10 s.

## Publication

`benchmarks/publication_latency.py` times a round from its last upload until a site has verified the version: 40 rounds of
four sites, with the same round protocol on both sides. No idle machine was available. Alternating runs differed by -1 to +141 ms
as the load changed, so the two releases then ran at the same time. The load average is for 32 cores.

| Replicas | Load average | 3f62261, median ms | With the ledger | Added |
| --- | --- | --- | --- | --- |
| 3 | 46 | 196 | 217 | 21 |
| 3, in tmpfs | 44 | 156 | 182 | 26 |
| 3 | 78 to 93 | 251, 252, 291 | 328, 326, 359 | 68 to 77 |
| 1 | 43 to 59 | 140, 149, 166 | 152, 168, 183 | 12 to 19 |

The limit of 50 ms holds at a load of 1.4 times the cores, and not at 2.5 times. Each commit adds one request and one durable
file (3.3 ms here), and on a saturated machine each of their thread and process switches waits for a core. The state had four
sites; the design's prototype measured about 20 ms for a state of 600.

## What checks it

The deterministic simulation runs this code on simulated disks. `tests/deterministic/ledger_checker.py` checks each commit and
each state that any process adopts against the files that would outlast a power loss. Eight injected bugs show that it can fail.
Random schedules found two of them only after 100 to 220 s (a claim before the tail is complete, and a removed replica's
acknowledgement), so those have directed schedules. The first is rare because each candidate stores the tail as soon as it
reads it. The simulation stays in one generation: it does not run the supervisor's rebuild.
