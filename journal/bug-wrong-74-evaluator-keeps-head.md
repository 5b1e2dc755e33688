# WRONG-74: A PyTorch evaluator scored a model with the head that the previous model left

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** An evaluator fine-tuned its excluded head at sites without saved state. One model had the losses 25, 6.25,
  1.56 and 0.39.
- **Cause:** Without a state file, nothing reset the excluded entries.
- **Fix:** Before each model, every excluded entry gets its saved value, or its initial one if the state lacks it.
- **Test:** `tests/adapters/test_pytorch_reused_module.py`: `test_evaluator_scores_each_model_with_the_same_initial_head`.
- **Cost:** A temporary file with the initial entries. The first fix caused HANG-127.
