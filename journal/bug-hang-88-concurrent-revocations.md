# HANG-88: two concurrent revocations could both pass the majority check

- **Found by:** A lead that a model reproduced in the test below.
- **Symptom:** While one command had passed its check for replica-1, another revoked replica-2.
- **Cause:** The check ran before the authority's lock was taken, and `authority revoke` sends a checked revocation in any case.
- **Fix:** `replace`, `revoke` and `approve --replace-key` hold a second lock from the check until they end.
- **Test:** `test_no_revocation_follows_the_majority_check_of_another_command`.
- **Cost:** The second command must be repeated.
