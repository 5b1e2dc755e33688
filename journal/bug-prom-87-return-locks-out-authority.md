# PROM-87: After the documented return, the earlier release could not read the authority's keys

- **Found by:** An independent test of upgrades, run by a model.
- **Symptom:** If the passphrase was set after the upgrade, every signing command of 0.1.0 and 0.2.0 failed.
- **Cause:** This release encrypts the keys in format 3, and the manual's return lacked a step for them.
- **Fix:** The return begins by removing that passphrase.
- **Test:** None in the suite, because it needs an earlier release installed. The original case passes with that step.
- **Cost:** The keys are unencrypted until the earlier release sets a passphrase, which 0.1.0 cannot.
