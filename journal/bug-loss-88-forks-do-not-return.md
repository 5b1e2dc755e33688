# LOSS-88: `recover --from data/ledger/forks` did not return to the discarded history

**Found by** an independent test of the operator's tools.

**Symptom.** After a mistaken `restore`, the command exited with 0 at the restored version.

**Cause.** No source may undo a recorded discard, so that an old backup cannot. `forks` was a source like any other. After `--version N`, the discarded entries are not even there: they stay in the chain.

**Fix.** To offer a `forks` directory, or a `--version` beyond the head, asks for a return (`administration/recovery/branches.py`). The candidates are the heads of all histories in the sources and in the replica's `forks`.
The command takes the only one that loses no current version. Otherwise it refuses and lists them, and the new option `--branch` selects one. Revocations and privacy spending of the history that it leaves stay.

**Rejected.** Returning to a diverged history without a name: a `forks` directory can be months old, and `--yes` would then discard everything since.

**Cost.** One option. A return reads the chain once for each history.

**Tests.** `tests/administration/test_discarded_histories.py`, and `tests/integration/test_recovery_by_job.py` for both jobs.
