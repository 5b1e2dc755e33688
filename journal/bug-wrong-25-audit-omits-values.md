# WRONG-25: `audit` omitted a changed value and a revocation

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** A change from `mode=1` to `mode=true` was not shown, nor the revocation of a site that one `sync` also enrolled.
- **Cause:** Values were compared with `!=`, and a new roster entry's `is_revoked` was ignored.
- **Fix:** Encodings are compared, and such a site is listed as both enrolled and revoked.
- **Test:** `tests/protocol/test_audit_values.py`.
- **Cost:** None.
