# HANG-144: `restore` and `recover` failed on a corrupt `data/ledger` or `data/blobs`

**Found by** an independent test of corrupt directories, as a lead.

**Symptom.** Both commands ended with "Bad message", so the remedy for a damaged disk did not work on it.

**Cause.** They listed the ledger and wrote into the blob directories without the supervisor's handling of corruption.

**Fix.** A corrupt ledger counts as empty. The command says that it may have later versions, and renames it only after the confirmation. A corrupt blob directory is renamed at once, and the files
that can still be looked up are linked into its successor, so a refusal afterwards leaves no version less readable.

**Cost.** The renamed directories keep their space. On a kernel that cannot rename a corrupt directory, the command still fails until `e2fsck` has run.

**Tests.** `tests/administration/test_corrupt_directories.py`.
Both commands also ran on ext4 with one flipped bit in the block of `ledger` or `blobs`, and training continued.
