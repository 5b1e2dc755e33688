# HANG-140: An unreadable `successful-call.json` excluded a site

- **Found by:** an independent test of the fixes, run by a model.
- **Symptom:** The site withdrew from every attempt with `training_failed`, although its trainer saved no state.
- **Cause:** The recovery read the marker even if no file depended on it, and failed before each call.
- **Fix:** An empty marker is not opened. An unreadable one is replaced, unless it may approve pending state files.
- **Test:** `tests/site/test_success_marker.py`.
- **Cost:** None. With pending state files and a nonempty unreadable marker, calls still fail with an error that names it,
  because discarding those files could lose a successful call's state. Deleting the marker discards them.
