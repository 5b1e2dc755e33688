# HANG-7: The core never loaded its renewed certificate for etcd

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** After the old end date, one restart of etcd left the cluster without a leader.
- **Cause:** Each TLS context needed a task that reloaded it, and those of the store and the scrub had none.
- **Fix:** The tasks are gone. Every context checks the certificate's file before each new connection, so no caller can
  omit it.
- **Test:** `tests/identity/test_tls.py`; `test_running_site_reloads_renewed_certificate`.
- **Cost:** One `stat` for each connection.
