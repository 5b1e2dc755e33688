# SEC-38: Inferred sets and an early waiver weakened the retry rule

- **Found by:** a reading of the rule's code, by a model. Both showed in the deterministic simulator; neither was run on real processes.
- **Symptom:** A set from an equivalent model was opened although it was one site from a trailer on the base itself. And `retry allow`
  just after a revert reported 0 waived sets, but dropped all that the leader's history held.
- **Cause:** The history assumed that further sets only restrict, and so merged models even without their evidence. But a set that equals
  a revealed one skips most checks. A waiver ended the lookup of the history, for the case of lost evidence.
- **Fix:** A set from another digest counts as revealed only if the certain sums permit it, and otherwise as a trailer. After a waiver the
  lookup continues, removes the waived sets, and gives up only if it fails.
- **Test:** `test_history_does_not_permit_a_set_that_only_an_equivalent_model_has` and
  `test_waiver_during_the_lookup_of_the_history_waives_only_its_sets`.
- **Cost:** None measured.
