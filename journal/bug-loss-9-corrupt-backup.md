# LOSS-9: one flipped bit made a backup unrestorable

**Found by.** An independent test of recovery, run by a model.

**Symptom.** `restore` refused every version after a flip in a manifest, and every later version after a flip in another
file.

**Cause.** Verification raised at the first damaged file, and no file had redundancy. The newest version depends on the
index, every manifest, a roster, its certificate, a whole model and up to 15 deltas.

**Fix.** Each file gets an XOR parity block (`storage/parity.py`), and the index gets a copy with a checksum. The file's
digest locates the damaged block, so there are no block checksums. A backup without parity gets it in its next run;
until then a single flipped bit in a file of up to 256 KiB is found by search. Beyond that, `restore` takes every
readable file and names the rest, and finds the manifests before a lost one by scanning. `backup` likewise copies what a
damaged cluster has. Rejected without measurement: storing the newest model whole (80 MB of download for each run, and
no protection of manifests or of the 15 versions after a delta), and one parity file for each 16 deltas (rewritten by
every run).

**Test.** `tests/storage/test_parity.py`, `tests/administration/test_restore.py`, and in
`tests/integration/test_operations.py` the two tests on damage, one of which changes 20 offsets of every file.

**Cost.** A backup grows by 1/32, and by at least 4 KiB for each file. The first run after the upgrade rereads it. A
download is held in memory. In a backup that has no parity yet, a damaged large delta still costs the versions up to the
next whole model.
