# SEC-45: An old request made a node's key valid after a revocation by time

- **Found by:** An independent test of backups and restores, run by a model.
- **Symptom:** A key that both backups lacked was revoked by `coordinator replace --enroll`. `authority approve` then
  accepted its old request file, and the key connected again.
- **Cause:** `approve` compared only key digests, and the new certificate was later than `issued_before_ns`.
- **Fix:** A node's request states a time: that of its key's certificate, or else that of the name's latest revocation in
  its directory. `approve` refuses a request below the name's latest revocation. The recorded key is judged by its
  recorded certificate, so an approval can be repeated. A request of 0.1.0 or 0.2.0 has the time 0, which passes for a name
  that this release has not revoked. The requester's clock is not used, because it may differ from the authority's.
- **Test:** `test_request_of_a_key_that_was_revoked_by_time_is_refused` and
  `test_request_without_a_time_is_approved_repeatedly_for_an_unrevoked_name`.
- **Cost:** A new key for a revoked name needs a directory that has the revocation, as one from `coordinator replace --enroll`
  does. The time guards against a mistaken file; a key's holder can state any time, so fingerprints still need confirmation.
  A restored authority applies the rule only to revocations that it knows, so `sync` must come first.
- **The same mistake elsewhere:** A key that 0.1.0 replaced returned in the same way, without any restore. On real processes its
  old request and a new one from its directory were both approved before the fix, and are both refused now.
- **Correction:** The first version made `coordinator request` fail on a corrupt `certificate.pem`. Such a request has the
  time 0 (`test_node_with_a_corrupt_certificate_can_request_another`).
