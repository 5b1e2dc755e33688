# HANG-14: held uploads filled the staging disk

**Found by** an independent test of the protocol, run by a model. The other uploads got 429 until
the deadline.

**Cause.** No checkpoint frees a deferred upload, and the leader decided on none until all others were in.

**Fix.** A node whose queue waits for disk space reports its held uploads if they take half of its budget. The leader releases or leaves
out each at once, by the best set of the uploads that it still expects. Reserving room for other uploads instead fails on a node that can
hold only one.

**Test.** `test_held_uploads_do_not_block_a_small_staging_area` in `tests/deterministic/test_retries.py`.

**Cost.** A dropout after such a decision can abort the attempt, before anything is revealed. The retry does not expect that site.
