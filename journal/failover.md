# Failover without an abort or a cut-off

## Problem

Losing a minority of replicas must cost time only. Safety comes from the compare-and-swap, and no run of the
fault matrix broke P1 to P5. Liveness did fail: the first run of 60 cells at `round_seconds = 8`, where the
upload deadline is at 4.8 s and a setup phase has 0.96 s, passed 51. Two of the nine failures were a race in the
simulator's snapshots; the rest cut off up to 6 of 20 live sites or aborted. All runs shared a 32-core machine with a load
average of 60 to 170.

## What was changed

The first three rows were measured together (56 of the 60 cells passed; two failures were the first-boot bug below), and so were
the others (60 of 60). They were not measured one by one. Times are computed from the timeouts of an 8 s round.

| Symptom | Cause | Change |
| --- | --- | --- |
| Partition: a third of the sites cut off, or an abort | The isolated node kept its sites for 3.9 s, or 5.2 s if it led, because it could not tell a partition from an election | Every replica sends heartbeats. A process that hears neither a remote leader nor a majority releases its sites after 1.5 s |
| Pause: sites cut off in the *next* round | An idle site allowed three idle heartbeat intervals (6 s) for a reply | It sends as rarely, but expects a reply as soon as an active site does |
| Pause in keys or shares | The phase's deadline passed before the sites could move | A phase stays open for the sites of a silent link, if the later phases keep their time |
| A restarted site cut off | Its first choice was the paused node, with a timeout of 15 s | Connections are hedged across nodes |
| Four sites missed the keys, then too few members were left | Pauses too short to be noticed added up | A setup phase stays open while answers arrive |
| Abort at the upload deadline with 3.2 s unused | The reserve was only for a failover during unmasking | Half of it may go to a failover, or to reaching `min_survivors` |

One more cut-off appeared only after these changes: a site vanished, the leader failed, and the site returned just after the
next attempt opened. The new leader had never seen it leave, so it did not wait. It now waits one `silence_seconds` for unknown
sites in the attempt after a takeover.

A floor of a few `silence_seconds` for the setup phases was considered and not built: two silent dropouts would
use up the whole window of an 8 s round. The extensions apply only where there is evidence of a node's failure or of progress.

On separate machines with a saturated link, live sites were dropped as `disconnected` 5 s into a window of 34 s. Raising
`silence_seconds` would also have slowed every failover. Instead a site tolerates up to 2 s without a reply, and the upload
phase waits up to 6 s for a lost connection. Packet loss is the inferred cause; the simulator does not model it.

All 492 cases of `benchmarks/fault_matrix.py --seed 7` then passed in one run on f6d9a6b, at a load average near 100.

One later run of `minority_5x120s-pause-follower-confirm` cut off a live site in the round after the pause. It did not recur in 43
repeats, so its cause is inferred. A trace of departures showed that every site that had moved away from the paused node was
reported as killed when that node resumed: aiohttp replaces the peer's close code with 1006 if its own reply cannot be sent. A killed
site is awaited for as little as 0.4 s, so a site whose move was still under way could be dropped. The close frame now decides, an
abandoned handshake no longer counts as a kill, and the keys phase waits up to 3 s for a killed site, which can still join.
The first guess, a slow restart of a simulated site, was not confirmed by delaying restarts by 1.2 s.

With seed 8 on e1be6aa, four clusters at a time on 8-core virtual machines, 489 of 492 cases passed. The three others had five replicas and 8 s rounds.
In two, a failover used most of the upload window, and live sites were cut off with the reserve unused, because the extension applied only
during the failover itself. It now applies after any failover in the attempt. The third aborted before its fault: the calibration alone took 4.9 s.

The same matrix on 059bab3 passed those three and failed three others, again with no violation. A cancelled blob write logged a traceback, which is
fixed. One case was wrong: a partition just after the commit interrupts the next attempt, which it did not exempt. In the third, an 8 s round cut off two sites
before its fault, after a calibration of 4.1 s at a load average of 17 on 8 cores. That one stands: such a round needs spare cores.

## One upload deadline

`slow_links-pause-follower` failed once on f62f232, on two cores that a second test and a full-size simulation also used. The calibration took 7 s
of the 54 s window, the paused node's sites lost up to 13 s, and two were left out as `link_too_slow`. They lacked about 3 s, the length of the extension.

Two rules defined the deadline. The leader kept the phase open for the extension, but only for sites that it still awaited, and it compared their estimates with
the unextended deadline. A site with a measured rate was therefore dropped before it could use the extension. The tests of the extension sent no rates, so they passed.
`PhaseCollection.get_upload_deadline` now serves both decisions. On a simulated clock, with five sites, the deadline at 54 s and its extension at 57 s:

