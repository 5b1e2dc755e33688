# LOSS-78: `recover` from the record copies loses the settings (open)

- **Found by:** An independent test of LOSS-70's fix, run by a model.
- **Symptom:** With both root pages zeroed, `round_seconds` returned to its initial value, and the next backup stored that.
- **Cause:** The settings are rebuilt from the command log, which has no second copy. Before LOSS-70's fix, `recover` refused, which lost versions instead.
- **Not tried:** Writing the settings to a copied record with each change.
- **Test:** `test_rebuild_from_the_copies_keeps_the_settings`, an expected failure.
