# PROM-138: A node counted as lost because its peers' links were full

- **Found by:** A run of `python -m tests.deterministic severe_overload 0 --count 24`. Seeds 5 and 11 failed at 2413eea5, and none at 3a48a5dd.
- **How it showed:** For about 15 s of the upload phase, one replica counted as lost "because it cannot store blobs on a majority of the replicas".
- **Cause:** A trace of the judges showed the same state in both seeds. Every probe between the replicas delivered 0 bytes. Two replicas moved
  95 to 114 kB/s. The third moved only 17 to 23 kB/s, less than a quarter of that, so `shares_overload` did not excuse it. Its blob copies
  reported no progress, and the judge excused that only if the peers' disks were slow, not their links.
- **Why it was new:** This is read from the code, not bisected. Since bd93580a the receiver pulls a blob, and reports progress for each complete
  range of up to 256 KiB. A copy that gets a small share of such a link needs longer than `stall_seconds` for one range.
- **Fix:** Stalled replication is no cause of a verdict while a majority of the replicas fails its transfer probes, unless the node's own
  probes are over four times slower than theirs. A node that reaches no peer therefore still gets a verdict, if its peers reach each other.
- **Test:** `replication_waits_for_the_links_of_its_peers` in `tests/protocol/test_health.py` fails without the fix.
  `reaches_sites_but_none_of_its_slow_peers` covers the exception. Seeds 0 to 23 of `severe_overload` pass.
- **Cost:** While the probes of a majority deliver nothing at all, a node that is really cut off from its peers' workers gets no verdict for it.
- **Not tried:** Reporting a pull's progress for each received chunk. It changes the transfer path of every blob. Without it, a pull that
  needs more than `stall_seconds` for one range still counts as stalled if only the sender's link is slow.
