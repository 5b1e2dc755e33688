# HANG-127: A PyTorch evaluator with a lazy excluded layer failed on its second model

- **Found by:** an independent test of the fix of WRONG-74, run by a model.
- **Symptom:** At a site without saved state, the second model raised `RestartRequiredError`.
- **Cause:** The initial entries were recorded before the first forward pass, so they lacked the lazy ones. A buffer that
  the evaluator created or resized failed in the same way.
- **Fix:** A forward hook records each lazy entry once it is initialized, before the evaluator can train it. Before each
  model, the evaluator's new entries are removed, and resized ones get their initial shape.
- **Test:** `tests/adapters/test_pytorch_reused_module.py`: `test_evaluator_scores_each_model_with_the_same_initial_head`.
- **Cost:** One copy of the lazy entries in memory. An entry that the evaluator materializes itself, outside a forward
  pass, returns to its value after the first model.
