# PROM-49: With a full disk, the JSON log held raw tracebacks

- **Found by:** an independent test of the clients' record, run by a model.
- **Symptom:** One full disk of 12 s gave 64 tracebacks in a replica's log, although it ran with `--log-format json`.
- **Cause:** Python's file handler prints each failed write of `etcd.log` to standard error, and the interpreter does the same with an uncaught exception.
- **Fix:** A failed write of `etcd.log` is one warning for each cause. Under the JSON format, an uncaught exception is one record.
- **Test:** `tests/coordinator/test_json_log.py`. The original case passes on real processes.
- **Cost:** None.
