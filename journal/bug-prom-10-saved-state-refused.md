# PROM-10: Saved state was refused after a restart

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** A buffer that `fit` had grown, cast or assigned failed to load, and the logged remedy deleted the file.
- **Cause:** Restoring required the names, shapes and dtypes that the code initializes.
- **Fix:** A buffer takes its saved shape and dtype. The file also names each tensor that `fit` created, removed, resized or
  cast, and those are restored in the same way. Other parameters that differ still mean that the code changed, and the error
  now says that the file is the only copy. Refusing such a change when it is saved would have broken trainers that size their
  layers from their own data.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_entry_whose_layout_fit_changes_survives_restarts`,
  `test_state_file_of_release_0_2_is_restored`.
- **Cost:** Release 0.2.0 refuses a file that names such tensors.
- **Corrections after an independent test:** The first fix failed for TorchScript, registered extra state as a buffer,
  restored the layout of a buffer that the code had changed, lost `requires_grad` and ties, and left None in place of a layer
  that a failed call had added. Only files of 0.2.0 now restore every buffer's layout. What a failed call added stays in
  memory, and is saved only with a valid result.
