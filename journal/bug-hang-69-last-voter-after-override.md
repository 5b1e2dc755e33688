# HANG-69: the last voter formed no cluster if an earlier override had chosen it

**Found by.** An independent test of the fix for HANG-49, run by a model.

**How it showed.** After a removal and a lost disk, the running last voter did nothing until its supervisor was restarted.

**Cause.** A running supervisor polls reports without log positions. A missing position counted as index 0, and so as a log from before the
override's quorum had grown.

**Fix.** A missing position is no evidence. Admission, which follows the stop, still decides with the positions.

**Test.** `test_running_last_voter_that_an_override_chose_forms_a_new_cluster`.

**Cost.** None.
