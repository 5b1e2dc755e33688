# HANG-58: Name lookup ends supervisor

Open, with no fix and no test yet. Found by a model's reading of the replica's supervisor and disk guard.

A failed lookup of `listen_host` at a restart of etcd ends the replica.
