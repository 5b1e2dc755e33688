# WRONG-2: A module that tied two different tensors replaced one of them

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** With one such site of four, an embedding fell from 1.0 to -1.28 in three versions.
- **Cause:** The comparison after loading skipped every tensor that shared a storage with another one. With flat storage that
  also hid load hooks.
- **Fix:** Every value is compared exactly, except those that two tensors share in a partial overlap. `save_model` stores
  both of these, and they are rounded separately, so no module can equal both. They may differ by 0.1% of the largest value
  plus the dtype's precision. Tied tensors get no tolerance: under a small learning rate, it would let tied sites hold two
  tensors together for good.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_shared_memory_for_different_values_is_refused`,
  `test_flat_storage_does_not_hide_a_load_hook`.
- **Cost:** A model file from another tool that holds a tied tensor twice is refused once the copies differ.
