# PROM-123: a busy site missed its first round of a bfloat16 model

- **Found by:** An independent test of the core.
- **Symptom:** With a sixth of a core and `round_seconds=60`, the site was left out as `disconnected`, once for each start of its process.
- **Cause:** `ml_dtypes` was imported at the first use of such a model. Its extension takes about 1 s of CPU and holds the GIL, so no heartbeat left within the liveness timeout of 2 s. A thread would not help.
- **Fix:** The site's agent imports it before it connects. It cannot know the models of its jobs by then, so it always does.
- **Cost:** 0.6 to 1 s of CPU at each start of a site. Commands and nodes still import it on demand: a node has its own cores, and a slower restart would lengthen every outage.
- **Test:** `test_site_loads_bfloat16_before_it_connects`.
- **Later:** Only `ml_dtypes` 0.7.0 has that cost. [The cost of the fixes](cost-of-the-fixes.md) says why it is not excluded.
