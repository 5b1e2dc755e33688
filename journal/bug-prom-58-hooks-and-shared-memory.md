# PROM-58: A restart restores neither a hook nor the end of shared memory (open)

- **Found by:** an independent test of the sites and adapters, run by a model. 0.2.0 fails both cases too.
- **Symptom:** After a restart every call fails, if `fit` has pruned an excluded layer, or has replaced a buffer that the code creates with `weight.detach()`.
- **Cause:** The state file holds no code, so it lacks the hook that computes a pruned weight. It records ties between tensor objects, not shared memory.
- **Done:** The restore set a pruned weight to None. It now refuses the file by the tensor's name, as it does for the buffer, and leaves it intact.
  The file loads once the code builds the layer with its hook.
- **Considered, not built:** Recording ties by memory would replace a `detach()` alias with the parameter itself at a restore. Saving hooks would
  make loading the file run code.
- **Test:** `test_pruned_layer_is_refused_by_name_until_the_code_adds_its_hook`, and two expected failures beside it.