| Case | Before | After |
| --- | --- | --- |
| A site fails over and would finish at 56.8 s | `link_too_slow`; told to stop if the phase stays open for another site | Committed |
| Two uploads are committed, three are required, and the others would finish at 55 to 56.8 s | Abort | All five committed |
| A site would finish at 56.8 s without a failover of its own link, or at 60 s with one | The phase closes early without it | The same |

- **The deadline is per site.** One deadline for the phase would depend on which sites are awaited, which depends on the deadline. It would also
  make the round wait for slow sites that the failover did not affect.
- **Until enough uploads are committed, every estimate uses the extension**, because the leader cannot yet know whether it will need it. The cost: the phase may
  close half of `silence_seconds` and one heartbeat interval later, if a site would finish only within the extension.
- **Sites needed no change.** A site never ends an upload by its own clock; `site/checks/deadline_estimate.py` serves only `secagg site check`. The trainer's deadline,
  upload widths, mirroring and checkpoint flushes still plan for the unextended deadline.

The extension ends when it did before, so the round's time bound is unchanged, and a site that lacks more than the extension is still cut off.
With seed 1 on two cores, the six `slow_links` cases and 13 other cases with a fault or dropouts during the upload passed in one run. The slow rounds
took 43 to 48 s, so none needed the extension; the starved run was not reproduced with real processes.

## A slow site missed the extended deadline on 2 cores

In the test suite on 2 cores of a busy machine, `slow_links-pause-follower` failed once at 9dd17ef. Eight sites that changed nodes sent about
1.3 MB more than the others, and the ninth 2.6 MB more. The guesses were a second change of node, a lagging mirror and a read timeout.
All three were wrong. Traces of offsets and measured rates in overloaded repeats showed two causes:

- **The abandoned connection kept the link busy.** aiohttp closes a cancelled request's connection gracefully. The TLS and socket buffers held
  1.1 MB, and the paused node's kernel still accepted it. A resumed tail of 7.3 s took 10.8 s. Such a connection is now reset.
- **Some sites uploaded 32 bits instead of 28**, which is the second 1.3 MB. Their probes lasted 0.16 s, so a latency that load overstated by 0.1 s
  multiplied the rate. The calibration upload of 1.7 kB also ended the probes, although it measures nothing. A probe shorter than 1 s that
  does not prove a fast link is now followed by probes four times as large, and only a main upload ends them.

The unchanged case, with three simulations at once on each pair of cores, 27 runs of each variant side by side. The true rate is 250 kB/s.

| Variant | Runs with a cut-off | Round, s: median, worst | Measured rates, kB/s | Sites at full width, of 540 |
| --- | --- | --- | --- | --- |
| 9dd17ef | 3 | 53.0, 58.3 | 167 to 1,340 | 54 |
| The reset alone | 1 | 51.9, 59.4 | 142 to 1,343 | 72 |
| The probes alone | 0 | 52.2, 57.2 | 185 to 505 | 0 |
| **Both** (540dc46) | 0 | 50.1, 55.4 | 198 to 506 | 1 |

The larger probes cost up to 8% of the model's size instead of 2%, once for each site process. By calculation, the three that the shares phase
may await take 1.7 instead of 0.8 s here, and 7.5 instead of 3.1 s for 80 MB at 2.7 Mbps. The alliance's 2 Mbps sites keep the small size.
A first version stopped after three large probes to save bytes. An independent review by a model showed that four stalls in a row then left a fast link at 0.002 of its rate.

## A leader deposed while it published a large model

With 200M parameters, 9fcb9f8 published the second version in 13 to 36 s, against 8 to 23 s for e1be6aa (three alternating runs). The logged steps added up to
only 5 to 8 s. The guess was that writeback of 45 GiB of uploads stalled etcd. The logs showed instead that the leadership changed, up to twice, and publication began again.

Stack dumps of the stalled event loop were almost all in the TLS write of the model's replication. aiohttp's writer yields only when the socket is full, a peer on loopback
kept up, and each write waited for the GIL behind the decoding threads. So one batch of blocks stopped the heartbeats for about 2 s. The stream now yields after each block.
In one traced run each, stalls of the leader's loop above 0.7 s fell from three to none, and the two publications took 7.6 and 8.0 s instead of 11.8 and 7.5 s.
The replicate step grew from about 0.9 to 1.9 s.

