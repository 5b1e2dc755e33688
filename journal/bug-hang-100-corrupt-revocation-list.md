# HANG-100: a replica with a corrupt revocation list never rejoins

- **Found by:** `benchmarks/promise_check/run_local.py --schedule overlapping --seed 2205`, whose first fault inverts one byte in half of a replica's files.
- **Symptom:** The replica stayed at `rejoining: it has had no working leader`, with a growing timeout, while the other two trained on. Restarts did not help.
  Only `etcd.log` had the cause: `rejected connection ... asn1: invalid UTF-8 string`.
- **Cause:** The byte was in the issuer's name in `consensus/revoked.crl`. The file was rewritten only if its serial numbers differed, and `cryptography` parses
  the issuer lazily, so it counted as current. etcd parses the whole file at each handshake, and refuses the connection if that fails.
- **Fix:** The encoding is deterministic, with constant dates and a constant Ed25519 key, and the bytes are compared. etcd verifies neither the signature nor the dates.
- **Rejected:** Rewriting the file at each start fails on a full disk. Reading the issuer too would leave any other difference between the two parsers.
- **Cost:** One Ed25519 signature every 4 s.
- **Tests:** `tests/cluster/test_etcd_revocations.py`. Both fail without the fix. They ran with etcd 3.4.23 only.
