# HANG-75: A revocation from a clock that was ahead locked out a restored authority

- **Found by:** An independent test of backups and restores, run by a model.
- **Symptom:** The key of `operator` was replaced on a clock that was 10 hours ahead. After the restore of an earlier authority
  backup, the cluster refused every new key of `operator` for those 10 hours, so the authority could send nothing.
- **Cause:** The fix of SEC-33 revokes by time of issue. A new certificate is dated above the recorded revocations, but the restored
  record lacked this one, and reading it from the cluster took an unrevoked key.
- **Fix:** A node's refusal carries the signed revocation that covers the certificate by time. `add-operator --replace-key` verifies and
  records it, and issues another key above it. `sync` does not certify the refused key again, because that key may be the stolen one.
  Other names need no such step: `sync` adopts their revocations first.
- **Test:** `test_restored_authority_gets_a_key_after_a_clock_was_ahead`, on real processes, and
  `test_only_a_signed_later_revocation_of_the_operator_is_adopted`.
- **Cost:** An optional field in the error body. In this case the command asks for the passphrase once more.
