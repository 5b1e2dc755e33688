# LOSS-6: a transient read error quarantined an intact blob

**Found by.** An independent test of the platform, run by a model.

**Symptom.** After one EIO, a single replica's roster was named `.corrupt`, and no leader was elected again.

**Cause.** `np.fromfile` returns a short array after a read error, which then has another digest.

**Fix.** Reads use `readinto`, and a read error renames nothing. Before a fetch, a `.corrupt` file whose digest is right
is renamed back, which also heals what earlier releases did.

**Test.** `test_transient_read_error_leaves_the_file` and `test_intact_file_returns_from_quarantine` in
`tests/coordinator/test_repair.py`.

**Cost.** Each retry for a lost blob rereads its `.corrupt` file.
