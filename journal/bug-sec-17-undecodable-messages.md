# SEC-17: One site's undecodable messages filled a worker's memory and log

- **Found by:** An independent test of the platform, run by a model.
- **Symptom:** 200 messages cost 765 MiB of each.
- **Cause:** msgspec quotes an invalid value whole, and the text was the key of the cache of logged warnings.
- **Fix:** `wire.decode` keeps at most 200 characters, and a worker logs one error of each type for a site.
- **Test:** `tests/coordinator/test_sessions.py`.
- **Cost:** A site's later errors appear only in its close frame.
