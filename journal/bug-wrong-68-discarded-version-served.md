# WRONG-68: a replica that missed a recovery serves discarded versions (partly open)

- **Found by:** A known issue, reproduced by an independent test of the operator's tools.
- **Symptom:** Two replicas discard versions 4 to 6 while the third is stopped. A directory that has not seen the recovery, and reaches only the third,
  reads version 6. The command said only that later versions may exist, and `Client` and `--follow` said nothing. `evaluations` also kept the
  number of a discarded version while that was above the head.
- **Cause:** Neither the replica nor the directory has heard of the recovery.
- **Fixed:** With [one read path](decision-current-reads.md), a reachable quorum always wins. Every read of a quorum records its recovery, after which
  tags and records of the ended history are refused too. Without a quorum, commands, `--follow` and `Client` all say that the answer may have been
  discarded, and a program can turn that warning into an error. With a quorum, a score above the head is marked as discarded.
- **Tests:** `test_client_warns_only_without_a_quorum`, `test_follower_survives_local_faults_and_warns_once`,
  `test_score_of_a_discarded_model_is_not_listed_under_its_successors_number`.

## What remains

The lone replica still serves version 6 to that directory, with the warning. `test_unaware_directory_reads_no_discarded_version` is expected to fail.

Take two runs that are equal until all replicas stop at version 6. In one, the other two replicas recover to version 3 and stop again. In the other,
they do nothing. The third replica and the directory have the same bytes in both runs, and receive the same messages, so they give the same answer.
The second run must give version 6, because a replica without a quorum serves reads and backups, also after a restart. No rule satisfies both.

These options were considered, and none was built:

| Option | Why not |
| --- | --- |
| Refuse every version that no quorum has confirmed to this directory | It closes the case, but ends reads and backups from the last surviving replica, which is when they matter most. |
| Refuse only in a directory that has never seen a quorum | The reproduction would pass, but a directory that last read version 2 is exposed in the same way. |
| A lease, after which a replica without a quorum stops serving | It is the first option after a delay, and `recover` would have to wait for the lease. |
| Make `recover` reach every replica | A recovery exists for replicas that cannot be reached. |
