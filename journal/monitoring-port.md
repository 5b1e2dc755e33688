# Where monitoring is served

Prometheus and load balancers need an endpoint on every node. All existing ports require a
federation certificate, and a replica that is catching up runs no core and no worker.

| Option | Outcome |
| --- | --- |
| Routes on the site port | Rejected: a health checker would need a client certificate, and the port is closed while a replica catches up. |
| A plain port in the core | Rejected: a liveness probe would restart a replica that is catching up, and unauthenticated clients would share the leader's event loop. |
| A seventh consecutive port | Rejected: nodes that are six ports apart on one host would collide. |
| A plain port in the supervisor, optional in `node.json`, on loopback by default | Chosen. It asks the core and a worker over mutual TLS at most twice a second. |

The rejected options were not built. Counters come from the committed states that each core already
follows, so the upload and commit paths have no instrumentation. The cost is that every node reports
the same cluster counters, and that a node misses attempts that end while it is cut off. In a run of
31 versions with 60 sites, one node observed all 31 round and publish durations, and a scrape took 9 ms.
