# HANG-25: a replica 350 ms away could not start

**Found by.** An independent test of the platform, run by a model.

**How it showed.** It reported both peers as unreachable for ever.

**Cause.** The timeout of 1 s covered three round trips, and closed the connection that the next poll could have used.

**Fix.** A late request continues for up to 5 s. Its reply is ignored, but its connection stays open.

**Test.** `tests/cluster/test_peers.py`.

**Cost.** Up to five pending connections to a silent peer.
