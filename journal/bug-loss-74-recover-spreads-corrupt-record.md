# LOSS-74: `recover` gave every replica a record that it could not correct

- **Found by:** The model that fixed LOSS-73, as the remainder of that bug.
- **Symptom:** As in LOSS-73, if the record had several flipped bits, a corrupt key or over 16 KiB. `recover` logged the key and exited with 0.
- **Cause:** A peer with the same log ranked higher only if this disk's state record was corrupt.
- **Fix:** A roster's record is rebuilt from its file. For any other record, `recover` refuses beside a running peer that has a store, and names
  that peer as the one to recover if it has the same log. Without such a peer it deletes a corrupt attempt record, and keeps and logs any other.
- **Test:** `test_recover_refuses_an_uncorrectable_record_beside_an_intact_disk`, `test_last_disk_serves_despite_uncorrectable_roster_and_attempt`
  and `test_refusal_for_a_corrupt_record_names_the_disk_to_recover`. The original three cases pass with three flipped bits.
- **Cost:** Two disks are never merged. If the intact one has a shorter log, the operator must give up either the record or the later writes.
  Fetching the record would need another request between supervisors, which was not tried.
