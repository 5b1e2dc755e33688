# HANG-140: An unreadable `successful-call.json` excluded a site

- **Found by:** an independent test of the fixes, run by a model.
- **Symptom:** The site withdrew from every attempt with `training_failed`, although its trainer saved no state.
- **Cause:** The recovery read the marker even if no file depended on it, and failed before each call.
- **Fix:** An empty marker is not opened. An unreadable one is replaced, unless it may approve pending state files.
- **Test:** `tests/site/test_success_marker.py`.
- **Cost:** None. With pending state files and a nonempty unreadable marker, calls still fail with an error that names it,
  because discarding those files could lose a successful call's state. Deleting the marker discards them.
- **The remainder is a limit.** Only the marker says whether the pending files are those of a successful call. Committing them can train from a failed call's state, and discarding them can lose a counted call's.
  Each call reads the marker again, so the site resumes when the disk does. `docs/site/failures.md` states it.
