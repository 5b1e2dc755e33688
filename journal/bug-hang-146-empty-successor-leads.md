# HANG-146: a replica without the model won an election, and stalled the cluster

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** A successor from `coordinator replace` won 1 of 4 elections. With a 16 MB model and 20 Mbit/s, `status` and commands failed for 53 s, beside two complete replicas.
- **Cause:** Only a missing ledger held a claim back. The standby driver started only after a failed download, and never during a slow one.
- **Fix:** A replica that lacks an active job's base model, and has no view of that job or one that is at least two versions old, leaves the claim to the others for 5 s. If it leads nevertheless, the standby driver serves status and commands after 2 s. Rounds then wait for the download.
- **Not chosen:** Waiting whenever the file is absent. The third replica often lacks the newest model, and with several jobs both survivors may lack one, so that would delay ordinary failovers. Stepping down during the download could alternate for ever between replicas that each lack one job's model.
- **Tests:** `tests/deterministic/supervised/test_catching_up_leader.py`.
- **Cost:** An ordinary failover compares one number for each job. If every candidate is that far behind, an election takes 5 s longer.
