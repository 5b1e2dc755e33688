# PROM-107: A sum's `context.version` was 0

- **Found by:** an independent test of rounds, run by a model.
- **Symptom:** The manual promised the newest version.
- **Cause:** The site passed 0 on purpose, because a coordinator could give each site another version.
- **Fix:** The authority signs the job's newest version in the request, so all sites get the same one. A candidate file
  still gets 0, which the manual now says.
- **Test:** `tests/integration/test_job_evaluation.py`: `test_sum_has_the_state_and_the_newest_version_of_its_job`.
- **Cost:** `TaskRequest.version` is a new field.

The other parts of PROM-107 are in [bug-prom-107-manual-and-messages.md](bug-prom-107-manual-and-messages.md).
