# HANG-34: The state record could exceed the store's 1 MiB

- **Found by:** An independent review of the code and the documents, run by a model.
- **Symptom:** Synthetic states passed the limit. Share tables are already merged, but known sums, revocations and
  checkpoints accumulate: at 600 sites, about 450 opened sums on one model suffice.
- **Cause:** The store's `ValueError` ended each leader, so no command could shrink the state.
- **Fix:** No attempt opens above 512 KiB, and `status` names `retry allow`. A command or a checkpoint that grows the
  state beyond 640 KiB is refused. The remaining 384 KiB are for the steps that cannot be refused; that margin is an
  estimate for 8,000 sites, and was not measured on real processes.
- **Test:** `tests/coordinator/test_state_size.py`.
- **Cost:** Training waits for an operator after about 200 opened and unpublished sums on one model, or 14 at 8,000
  sites.
