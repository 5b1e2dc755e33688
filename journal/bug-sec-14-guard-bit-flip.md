# SEC-14: A flipped bit reset a field of the site's guard

- **Found by:** an independent test of the platform, run by a model.
- **Symptom:** A site released keys twice for one run.
- **Cause:** `guard.bin` had no checksum, and a damaged key name left its field at the default.
- **Fix:** `guard.bin` and `reported-version.bin` have a checksum. Only a missing file means an empty guard; a read error
  does not.
- **Test:** `tests/site/test_guard.py`: `test_every_flipped_bit_of_the_guard_is_reported`.
- **Cost:** Earlier releases cannot read the new files.
