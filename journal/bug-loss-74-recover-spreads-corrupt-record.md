# LOSS-74: `recover` gave every replica a record that it could not correct (partly open)

- **Found by:** The model that fixed LOSS-73, as the remainder of that bug.
- **Symptom:** As in LOSS-73, if the record had several flipped bits, a corrupt key or over 16 KiB. `recover` logged the key and exited with 0.
- **Cause:** A peer with the same log ranked higher only if this disk's state record was corrupt.
- **Fix:** A roster's record is rebuilt from its file. For any other record, `recover` refuses beside a running peer that has a store, and names
  that peer as the one to recover if it has the same log. Without such a peer it deletes a corrupt attempt record, and keeps and logs any other.
- **Test:** `test_recover_refuses_an_uncorrectable_record_beside_an_intact_disk`, `test_last_disk_serves_despite_uncorrectable_roster_and_attempt`
  and `test_refusal_for_a_corrupt_record_names_the_disk_to_recover`. The original three cases pass with three flipped bits.
- **Cost:** Two disks are never merged. If the intact one has a shorter log, the operator must give up either the record or the later writes.
  Fetching the record would need another request between supervisors, which was not tried.

## A regression of that fix

An independent test of the fix, run by a model, found that a kept record made every later `recover` refuse beside any running peer, because
all replicas had copied it. `recover` now writes a marker under `secagg/lost/` with the digest of that key and value, and does not refuse
again for a marked record. It still logs the key. `test_accepted_loss_of_a_record_causes_no_later_refusal` shows it, and the original case passes.

## What stays open

If every peer is stopped, a command record with two flipped bits is still lost although their disks have it intact: `recover` cannot tell a
stopped peer from a lost one. Keep the peers running during `recover`, so that it refuses. No fix was tried for stopped peers.
`test_recover_spreads_no_corrupt_record[3]` is expected to fail. 486be2c dropped that case, and two independent checks, run by models, asked for it back.

## Other damage on the last disk

The test that found the regression also found these.

### One flipped bit in the key of a roster or attempt

- **Symptom:** `recover` exited with 0, and `backup` or `status` then failed.
- **Cause:** The roster's digest came from the corrupt key. An attempt's key was decoded with a replacement character, so another key was deleted.
- **Fix:** If a checksum fails, `recover` searches the key's bits against it, and moves the record in one transaction. It overwrites no other value.
  Other kinds of key are not corrected, because a move can undo a deletion that etcd has not compacted yet.
- **Test:** `test_recover_repairs_the_roster_record_of_the_last_disk` and `test_recover_corrects_the_high_bit_in_an_attempt_key`. Both original cases pass.
- **Cost:** One more scan of a store that has a corrupt record. A recently deleted attempt record with such a key can return to the attempt log.
- **Still open:** Several flipped bits in such a key. There was no time to try a fix. The case `two_key_bits` is expected to fail.

### Several flipped bits in both the state and a roster's record

- **Symptom:** `recover` failed with a checksum error.
- **Cause:** The state is rebuilt before the roster's record. Omitting that record could select an earlier roster.
- **Fix:** The rebuild takes the corrupt record's value from the roster's file, and ranks it by its stored revision.
- **Test:** The case `roster_and_state`. The original case passes.
- **Still open:** A corrupt state beside a roster's corrupt key. There was no time to try a fix. The case `roster_key_and_state` is expected to fail.
