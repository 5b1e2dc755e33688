# WRONG-57: `recover --version N` silently undid the revert that followed N

**Found by** an independent test of the operator's tools.

**Symptom.** After a revert at version 5 and `recover --version 5`, training resumed from the rejected model.

**Cause.** The state at the kept version was built from its manifest alone. `restore --version` and `model replace` had the same fault, and a tag that had moved on to a discarded version was deleted.

**Fix.** The base comes from the discarded successor's manifest, or, if that is lost, from the last state at the kept version (`administration/recovery/kept_commands.py`). A revert's model is rebuilt if its file is lost.
A tag returns to what it named then. A base that was signed for a discarded version, or whose files are lost, cannot stay, so the command names it before it asks.

**Cost.** The command decodes the states of the discarded entries.

**Tests.** `test_discard_keeps_*` and `test_discard_names_each_base_that_it_cannot_keep` in `tests/administration/test_discarded_histories.py`, and `tests/integration/test_recovery_by_job.py`.
