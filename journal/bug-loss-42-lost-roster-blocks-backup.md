# LOSS-42: Lost roster blocks backup

- **Found by:** an independent test of the operator's tools, run by a model.
- **Symptom:** If a single replica's current roster is damaged, every `backup` fails, and `sync` does not send the roster
  again.
- **Cause:** `sync` trusts the cluster's record of the roster, not its file.
- **Fix:** None yet; the bug is open.
- **Test:** None yet.
- **Cost:** None.
