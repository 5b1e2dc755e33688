# PROM-39: Flower first call saves nan

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** NaN in a new or resized array of a Flower app's state is saved, and can keep the site out of later versions.
- **Cause:** Such arrays are exempt from the divergence check, because cached records may hold NaN.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