A checkpoint is as large as the model and took the same writer, so the yield moved into the chunk iterator that all bodies share (a3b5642). The replicate step stayed at 1.6 s (one run each).
In two sets of three alternating runs, the second version published in 11.0 and 11.7 s at the median (7.6 to 13.7), against 11.9 and 7.9 s (6.8 to 19.3) for `baseline`. The sets disagree on which is faster.

## Decisions without links to a majority

Two faults had one cause: a replica that had just resumed drew conclusions from its own missing links.

| Symptom | Cause | Change |
| --- | --- | --- |
| The soak with seed 11 failed at 245064d: one attempt of 1,000 left out 4 of 15 live sites | The leader resumed from a pause while both followers restarted. For 3 s its workers refused every site, as they do without a majority, and it counted those 3 s as the sites' time to reconnect | That time starts anew for as long as the leader has no links to a majority |
| After 7 of 7 pauses on separate machines, the resumed replica deposed a live leader | It read the store and claimed the next epoch before its links had reconnected | A claim needs live links to a majority, which report whether they still hear the leader |

`tests/coordinator/test_driver.py` and `tests/faults/test_resumed_replica.py` fail without the changes. The first race was not
reproduced with real processes: some sites, but not all, must return in the last tenths of a second of the wait.
A delay before every claim would have fixed the second too, but would lengthen each real failover.

## Disks and processes

- **A wrong version was published.** Sixteen bytes changed in the leader's file of the base model during a round went into
  the next version (error 0.78), because the file is mapped and was verified only when loaded. The checksum covers the
  updates, not the base. The base is now hashed again after decoding, beside replication. A private copy would cost the
  model's size in memory and a copy on the critical path.
- **A leader with a full disk stalled in the reveal phase**, since fetching a partial sum wrote it to disk first. Stepping down
  would need a test of the disk that predicts a large write. It now keeps such blobs in memory, and the other replicas form the majority.
- **A stopped child** keeps its locks and its share of the port. The supervisor replaces one that it sees stopped for 1 s.
  A process that hangs without being stopped is not replaced: a timeout cannot tell it from a healthy process on an overloaded machine.
  With the leader's worker or core frozen by `ptrace` during the upload phase, the next two versions took 12 and 22 s under load, with no abort or cut-off.
- **One broken path** between two replicas would make them claim leadership in turn. A replica now does not claim while
  the leader and its followers form a majority. The first version compared epochs with `>=`, which is true for epoch 0, and hung a first boot
  whenever the links came up before the claim.
- **A dropped cancellation** is the suspected cause of one run in which a node committed no upload for three attempts. It was
  not reproduced. Retry loops now end when their task is being cancelled, and cancellations repeat.

## Memory

Three soaks of 1,000 versions with 95 to 99 faults had no violation. The first had two aborts for a change of update scale; the others
had no abort and no cut-off. Open files stayed flat, and every replica ended with exactly the versions and the roster.
Resident memory of the three Python processes of the replica that is never killed, as the median of each quarter:

| Variant | MiB | Growth from the second quarter |
| --- | --- | --- |
| No periodic collection (earlier TLS server, data on disk) | 288, 324, 348, 371 | 47 |
| `gc.collect` every 20 s (data on tmpfs) | 256, 275, 285, 296 | 21 |
| The same and `malloc_trim` (data on tmpfs) | 254, 268, 271, 278 | 10.1 |

Python starts a full collection by object count, so reference cycles kept old views and blob mappings. A collection took 8 to 36 ms.
The last variant still missed the soak's limit of 10 MiB. Over 450 rounds without faults, a process
grew by 1 to 2 MiB after trimming, in steps. Under faults, free heap space grew faster than used space, which suggests
fragmentation by the buffers of short-lived connections. That it levels off has not been shown.

Three more soaks, with seed 5, showed that glibc's per-thread arenas held the free space:

| `MALLOC_ARENA_MAX` | MiB | Growth from the second quarter | Other failures |
| --- | --- | --- | --- |
| Default | 271, 301, 316, 344 | 43 | Open files grew by 17 |
| 2 | 260, 281, 292, 293 | 11.1 | None |
| **1** (the product) | 255, 268, 275, 277 | 9.2 | One P4 report |

### Later causes

