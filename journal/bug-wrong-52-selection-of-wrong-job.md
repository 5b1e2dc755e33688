# WRONG-52: A version, a label or a private head belonged to another job

- **Found by:** an independent test of the manual's workflows, run by a model.
- **Symptom:** In `--version fast=0 --version 0`, both were of `fast`. `evaluations --job fast` listed a model of
  `default` as `0`. The documented `data_directory` gave `load_model` the head of `default` for any model.
- **Cause:** Each name was relative to a job that the user could not see.
- **Fix:** A version without a job belongs to `--job` or `default`. A list prefixes every other job's label.
  `load_model` takes `job`, and requires it for `data/trainer` if another job has saved entries, because a model file
  does not name its job.
- **Test:** `tests/integration/test_job_evaluation.py`; `tests/adapters/test_pytorch_reused_module.py`:
  `test_load_model_needs_the_job_once_another_job_has_entries`.
- **Cost:** A script for a site with several PyTorch jobs must pass `job`.
