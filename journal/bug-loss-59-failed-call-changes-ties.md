# LOSS-59: a failed call broke a tie or reordered a `ParameterDict`

- **Found by:** a model's review of the PyTorch adapter, as a lead. It was reproduced through `create_trainer`.
- **How it showed:** `fit` untied two excluded parameters and raised, and they stayed untied. After it tied two, every later call was refused.
  A key that it had removed returned at the end of its `ParameterDict`, and a restart forgot an order that `fit` had changed.
- **Cause:** Only values, shapes and dtypes were restored after a failed call, and no order was recorded.
- **Fix:** Retied names get their tensors from before the call, to which an optimizer refers. Entries are saved in the order of `state_dict()`,
  and a `ParameterDict` takes that order after a failed call, or at a restart if `fit` changed its entries.
- **Test:** `test_failed_call_changes_no_tie_and_no_key_order` and `test_restart_restores_only_a_key_order_that_fit_changed` in `tests/adapters/test_pytorch_state.py`.
- **Cost:** A tensor that `fit` replaces stays in memory until a call succeeds.

## Submodules

- **Found by:** a later independent test of the sites and adapters, run by a model.
- **Symptom:** After a failed call that ran `private.head = private.best_head`, every call was refused until a restart.
- **Cause:** The earlier tensors were registered on each name's present owner, which was one submodule for both.
- **Fix:** A submodule is put back first if another existing one replaced it, or if saved entries went with it.
- **Test:** `tests/adapters/test_pytorch_recovery.py`: `test_submodule_returns_after_a_failed_call`.
