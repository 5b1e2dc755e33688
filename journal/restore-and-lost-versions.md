# Restore and lost versions

## Problem

A cluster that restarts from a backup or from an old disk goes back in time, and three mechanisms exist to refuse
exactly that. Sites refuse a used attempt number and an older or forked head. Node processes keep the state with the
highest `sequence_number` and the leader with the highest epoch. Blob pruning deletes the files of ended attempts that no
version names, which after a rollback are the last copies of the lost versions. The first `coordinator recover` handled
only etcd, and its test ran at version 0 with no site, where none of this shows.

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

## Where the restored state enters

| Option | Outcome |
| --- | --- |
| A restore file on every replica, which the first leader loads in place of the genesis | A chain over 128 records needs several transactions, so a replica with another file, or none, races with the loader. Old disks are not overridden. |
| An operator command to the running leader | Attempts with used numbers open, and pruning deletes, before the command arrives. |
| **Edit one stopped replica's store through a temporary one-member etcd** | Chosen. Restore and quorum loss end in the same override, and the leader has no recovery path. The files are on one disk until repair has copied them. |

## How far the counters jump

| Option | Outcome |
| --- | --- |
| The stored counter plus a constant | A second restore of the same backup repeats the numbers of the first. |
| Sites report their highest number | One lying site exhausts the key space. |
| **100 attempts for each second of the federation's age, plus one day** | Chosen. It needs no knowledge of the lost history. It depends on a sane clock, and attempt numbers become large. A wrong clock costs only progress, since sites still refuse. |

Pruning iterated over every attempt number since the last version, which the jump would make millions.
`first_prunable_attempt` removes that loop and protects the lost versions' files at once.

## Consent

A signed notice from the authority would spare each site a command. It would also let whoever holds that key and a
coordinator rewind every site unnoticed and obtain a second sum on an old base. `accept-loss` is therefore local, and
pins the manifest digest that the site's owner was told.

## A command that fails halfway

`recover` wrote its override first and checked the clock afterwards. After a refusal on a stale replica, the two current
replicas discarded their logs, the head fell from 3 to 1, and the files were pruned.

| Option | Outcome |
| --- | --- |
| Check first, and write the override last | Reading the state already needs `--force-new-cluster`, which rewrites the log. |
| Edit a copy, then rename it into place | A kill between two renames leaves a replica that looks wiped. `RENAME_EXCHANGE` swaps only one entry. |
| **Edit a copy, commit with one rename, and let whoever next locks the node finish the move** | Chosen, for both commands. A test kills each command before every rename. |

The temporary etcd used the replica's ports and trusted its peers, so running replicas could have heard from it that they
were removed. It now has other ports and another CA.

The stored time was compared with the clock, so one leader with a clock 30 days ahead blocked both commands for 29 days.
The counters never depended on that time. It is now overwritten, and only a clock before the federation's creation is
refused. If the stored counter is above the bound, the two are added; a maximum would give the same number to two
recoveries from one disk. A backup from before a recovery on a wrong clock, restored to an empty replica, still yields
numbers that sites refuse until the clock passes them.

`first_prunable_attempt` protects lost versions only if the operator runs a command. A store that is rolled back without
one reuses attempt numbers, so a replica also leaves an empty marker beside each file of a version, which pruning respects.

## etcd versions and core dumps

An etcd that is too old for its cluster exits, and two exits meant a corrupt log. Matching its error text would depend on
each release's wording and would still start it on the data. Each replica records the cluster's version instead, and
peers report it. This was run with 3.4.23 in a cluster of 3.5.16.

`PR_SET_DUMPABLE` stops every core dump, but hides `/proc/PID/fd` from the owner, which the simulator's partitions and
`strace` need. A limit of one byte stops dumps to files and pipes, so the flag is cleared only for a socket handler or a
hard limit of 0.
