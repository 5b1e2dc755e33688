# PROM-12: A late trainer exceeded the stated memory

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** 572 MiB instead of at most 531.
- **Cause:** The abandoned call referred to its base, so the next version could not reuse those pages.
- **Fix:** A call refers only to its shared memory file. Ranks get their copies from that file, before rank 0 does.
- **Test:** `tests/site/test_trainer_channel.py`: `test_abandoned_call_does_not_retain_its_base`.
- **Cost:** None.
- **Open:** The original case still exceeded the limit in 3 of 5 runs on a loaded machine, with 548 to 552 MiB. The agent's peak varies between versions in steps of
  about 45 MiB. The cause is unknown, and no further fix was tried. It has no expected failure: a test with the same steps peaked at 524 MiB or less in 7 measured runs, and passed 3 more.
