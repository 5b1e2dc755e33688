# PROM-107: A sum's `context.version` was 0

- **Found by:** an independent test of rounds, run by a model.
- **Symptom:** The manual promised the newest version.
- **Cause:** The site passed 0 on purpose, because a coordinator could give each site another version.
- **Fix:** The authority signs the job's newest version in the request, so all sites get the same one. A candidate file
  still gets 0, which the manual now says.
- **Test:** `tests/integration/test_job_evaluation.py`: `test_sum_has_the_state_and_the_newest_version_of_its_job`.
- **Cost:** `TaskRequest.version` is a new field.

## Other parts of PROM-107

`load_model("production")` raised a `TypeError`, and now names the remedy (`tests/integration/test_tags.py`). Most other misleading messages and steps of the manual remain open.
`archive.json` now states the rule of each field in words (`test_invalid_prefix_is_explained_without_a_regular_expression`).
