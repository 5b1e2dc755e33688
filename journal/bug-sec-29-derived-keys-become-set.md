# SEC-29: `sync` turned derived policy keys into set ones

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** After a later `sample_size=125`, `min_survivors` was 67 instead of 84.
- **Cause:** Every key that differed from the backup counted as set.
- **Fix:** A key counts as set only if the backup sets that value, or if it differs from its default.
- **Test:** `tests/administration/test_restored_authority.py`, `test_adopted_policy_keeps_derived_keys_derived`.
- **Cost:** A key that was set to exactly its default after the backup is derived again.
