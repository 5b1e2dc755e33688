# HANG-27: a child that hung at its start was never replaced

**Found by.** An independent test of the platform, run by a model.

**How it showed.** A single replica answered nothing, while its supervisor said `serving`.

**Cause.** The wait for the first heartbeat had no timeout. Nor had the waits for a killed process and for `etcd --version`.

**Fix.** The first heartbeat is due after 120 s, which doubles with each consecutive miss. The other two waits end after 10 s and
60 s.

**Test.** `test_process_that_hangs_before_its_first_heartbeat_is_reported`.

**Cost.** An etcd that waits for a quorum answers nothing either, so it is restarted at those intervals.
