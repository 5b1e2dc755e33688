# HANG-122: after a downgrade and a second upgrade, a job's earlier name stopped a single replica

**Found by** an independent test of backups.

**Symptom.** After a return to 0.2.0 and a second upgrade, a job was created under its earlier name. A site showed its receipt from the first job, and the replica stopped serving every job.

**Cause.** The downgrade procedure left the files of further jobs at the sites, and the key of the receipts was the same after both upgrades.

**Fix.** The conversion of a store of a release without jobs draws a new salt for the receipts of further jobs. Those of the default job stay valid, because they reveal a disk that was rolled back to before the upgrade.
The procedure now deletes the guard and the reported version of every job. The case script was adapted to that step; unchanged, it finds the replica serving and the job waiting.

**What remains.** A site that skips that step refuses the new job, as it does any history that lacks a version which it has seen, and the other jobs continue. It does not reset itself for a new version 0,
because a coordinator could then replay the two signed policies in turn to clear the site's guard.

**Test.** `test_second_upgrade_ignores_the_receipts_of_jobs_from_before_the_downgrade`.

**Checked again** with the programs of 0.2.0. The unchanged script still exits with 1: the replica serves, and the job waits. It deletes only the default job's guard, as the earlier manual said.
With the manual's present step, which deletes every job's, it exits with 0. So the script is outdated, and the site's refusal is P5.
