# LOSS-17: five replicas lost versions with three intact disks

**Found by.** An independent test of storage, run by a model.

**How it showed.** One rolled-back, one wiped and one absent replica took the head from 9 to 4.

**Cause.** The rule assumed at most one rollback without evidence, and counted a wiped disk as that one.

**Fix.** The rule assumes that any minority has lost data. See [disk-guard-rule.md](disk-guard-rule.md).

**Test.** `test_five_replicas_keep_a_write_of_which_two_holders_lost_their_disks`, and the search with five replicas.

**Cost.** After a power loss, five replicas need all five supervisors instead of four.
