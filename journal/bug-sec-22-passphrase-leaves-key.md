# SEC-22: A killed `passphrase` command left an unencrypted key

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** A temporary file held a private key after a later encryption.
- **Cause:** Only the three known file names were deleted.
- **Fix:** Taking the authority's lock deletes temporary files, and a successful decryption deletes unencrypted keys
  beside the encrypted file.
- **Test:** `tests/administration/test_authority_state.py`,
  `test_unencrypted_key_of_a_killed_passphrase_command_is_deleted`.
- **Cost:** None.
