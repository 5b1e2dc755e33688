# WRONG-44: a rebuilt state applied settings that a restore had discarded

- **Found by:** A lead that a model reproduced in the test below.
- **Symptom:** `round_seconds` was changed after a backup. `restore` undid that, and a later `recover` on a corrupt state record brought it back.
- **Cause:** `restore` keeps the whole command log, and the rebuild replayed it from the genesis.
- **Fix:** `restore` records its settings and sequence number, and the rebuild starts there.
- **Test:** `test_rebuilt_state_omits_the_settings_that_a_restore_discarded`.
- **Cost:** One record.
