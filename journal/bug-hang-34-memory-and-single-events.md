# HANG-34: Memory growth and unexplained single events (open)

- **Found by:** Earlier soaks and fault runs ([overload-verdicts.md](overload-verdicts.md), [failover.md](failover.md)).
- **Symptom:** One soak grew by 14 MiB, against a limit of 10. Once each, a node committed no upload for three attempts, a live site was cut
  off, 13 files stayed open, and a site rejected a delta's digest.
- **Tried:** One soak with the same seed, 5, and each heap trim logged: 1,000 versions in 1,000 attempts, with 162 faults. It passed. Memory by
  quarter was 245.4, 249.1, 253.5 and 255.3 MiB, so it still rose. Open files grew by 2.
- **The suspected cause** was that a busy process does not trim its heap. Processes were busy in 23% of their checks, for at most 23 checks in
  a row. The trim after three or more released 2.2 MiB on average, and no trim more than 9.2. That can move a sample, but does not accumulate.
- **After [bounding the connections](bug-hang-34-connections-after-a-pause.md):** The same soak, with 192 faults, had 240.4, 244.2, 249.6 and 249.3 MiB, and
  a constant number of files. That is within the limit, but the rise has another cause than connections. One attempt aborted with
  `update_scale_changed`, without a change of the updates, which failed the run.
- **`tracemalloc` in the deterministic simulation,** over 100 versions without faults: none of the 25 lines that grew most is in `coordinator`.
  The checker and the sites share that heap, and retain decoded messages, so this neither shows nor excludes a leak.
- **At 467d6fd:** One soak with seed 1 and 206 faults passed. Its memory still rose: 244.9, 249.2, 254.0 and 255.6 MiB.
- **`tracemalloc` and `mallinfo2` in a replica's real processes,** at 059bbd2 with seed 7, sampled each minute after a collection and a trim. From version 275
  to 706, the core's allocated heap varied between 22.5 and 24.2 MiB, while its resident memory rose by 2.2 MiB and the allocator's free space by 3.2.
  The lines that grew steadily, decoded records and the repairer's index of versions, added 0.6 KiB for each version. The rise is therefore probably
  fragmentation. The run ended at version 755 with [HANG-91](bug-hang-91-slow-log-scan.md), so it shows no plateau.
- **The reproducible part:** The repairer retains 1.0 MiB for each 1,000 versions, measured with `tracemalloc`. The check for deleted files keeps each version's
  blob references (about 0.7 MiB), so that it needs no quorum. The rest maps attempts to versions for repair requests. A restart rebuilds both.
  At one round in 10 minutes, that is 52 MiB a year.
- **Fix:** None. Reading the references from the store for each check would make `coordinator replace` depend on that store's speed and quorum, and an
  index on the disk would be one more file to verify. The single events got no further investigation.
- **Test:** `test_repairer_memory_does_not_grow_with_the_version_count` is expected to fail, and passes if both collections are disabled.
  No test shows the remaining growth or the single events.
