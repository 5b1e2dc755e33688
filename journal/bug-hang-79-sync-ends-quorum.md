# HANG-79: `sync` ended the quorum with revocations that were recorded earlier

- **Found by:** A lead in the report of HANG-73, by a model. A developer, also a model, reproduced it on real processes.
- **Symptom:** Two of three running replicas were replaced with `--offline`. `sync` sent both revocations and exited with 0. One voter
  remained, so no successor could join.
- **Cause:** The majority was checked when a revocation was recorded, if at all, and not when it was sent.
- **Fix:** Every command sends replicas' revocations in their recorded order, as long as a majority of the others confirms its vote. It
  defers the rest, sends all other changes and says so; `sync` then exits with 1. `GET /v1/vote` returns the replica's certificate, so
  a successor's vote counts, as it must after a recovery. Refusing the whole command would have left no way to send the first of
  two revocations, and would have delayed those of sites.
- **Test:** `test_unsent_revocations_are_sent_only_while_a_majority_remains` and `test_deferred_revocation_delays_no_other_change`
  fail without the fix. `test_revocation_is_sent_if_the_successor_is_a_required_voter` guards against a false deferral.
- **Cost:** A deferred key stays valid until a later `sync`; `status` warns. For a stolen key, `sync --allow-stall` skips the check.
  A command that defers can first wait for its whole `--timeout`.
- **Not changed:** A new node's directory holds every recorded revocation, so that node refuses a deferred replica at once.
- **Observed:** On an overloaded machine, one run deferred the first revocation and sent the second, which keeps the quorum too. The
  case's script stopped the deferred replica regardless, and so lost it. It now follows the name that `sync` prints.
