# HANG-114: A site's own transfers evicted its control session

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** With 16 jobs on 1 Mbps, the site reconnected every 2 s and was never counted.
- **Cause:** A worker allowed 16 connections and closed the oldest, which was the control session.
- **Fix:** The limit grows by 4 with each further job, and the newest control session is never closed. A limit in the
  client was rejected: its pool's waiting time counts as a connection timeout, and readers of the site's directory share
  the quota.
- **Test:** `tests/coordinator/test_client_connections.py`.
- **Cost:** With 16 jobs, one client may hold 76 connections of a worker. The limit for all sites together is unchanged.
