# SEC-3: A revocation that met a full disk was never stored

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** 45 s after the disk had space again, the revoked key wrote to that replica's etcd.
- **Cause:** A failed write was never repeated, and the supervisor learned revocations only from the files.
- **Fix:** Each process repeats the write, and a child sends unstored revocations to its supervisor over the heartbeat
  pipe. A file's name holds the key's digest, so a corrupt file still refuses the key and is rewritten. A node whose
  files name no key does not start. Stopping on every corrupt file would have needed an operator for one flipped bit. A
  node also repeats a failed write of its renewal.
- **Test:** `tests/identity/test_revocation_storage.py`. A first boot now needs all replicas, so the case runs from a copy
  that starts all three and then restarts the third.
- **Cost:** The name lacks the serial numbers, so after a restart with a corrupt file, etcd accepts the key until the
  core has read the cluster's state. A node that was down during a revocation has the same window.
