# HANG-86: a revert failed while the first replica's disk was full or stalled

- **Found by:** An independent test of the coordinator's core, run by a model.
- **Symptom:** `model revert` and `model replace` failed in every call beside a healthy majority. The error said that the command might have been applied.
- **Cause:** The client uploaded the model to the replica that had answered its status request. A degraded replica still answers those.
- **Fix:** The upload tries each replica in turn, with the degraded and disconnected ones last. Its error says that nothing was changed.
  Other commands write nothing to the disk of the replica that forwards them.
- **Tests:** `test_base_goes_to_the_next_replica_after_a_disk_fault` and the two after it. The original case passes with a full and a stalled disk.
- **Cost:** If every disk is stalled, the error takes one timeout for each replica.

An independent test of this fix, run by a model, found that the command also failed if only the leader lacked space for the new model. The leader
now keeps it in memory in that case (`test_leader_without_space_for_a_larger_base_accepts_it`). Both variants of that case pass.
