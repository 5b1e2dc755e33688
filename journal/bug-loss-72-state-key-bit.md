# LOSS-72: one flipped bit in the key of etcd's state record made `recover` drop the newest version

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `recover` exited with 0 at the previous version, and an intact peer then discarded its log.
- **Cause:** etcd builds its index from the stored keys, so the state resolved to its previous revision, whose checksum is valid.
- **Fix:** An override reads each key of the same length as the state's. It deletes one whose value has the checksum of a state, and
  keeps that value if it is the later one. A comparison with the version records would have missed a lost command.
- **Test:** `test_override_keeps_the_newest_state_after_a_bit_flips_in_its_key`. The original case passes.
- **Cost:** Each override lists all keys once.

The first fix read only the 136 keys at a distance of one bit, and missed several flipped bits. The same search now also restores the `data/` prefix of any key.
