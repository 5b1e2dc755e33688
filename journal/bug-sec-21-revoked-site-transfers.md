# SEC-21: A revoked site's open transfers continued

- **Found by:** An independent test of scale, run by a model.
- **Symptom:** A node sent 90% of a model after the confirmed revocation.
- **Cause:** A roster change closed only control connections.
- **Fix:** Revoked site keys enter the set that already closed the connections of revoked operators and nodes.
- **Test:** `tests/integration/test_limits.py`, `test_revocation_ends_an_open_download`.
- **Cost:** Each worker parses its clients' certificates once for each revocation.
