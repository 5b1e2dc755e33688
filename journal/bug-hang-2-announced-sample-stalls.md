# HANG-2: an announced sample with too few organizations stopped training

**Found by** independent tests of the protocol and of the operator's tools, run by models. With 3 organizations of 2 sites and `sample_size=4`, no attempt opened again, under `healthy`.

**Cause.** The draw ignored `min_organizations`. The scheduler kept the announced sample, and refused it on every tick.
The verdict looked at all connected sites, not at the scheduler.

**Fix.** Every draw starts with one connected site of each of `min_organizations` organizations, announced ones first. If absent announced sites
leave too few connected ones, as after a lower cap, they are replaced. An attempt that has been due for `round_seconds` is `stalled`, whatever the cause.

**Test.** `tests/protocol/test_scheduling.py`: over 600 random rosters, an attempt opens exactly if the connected sites allow one.

**Cost.** Where a uniform draw would lack organizations, small ones are sampled more often. Other draws are unchanged.
