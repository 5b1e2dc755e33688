# LOSS-16: Each call erased excluded extra state

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** A vocabulary had the sizes 0, 0, 0, 0 instead of 0, 1, 2, 3.
- **Cause:** The module's own object was passed to `set_extra_state`, which cleared it and then read it.
- **Fix:** `set_extra_state` is not called for extra state that keeps its value, and other objects are passed as copies.
  Passing a copy of extra state too would detach a trainer's reference to it in every call. Omitting its key would start
  migrations for old checkpoints.
- **Test:** `tests/adapters/test_pytorch_state.py`: `test_extra_state_that_is_loaded_in_place_is_retained`.
- **Cost:** None.
