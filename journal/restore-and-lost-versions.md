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
