# LOSS-43: a snapshot from just after `recover` repeated the override

**Found by.** A model's reading of the replica's supervisor and disk guard.

**How it showed.** `recover` on A, and a snapshot of A. A and B published versions 2 and 3 while C was down. B stopped, and A's snapshot
was put back. C joined A, and the two served version 1. On its return B would have been no voter, and discarded its log.

**Cause.** A's disk named itself as the only member, so its start required only any majority of the supervisors. A second path had the same
result: a log from that moment beside a later `guard.json` passed for a lagging voter, and elected itself.

**Options.** A's snapshot and C's disk are, bit for bit, those of an override that nobody has joined. No record on a disk can distinguish them.

| Option | Result |
| --- | --- |
| Require every replica until a majority has joined | Safe, and chosen as the rule. Alone, it would end the documented recovery with a majority. |
| Let the override expire | Only narrows the interval, and depends on a clock. |
| Compare the inode and ctime of `anchor` | Finds a copy, but not a block snapshot. |
| A start option by which the operator confirms | It would stay in the service's command line. |
| Keep the override's members in shared memory | Chosen as the exception. No disk snapshot restores it, and its loss only makes the start wait. |

**Fix.** While the recorded quorum is less than a majority, every replica must answer. If the chosen replica's file in `/dev/shm` names at
most two members, only those must. With three members, two others could promote a fourth without it. `quorum_index` in `guard.json` marks
where the quorum last grew, and a log that ends earlier never starts as a lagging voter.

The search now starts from an override too. It found two gaps in the first fix: such a log also started after a barrier, and with five
replicas the mark was missing between one voter and a majority.

**Tests.** `test_snapshot_after_recover_loses_no_version` (the command line, with sites),
`test_snapshot_from_just_after_an_override_does_not_repeat_it`, `test_log_from_just_after_an_override_does_not_start_under_a_later_guard_state`,
`test_override_requires_every_replica_after_a_reboot` and `test_no_schedule_repeats_an_override`. The first three failed before the fix.

**Cost.** The cluster needs every replica or its successor, instead of a majority, if the chosen machine reboots between the command and the
join of a majority, or if the command ran in another container or as another user. The same holds for five replicas that restart in the second
between the third member's join and the placeholder. An override that is never joined leaves an empty file in `/dev/shm`.
