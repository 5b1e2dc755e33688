# PROM-71: an aggregator kept every base that it had served

- **Found by:** An independent test, run by a model, as a lead.
- **Symptom:** Its `data/blobs/0` grew by one model with each `model replace`.
- **Cause:** Pruning started at attempt 1, and uploaded files belong to attempt 0.
- **Fix:** An aggregator also prunes attempt 0, except the files that the state or its recent versions name.
- **Test:** `test_only_a_replica_keeps_a_replaced_base`.
- **Cost:** It fetches an older base or roster again if a client asks for one.
