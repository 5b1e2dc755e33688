# PROM-82: two refusals of `recover` can each name the other replica (open)

- **Found by:** Reported by a model, and reproduced by another.
- **Symptom:** One of two equal disks has a damaged log or no `guard.json`, and both still hold the key of a discarded version. `recover` refuses on
  each and names the other. Nothing is lost: each refusal prints its own disk's version, and says to stop both and recover the later one.
- **Cause:** A waiting peer runs no etcd, so it searches its files for version keys, which gives only an upper bound.
- **Tried:** No change. An exact answer needs a private etcd on the peer, because the log does not record which transactions succeeded. The
  peer's checkpoint is only a lower bound, with which `recover` could discard a version.
- **Test:** `test_discarded_version_does_not_make_both_replicas_refuse`, which is expected to fail.
