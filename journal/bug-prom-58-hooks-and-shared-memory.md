# PROM-58: A restart restored neither a hook nor the end of shared memory

- **Found by:** an independent test of the sites and adapters, run by a model. 0.2.0 fails both cases too.
- **Symptom:** After a restart every call failed, if `fit` had pruned an excluded layer, or had replaced a buffer that the code creates with `weight.detach()`.
  So did every call after a failed one that pruned a layer.
- **Cause:** The state file holds no code, so it lacked the hook that computes a pruned weight. It recorded ties between tensor objects, not shared memory.
- **Fix:** The file names the pruned tensors, and a restore adds or removes the hook. PyTorch's pruning methods differ only in the mask, which is saved.
  The file also names the tensors that no longer share memory, and a restore separates them. A layer whose parameter a failed call
  replaced with a hook gets its earlier attributes.
- **Cost:** Each call lists the storages of the excluded tensors.
- **Open:** The code must still build any other hook, parametrization or submodule, as for `weight_norm`: saving those would make loading
  the file run code. The restore refuses the file by the tensor's name and leaves it intact.
- **Test:** `test_pruned_layer_survives_a_restart`, `test_buffer_that_no_longer_shares_a_parameters_memory_survives_a_restart`, and
  `tests/adapters/test_pytorch_recovery.py`, which has the expected failures.

A later independent test, run by a model, found two more cases: a restart after `fit` deleted an excluded submodule, and a failed call after
`target.data = source.data`. No fix was tried. Both are expected failures in `tests/adapters/test_pytorch_recovery.py`.

**Closed** by [replacing the process](trainer-restarts.md), which ends shared memory, and by refusing a changed submodule or hook in the call that changes it, where
`site check` shows it. Tests: `test_change_that_a_restart_could_not_restore_fails_its_own_call`, `test_submodule_returns_after_a_failed_call`.
