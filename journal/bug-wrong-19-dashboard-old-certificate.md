# WRONG-19: After a renewal, the dashboard showed a working cluster as stalled

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** It reported `no leader answers` after the old end date.
- **Cause:** Its TLS context was never reloaded.
- **Fix:** As for [HANG-7](bug-hang-7-renewed-certificate-unused.md).
- **Test:** `tests/identity/test_tls.py`.
- **Cost:** None.
