# PROM-62: Special tensors kept a site out, and resized layers had stale sizes

- **Found by:** leads of an independent test of the adapters, run by a model, and the test that reproduced them.

| Input | Symptom and cause | Fix |
| --- | --- | --- |
| A buffer assigned under `inference_mode` | Every later call failed, because `load_state_dict` writes it outside that mode. | That copy runs in inference mode. |
| An excluded lazy layer | The first call failed to save its uninitialized tensors. | They are saved once they have values. |
| An expanded buffer that `fit` replaces or creates | The restore could not write it. | It first gets its own memory. A failed call returns to the earlier buffer. |
| A layer replaced with a larger one | After a restore, `num_embeddings` or `normalized_shape` did not match the weight, without an error. | A resized layer gets its saved integer `__constants__`. |
| A layer that the code prunes | After a restart, `weight` had its initial values until `forward`, and further pruning used them. | The restore computes it. |
| A parametrization that `fit` adds | After any failed call, the restore assigned None to its property. | The property is left as it is. |
| A pruned layer and `copy.deepcopy`, found by a later independent test | The restore gave `weight` a gradient, so every copy failed. | It gets its saved gradient mode. |
| A failed call that leaves a federated layer pruned, likewise | Every later call was refused. | Its hooks are undone too. |

- **Cost:** The state file has an attribute with sizes and names.
- **Test:** `tests/adapters/test_pytorch_recovery.py` compares a site that restarts, fails or diverges with an uninterrupted one.
