# SEC-15: The state file held the unmasked model

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** It had 265,929 bytes for 1,028 bytes of excluded values.
- **Cause:** `torch.save` writes the whole storage of a view, and `vector_to_parameters` makes all parameters views of one.
- **Fix:** Each entry is copied first. `copy.deepcopy` also retains the storage, so a `TorchFunctionMode` turns it into
  `clone` for every tensor, at any depth. An old file is replaced by the first successful call; backups of it still hold an
  update.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_state_file_holds_no_federated_value`.
- **Cost:** One temporary copy of the excluded entries. Tied ones are stored under each name.
