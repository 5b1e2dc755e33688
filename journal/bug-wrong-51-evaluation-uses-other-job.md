# WRONG-51: An evaluation scored every model with the first job's evaluator

- **Found by:** an independent test of the manual's workflows, run by a model.
- **Symptom:** `demand=1` scored 300 alone, and 3 beside `default=1`.
- **Cause:** The site chose the evaluator, the saved state and the configuration by the request's job.
- **Fix:** It chooses all three by each model's job, and the request carries each job's configuration. A site that lacks
  one of the evaluators declines. The sum takes the privacy parameters of the job with the most noise. `sum --job` reads
  that job's state.
- **Test:** `tests/integration/test_job_evaluation.py`. `tests/integration/test_evaluation.py` now also runs on a second
  job, with `default` paused.
- **Cost:** `TaskModel.config` is a new field. A comparison needs an evaluator for each job. Results that 0.4.0 stored
  stay as they are.
