# HANG-56: Broken rank group never replaced

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** After an exception in a further rank and a timeout of the process group, the site misses every version until
  it is restarted.
- **Cause:** Ranks are replaced only if one is busy or has exited.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
