# PROM-68: a trainer crashed when its result could not be sealed

- **Found by:** A run by a model, once, without a fault, on a loaded machine with a 40 MB model.
- **Symptom:** `F_SEAL_WRITE` raised EBUSY, so the trainer crashed and the attempt aborted.
- **Cause:** That seal fails while a writable mapping exists, or while a page keeps an extra reference during the kernel's short wait. A page in a pipe and a second
  mapping each reproduce it. What held the reference in the original run is unknown; page migration is a guess.
- **Fix:** After EBUSY the file gets `F_SEAL_FUTURE_WRITE`, which ignores existing references. Before Linux 5.1 only its size stays sealed in that case.
- **Rejected:** Retries, because a forked child can keep its mapping for ever.
- **Test:** `test_file_is_sealed_although_it_has_another_reference`.
- **Cost:** None.
