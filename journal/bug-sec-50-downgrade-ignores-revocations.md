# SEC-50: A return to 0.2.0 ignored later revocations (partly open)

- **Found by:** A review of the documents, run by a model.
- **Symptom:** Release 0.2.0 logged `ignoring the revocation` for each file of 0.3.0, and admitted those keys.
- **Cause:** They were signed in format 3.
- **Fix:** Revocations of nodes and operators are signed in format 2, whose reader skips the new fields. The revocation set of an installed 0.2.0
  then refused the key. It refuses only the recorded key, not the holder's other keys by time.
- **Open:** A site's revocation is in the roster, which the restore takes back, and 0.1.0 has no revocations that outlast a restore.
- **Attempt:** A site's key was also signed as an operator's revocation, and 0.2.0 refused it. But each takes 204 bytes of the state record for ever, and is sent
  to every site. About 2,500 revoked or replaced site keys would keep any attempt from opening, so it was dropped.
- **Test:** `test_release_2_reads_a_later_revocation`. Its case for a site is an expected failure.
- **Cost:** None.
- **Why it stays open:** The earlier release decides admission, from the backup and the authority's record, which both predate the revocation.
  No check of this release runs. The only remedy is to keep writing each later change in the old formats, into `state.bin.format-N`. That is
  code only for old programs, and the site would still be admitted from the start until `sync`. So it is not impossible, but declined.
