# SEC-7: About 1,000 idle connections stopped a replica

- **Found by:** An independent test of the platform, run by a model.
- **Symptom:** The supervisor failed with EMFILE and stopped etcd and its children.
- **Cause:** The monitoring and supervisor ports had no bound, and only the children raised their descriptor limit.
- **Fix:** `transport/bounded_server.py` closes the oldest unauthenticated connection on those ports and the
  dashboard's. The supervisor raises the limit.
- **Test:** `tests/transport/test_bounded_server.py`.
- **Cost:** A flood can close a scraper's idle connection. etcd's two ports are bounded only by its own descriptor
  limit.
