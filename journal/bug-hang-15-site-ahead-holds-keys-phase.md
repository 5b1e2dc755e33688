# HANG-15: one site that was ahead of the cluster held every keys phase

**Found by** an independent test of the sites, run by a model. Each keys phase took 60% of the upload
window, so slow sites were cut off and attempts aborted.

**Cause.** The site left each node at its first `Status`, with the close code of a site that changes nodes. Each such departure began a new
failover, and a failover extends the phase.

**Fix.** The site closes with the code 4000. Only the first of consecutive such departures renews its lease, because that node may merely lag.
The attempt lists it as `ahead_of_cluster`. A site that keeps moving for any other reason extends a keys or shares phase once.

**Test.** `tests/deterministic/test_site_ahead.py` (the round took 33 s, and now under 2), and the last tests of `tests/protocol/test_presence.py`.

**Cost.** One close code and one exclusion reason.
