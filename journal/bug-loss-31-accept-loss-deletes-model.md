# LOSS-31: A site deleted its copy of a lost version

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** After `accept-loss` with the new chain's head, the next download replaced the model.
- **Cause:** A model was set aside only if its number exceeded the accepted one.
- **Fix:** It is set aside unless the site is already pinned to the accepted manifest.
- **Test:** `tests/site/test_guard.py`: `test_accepting_a_longer_chain_retains_the_model_of_the_lost_one`.
- **Cost:** Such a site downloads a whole model, even if its own was of the common part of both chains.
