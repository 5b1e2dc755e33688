# WRONG-34: `sync` did not send lost renewals

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `sync` succeeded without sending renewals that a single replica had lost.
- **Cause:** It compared the digest in the cluster's state, and did not check that a replica had the file.
- **Fix:** It downloads the list, and sends it again if no replica has it.
- **Test:** `test_sync_resends_lost_renewals`, on real processes.
- **Cost:** One download for each command. A lost file costs the command's timeout once.
