# PROM-110: a declined `restore` had converted a single replica's store

**Found by** an independent test of the operator's tools.

**Symptom.** The operator declined the prompt. The earlier release then started from its genesis, because `store.sqlite` had moved.

**Cause.** `restore` and `recover` migrated first, so that they could read the store as a ledger.

**Fix.** The migration has a plan and a commit (`Migration` in `cluster/migration/single_replica.py`). Both commands read the planned entries from `data/ledger.preview`, and commit them just before the recovery entry.

**Rejected.** Treating the store as unreadable, as with three replicas: the prompt could not name its versions, and no undo could return to them.

**Cost.** The converted entries are written once more. A command that fails after the commit leaves the store converted, with all versions.

**Tests.** `test_store_of_an_earlier_release_is_converted_only_after_the_prompt`.
