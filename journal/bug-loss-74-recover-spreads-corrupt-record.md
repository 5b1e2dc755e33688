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

The test that found the regression also found these on the last disk. No fix was tried, for lack of time. `test_recover_repairs_the_roster_record_of_the_last_disk`
is expected to fail for the first and the third.

| Damage | Symptom | Cause |
| --- | --- | --- |
| One bit in a roster's key | `recover` exits with 0, and `backup` then fails | The digest comes from the corrupt key, so the record is not rebuilt. A search of the key's bits against the checksum could correct it. |
| The high bit of a byte in an attempt's key | `recover` exits with 0, and `status` then fails | The key is decoded with a replacement character, so another key is deleted. |
| Several bits in both the state and a roster's record | `recover` fails with a checksum error | The state is rebuilt before the roster's record. Omitting that record could select an earlier roster. |
