# Scores of discarded models were listed under reused version numbers

- **Found by:** An independent test, on real processes: `evaluate_every=10`, then `recover --version 25` at version 62, and more training.
- **Symptom:** `secagg evaluations` and `Client.list_evaluations` had two results for each of the versions 30 to 60, and nothing marked the first
  as that of another model. A script that tags the version with the best score could tag a model that never had it.
- **Cause:** A recovery keeps the results of tasks. Only the dashboard compared their digests with the chain.
- **Fix:** `list_evaluations` does so too. Such a model has no version, and its label ends with `(discarded)`. Without a quorum, a version above the head
  keeps its number, because the replica that served the head may only lag behind the one that served the results.
- **Test:** `test_score_of_a_discarded_model_is_not_listed_under_its_successors_number`.
