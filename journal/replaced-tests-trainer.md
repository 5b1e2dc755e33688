# Tests that changed with the trainer's restarts

"Restarting" means that the test builds its module again where the adapter raises `RestartRequiredError`, and then checks the same outcome.
An optimizer's or module's object identity is no longer checked across that restart.

| Test | Change or replacement |
| --- | --- |
| `adapters/test_local_state.py` | Moved unchanged to `site/test_trainer_state.py`. |
| `test_pytorch_state.py`: `test_layout_change_of_a_failed_call_is_undone`, `test_tensor_that_a_failed_call_added_stays_in_memory_and_is_not_saved`, `test_saved_entries_are_undone_beside_a_tensor_that_the_failed_call_added` | `test_layout_change_of_a_failed_call_requires_a_restart_and_is_not_saved`, all seven kinds. |
| `test_layer_that_a_failed_call_added_is_saved_only_with_a_valid_result` | `test_layer_that_a_failed_call_added_is_never_saved`. |
| `test_nan_in_an_added_tensor_fails_only_one_call`, `test_removed_parameter_returns_…`, `test_failed_call_changes_no_tie_and_no_key_order` | Restarting. The first is no expected failure any more. |
| `test_further_rank_discards_a_call_that_failed_in_rank_0` | The rank learns of the failure from `previous_call_failed`. |
| `test_normalized_layer_is_refused_by_name_until_the_code_adds_its_hook` | Disables the new refusal to write the state that 0.3.0 wrote. |
| `test_pytorch_recovery.py`: `test_fault_changes_no_later_result` | Runs with a new process and restarting, without expected failures. The script makes the three changes of code; in `fit` they are `test_change_that_a_restart_could_not_restore_fails_its_own_call`. |
| `test_deleted_submodule_stays_deleted_after_a_restart` (expected failure) | That test's case `deleted_layer`: the deletion is refused. |
| `test_memory_that_a_failed_call_shared_is_separated` (expected failure) | `test_submodule_returns_after_a_failed_call[shared_memory]`. |
| `test_submodule_returns_…`, `test_pruning_of_a_federated_layer_…`, `test_added_parameter_of_a_persistent_optimizer_…`, `test_next_call_has_no_stale_gradient_or_cast` | Restarting. |
| `test_setup_of_a_diverged_first_call_stays` | `test_site_is_not_counted_without_the_setup_of_a_diverged_first_call`, restarting. |
| `test_flower_app.py`: `test_first_non_finite_values_are_undone_only_if_…` | `test_failed_calls_never_undo_a_successful_one`, same faults. |
| `test_nan_in_a_new_array_does_not_fail_every_later_call`, `test_site_recovers_from_a_diverged_row_…` (expected failure) | They restore a generation, as an operator does; recovery is no longer automatic. Index 0 is `test_site_recovers_from_a_row_that_diverged_in_its_first_call`. |
| `test_nan_in_a_part_of_an_array_is_undone_if_the_next_calls_fail` | `test_site_recovers_from_a_diverged_row_…`; the case with a cache holds other NaN too. |
| `test_outage_replaces_no_missing_value` | No longer looks for `flower-state.undone.bin`, which nothing writes. |
| `test_lost_signal_exits.py`: `test_exit_during_an_import_ends_the_host` | SIGTERM: `test_sigterm_during_an_import_ends_the_host`, with exit code 143. SIGINT and SIGUSR2: `test_other_signal_ends_the_host_once_it_is_repeated`, which is weaker by design. |
| `test_exit_in_a_finalizer_ends_a_call_that_blocks` | Exit code 143 instead of the handler's. |
| `test_discarded_interruption_by_a_stopped_site_is_repeated` | The host now returns instead of raising; the call still must not complete. |
| `test_exit_after_a_caught_timeout_fails_one_call` | Uses a timer's signal instead of SIGUSR2, after which `sys.exit` now ends the script. |
| `test_call_without_free_descriptors_costs_one_version` | Stricter: the descriptors stay open, and formatting the traceback opens a file. |
