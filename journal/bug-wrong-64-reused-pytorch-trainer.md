# WRONG-64: A reused PyTorch trainer ignored a restore, and mixed two jobs

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** A second `Site.run` started from the head in memory: 4.0 after a restore of 1.0, and 302.0 instead of 2.0
  in another job.
- **Cause:** The adapter read the file only in its first call and after a failure, and kept the entries in memory if
  there was no file.
- **Fix:** Each call compares the directory and the file's digest with what the module holds. The initial entries stay
  in a temporary file, for a state that lacks them. Evaluators load in the same way. If an earlier call created or
  resized a tensor that the state lacks, the adapter raises `RestartRequiredError`.
- **Test:** `tests/adapters/test_pytorch_reused_module.py`.
- **Cost:** One copy of the excluded entries on disk while the trainer lives.
