# WRONG-88: The PyTorch evaluator scored only its first model correctly if `eval()` derives values

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** With `loralib.Linear`, whose `eval()` adds the low-rank product to the weight once, two models scored `[3, 1]` and then `[1, 1]` instead of `[3, 6]`.
- **Cause:** The module stayed in evaluation mode, so the next model's unmerged weights were loaded into a layer that considered itself merged.
- **The same mistake elsewhere:** `load_model` into a serving module, `save_model` of one, and a `fit` that ends with a validation, which uploaded merged weights.
- **Fix:** All four functions load and read entries in training mode, and then restore each submodule's mode. Calling only `train()` would have switched
  on the dropout of a trainer that calls `eval()` once at its start.
- **Test:** `tests/adapters/test_pytorch_modes.py`.
- **Cost:** A module that is partly in evaluation mode gets up to two further `train()` passes in each call.
- **A regression:** Calling `train()` on the root failed beside a `torch.export` submodule, as an independent test showed. Only submodules in evaluation mode are switched.
- **Not changed:** A `fit` that merges into a frozen weight still fails the frozen checksum, because `(w + BA) - BA` is not `w`. A tolerance of a few roundings
  would also accept real training of a frozen bfloat16 weight, and discard it silently.
- **A second regression:** `train()` without an argument failed for the idiom `backbone.train = disabled_train`. The adapter passes the mode, as PyTorch does.
