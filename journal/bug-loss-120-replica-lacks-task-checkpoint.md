# LOSS-120: A replica that rejoined did not copy a task's checkpoint

- **Found by:** An independent test of the fix of LOSS-95.
- **How it showed:** Three disks were replaced one at a time during a private sum, each after `status` was `healthy`. The checkpoint had 2, 1 and 0 copies. The result omitted a site that had left after `upload stored`, and six sites were charged twice.
- **Cause:** Only the leader copied a checkpoint, once. No repair listed those blobs.
- **Fix:** `CheckpointRepairer` is part of each replica's repair. The first pass, until which the replica reports itself as incomplete, fetches the blobs. Later passes fetch any that is absent after a second. A failed fetch appears in `status`.
- **Rejected on reading the code:** Adding the blobs to `_list_state_blobs`. The presence scan and the status treat those as permanent, so each superseded checkpoint would be reported as lost.
- **Test:** `test_follower_fetches_the_checkpoint_that_it_has_lost`.
- **Cost:** While a checkpoint exists, a replica checks two files a second. If the leader's copy to a replica ends more than a second after the commit, that replica downloads the blob too.
- **Not covered:** No scrub reads a checkpoint, so a damaged copy of the right size is replaced only when a leader loads it.
