# HANG-58: a DNS failure ended the supervisor

**Found by.** A review of the code, by a model.

**How it showed.** With a DNS name as `listen_host`, a restart of etcd during a DNS outage ended the whole node.

**Cause.** Each start of etcd resolved the name again, and a failure counted as an error of the configuration.

**Fix.** A process keeps its first result.

**Test.** `test_etcd_restarts_while_listen_host_does_not_resolve`.

**Cost.** A changed address needs a restart of the node. A new process still needs the name.