| Variant, each including those above it | Seed | MiB | Growth | Result |
| --- | --- | --- | --- | --- |
| The new fault records (below) | 5 | 258, 265, 275, 279 | 13.9 | Fails the memory limit |
| Two reference cycles removed (with heap counters logged) | 5 | 257, 271, 270, 275 | 4.1 | Passes |
| Pools reuse the newest connection; the supervisor collects and trims | 5 | 252, 261, 265, 281 | 20.5 | Fails the memory limit |
| The same | 2 | 254, 272, 274, 273 | 1.6 | Passes |
| Catch-up batches of at most 512 KiB | 5 | 254, 263, 271, 274 | 11.1 | Fails the memory limit |
| The same, on idle virtual machines | 5 | 254, 260, 266, 272 | 11.8 | Fails the memory limit |
| The same | 11 | 252, 260, 258, 257 | -2.8 | Passes |
| A trim every second, earlier collections, and pages of 200 manifests (0516f69) | 5 | 243, 250, 252, 256 | 5.7 | Passes |
| The same | 11 | 243, 249, 253, 255 | 6.5 | Passes |
| 059bab3, 3,000 versions and 295 faults | 2 | 250, 255, 258, 257 | 2.7 | Passes |

None had a violation, an abort or a cut-off, and open files and disk use were within their limits. Most shared their cores with other tests.

- **The cycles were ours.** A closure in `concurrency.py` that rescheduled itself kept each run's view, partial sum and mapped blobs.
  A failed task and its caller's frame kept closed TLS connections. The core held up to 46 blob descriptors (a median of one eighth of the run), and now about 5.
- **The supervisor** grew from 51 to 56 MiB of anonymous memory without a collection, and stays at 49 to 51 with one.
- **The order of the pool** made no measurable difference under this load. It lets a burst's connections expire while a few requests continue.
- **Serving a catch-up** raised a worker from 56 to as much as 103 MiB until the next trim, because four batches of 100 blobs were in memory several times over.
  The soak samples just after a recovery, and peers ask the leader first. So the growth depended on the quarter in which the measured replica led, and
  the first two passes above owe their margin to a high second quarter. A batch is now at most 512 KiB.
- **No leak was found.** After a collection, the core's `malloc` bytes in use stayed between 23 and 28 MiB over 1,000 versions. The only object count that grew was
  that of the manifests in the scrubber's page, which holds at most 1,000.
- **The rest is in the C heap.** Stacks, mapped files and Python's arenas stay within 1 MiB after the first quarter. The last three changes were
  measured only together, and their CPU cost not at all. uvloop gives each outgoing TLS connection 256 KiB, which stays resident if earlier data
  touched those pages, so free pages are now released every second. A page of manifests grew with the chain until version 1,000.

## A false P4 report

One soak reported that version 73 was published without a majority. The harness was wrong.

- It recorded the outage before it applied any fault, and ended the record after it had undone them all.
- A replay of the seed shows that this outage killed two replicas in turn. The second was not signalled until every process of the first had exited.
- The commit ended 25 ms after the record. In a later run, the faults of one outage were up to 113 ms apart. The logs of the reported run were not kept, so the time of its second kill is unknown.
- With a delay inserted before the second fault, or after the first step of the recovery, the old records give the same report for a correct system.

Each replica now has its own record. It begins when the partition is in force or every thread has stopped, and ends just before the step that undoes the fault.
One record after the last fault would have been simpler, but would miss the time between the second and the third fault of three.
`tests/faults/test_outage_records.py` inserts both delays, and plants a publication in an outage by making the partition ineffective.
The check compares the cluster clock with the wall clock. Over 1,000 versions the former lagged by less than 0.07 s.

An independent review by a model found that these records hid a publication that spans the start of a third fault. The checker now merges adjacent intervals.

The short soak of the test suite had the same race, and another: with two or three samples in a quarter, the sites and pooled connections
that come and go moved the median of open files by up to 35, against a limit of 10.

| Rule for open files in a short run | Verdict |
| --- | --- |
| The busy second quarter against the idle end (caadff7) | Rejected: it misses a leak of a few dozen sockets |
| The idle start against the idle end, on all replicas | It caught a planted leak in an independent review by a model, but start-up connections added about 15 to the limit |
| **The same, from 65 s after the first version** | Chosen. Memory, disk and the long run keep their original rule |

A long soak of 097f753 (seed 5, beside the fault matrix) then failed that original rule, with quarter medians of 187, 177, 181 and 190. Using the idle rule for long runs too
was tried, and an independent review by a model rejected it: it missed a planted leak that idleness releases, as two earlier leaks did, and its effective limit is about 19. The rule is unchanged.

Three diagnostic runs (seeds 5, 11 and 17) sampled the replica's descriptors every second from about version 450 on. For each 100 versions, the median of those that
are not sockets stayed at 46 to 49, and that of the sockets moved between 114 and 141 without a common trend. The idle cluster ended at most 9 above its start. This points to noise, but the
failed run has no such record. The soak samples once for each fault, about 28 times a quarter; sampling every second is the untried next step.
