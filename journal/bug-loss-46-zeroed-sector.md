# LOSS-46: a zeroed sector in one etcd log passed the disk guard

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** C missed versions 4 to 8, and A and B were killed. One sector in an early record of A's log read as zeros. While B's etcd
was unreachable, A and C elected a leader at version 3.

**Cause.** The guard's reader looked for a torn record only in the last batch, where a crash can leave one. etcd looks in the whole last
segment, and truncates there. A therefore counted as a holder of entries that its etcd discarded at once. A comparison with etcd's decoder showed
a second difference: etcd ignores the padding length unless the header's highest bit is set, so one flipped bit also ended its log early.

**Fix.** The reader tests every record, and decodes the header as etcd does. Admission, planned restarts and overrides share that reader.
Any other invalid checksum makes etcd exit, so that member never votes, and needs no test here. A record with a sector of zeros needs its
checksum, which is now computed by folding one large integer, because a Python loop over the bytes would outlast a peer's timeout of 3 s.

**Tests.** `test_position_ends_where_etcd_truncates_a_damaged_log` for both kinds of damage, and `test_checksum_equals_the_bitwise_definition`.

**Cost.** Reading a position reads the whole segment. For 64 MB that takes 0.08 s of CPU with records of 200 kB, 0.25 s if they are all zeros,
and 0.77 s with records of 1.5 kB (one run each). A record's type has no checksum in etcd, and damage to that byte was not tested.
