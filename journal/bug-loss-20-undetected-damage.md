# LOSS-20: a vanished record, or a single replica's rollback, went unnoticed

**Found by.** An independent test of storage, run by a model.

**How it showed.** After a flipped bit in a key, one member listed the versions without version 1. A single replica went from
version 5 to 2.

**Cause.** The scrub checked only the records that it found. SQLite's values had no checksum. A single replica had no evidence
outside its disk.

**Fix.** The scrub also compares keys and revisions with the peers at one revision. A majority decides, but a copy that has not
passed a scrub is no witness, or it and its damaged source would outvote the intact member. SQLite's records have a CRC-32. A
single replica gives each site an HMAC of the head version, and stops once it is shown one for a version that it lacks. A survivor
certificate was the first idea, but sites do not store it, and it stays valid after `recover`, so a site that had not accepted the
loss could have stopped the replica again.

**Test.** `tests/cluster/test_scrub.py`, `test_sqlite_refuses_a_value_with_a_flipped_bit` and
`tests/integration/test_single_replica_rollback.py`. The case `--single` was adapted to start the sites again: without them, the
rollback is the same as a move.

**Cost.** 24 bytes in a single replica's `Status`, and SQLite schema 2. Until a site connects, a new reader sees the older head.
