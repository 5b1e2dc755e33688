# PROM-12: A late trainer exceeded the stated memory

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** 572 MiB instead of at most 531.
- **Cause:** The abandoned call referred to its base, so the next version could not reuse those pages.
- **Fix:** A call refers only to its shared memory file. Ranks get their copies from that file, before rank 0 does.
- **Test:** `tests/site/test_trainer_channel.py`: `test_abandoned_call_does_not_retain_its_base`.
- **Cost:** None.
