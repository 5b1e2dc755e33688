# HANG-24: Connected sites exhausted a worker's descriptors

- **Found by:** An independent test of the platform, run by a model.
- **Symptom:** With 1,100 sites under a limit of 1,024, training stopped, the operator was locked out and the worker
  crashed.
- **Cause:** Only each client's connections were bounded. After EMFILE, a transport counted as reading although it was
  not registered, and a session outlived its sender.
- **Fix:** Sessions get 5/8 of the limit, and all sites' connections 3/4. `status` names a node that refuses sites, and
  a process without a free descriptor reports a failure. A session ends with its sender. The case waits for over 1,000
  open descriptors, which no longer occurs; a copy that waits for over 640 passes.
- **Test:** `tests/coordinator/test_descriptors.py` and `test_sessions.py`.
- **Cost:** Under a limit of 1,024, a worker holds 640 sites.
