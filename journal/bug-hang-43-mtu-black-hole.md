# HANG-43: uploads stalled behind an MTU black hole

**Found by.** An independent test of the clients' record, run by a model.

**How it showed.** The sites of one node stayed in `uploading` until the deadline.

**Cause.** As in [HANG-16](bug-hang-16-requests-time-out.md), and an upload or a probe had a fixed timeout of 120 s.

**Fix.** Those timeouts follow the round and the size of the body. That passed in the simulation and failed on real processes:
handshakes fit into small packets, and the node timed out first and answered 503. A late error response now counts as a timeout.
The next try failed too, because the closed connection caused a quick failure that reset the count; none does now.

**Test.** `tests/deterministic/test_half_connected_nodes.py`, modes `drop_large` and `drop_body`.

**Cost.** A body that drains at less than 8 kB/s can time out. A site that leaves by the rate of its transfer returns in each
round, at a cost of about 5 s.
