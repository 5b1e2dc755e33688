# PROM-17: Behind a proxy, `site check` did not wait

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** It failed at once while the cluster started.
- **Cause:** A proxy's status 503 counted as permanent.
- **Fix:** Every 5xx status is transient.
- **Test:** `tests/site/test_check.py`: `test_check_waits_while_a_proxy_cannot_reach_the_node`.
- **Cost:** None.
