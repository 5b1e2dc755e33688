# SEC-36: without a quorum, etcd accepted a revoked key

**Found by.** An independent test of the operator's tools, run by a model.

**How it showed.** A second replica failed just after a revocation. A minute later the revoked key still read every record from the third's etcd.

**Cause.** Only a restart of etcd wrote its revocation list, and that restart waits for a write.

**Fix.** etcd always has a list, at first an empty one, and reads it at each handshake. The supervisor rewrites it within 0.5 s, and stops etcd
if it cannot. The restart still closes open connections, and still waits for a quorum. Until then nothing is committed, so such a connection
reads only what it could read before. Stopping etcd instead would bring back HANG-52.

**Test.** `test_etcd_refuses_a_revoked_key_without_a_quorum`.

**Cost.** One small file read for each handshake, and two each second.
