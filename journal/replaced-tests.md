# Check of the changed and deleted tests

A model that wrote none of these changes read each change and deletion of an existing test or checker, except the bytes of the wire vectors.

## After ec32c1b

A model that wrote none of these changes read them, including those of `benchmarks/` and of tests added in the same period,
but not the bytes of the wire vectors. This covers the authors' notes on SEC-45, HANG-79, SEC-24 and SEC-47 below.

| Change | Verdict |
| --- | --- |
| `test_model_with_appended_columns_is_similar_to_its_original` lost its expected failure, and got another input | **Weakened, restored.** The earlier input also reshapes the tensor, and still fails. It is an expected failure of SEC-11 again. The same values pass if the original is a matrix too. |
| `test_member_that_reaches_no_peer_yields_to_a_restarted_one` keeps the supervisor paused from the copy to the kill | **Narrower timing**, with the same assertions and timeouts. A checkpoint in that interval proves the rollback, and the replica must then wait. `test_disk_guard.py` covers detected rollbacks. Other callers of `copy_disk` are unaffected. |
| `benchmarks/fault_matrix.py` starts each simulator in its own session | Cases, limits, seeds and checks are unchanged. The proxies get more CPU, which removes [delays that no case specified](bug-prom-59-starved-partition-proxies.md). |
| `test_revocation_on_a_clock_that_was_ahead_covers_no_later_key` creates its request in the successor's directory | Needed by SEC-45, at a recorded cost. The assertions are unchanged, and the new refusal has a test. |
| `test_replica_with_an_unsent_revocation_is_no_remaining_voter` first waits for all votes | As strict: the wait establishes its precondition. |
| Two tests in `test_damaged_stores.py` wait for every replica before they stop one | As strict: stopping a voter beside a learner ended the quorum before the fault. Faults, assertions and timeouts are unchanged. |
| `test_common_jump_beside_large_sites_excludes_no_site` | Stricter: the earlier input must pass, and the expected failure of HANG-81 is an added case. |
| `attempts.py` passes the trimmed limits | As strict: the leader makes the same call. |
| The upload vector has 18 limit flags for each size instead of 9 | Still compared with a second implementation. |
| `test_count_privacy.py` | The earlier case is unchanged. SEC-46's expected failure is an added case. |
| `test_outliers.py`, `test_etcd_wal.py`, `test_check.py` | Stricter: an added case, added assertions, and one expected failure fewer with the same input. |
| The backup's `MockClient`, `PARTITION_PREAMBLE`, `test_status_records.py` | As strict: they follow changed signatures. |
| Code moved to functions in `test_announced_values.py` and `test_restored_authority.py` | As strict: same inputs and assertions. |

## After 6684db3

Another model read these, including the changes of tests that were added in the same period. It did not read the bytes of the wire vectors either.

| Change | Verdict |
| --- | --- |
| SEC-20's test lost its expected failure, and gave all sites the same 32 records | **Weakened, restored.** With their own records, [it still fails](bug-sec-20-forecaster-store-rows.md). |
| `test_outliers.py`: `sum_sizes` gave every size power sums | **Weakened, restored.** A main run's counts normally have none. All pass. The other changes add cases or remove expected failures. |
| PROM-39's tests: two refused calls before the state returns | Needed by the fix, at a recorded cost. The check of every call's state and half of the combinations were lost; **restored**, and all pass. |
| `test_pytorch_state.py`: three undo cases deleted | **Less is undone** by design, and [PROM-40](bug-prom-40-added-tensor-retains-nan.md) has an expected failure. Nothing checked the other entries of such a call any more; **restored**, and all pass. |
| `test_invalid_base_is_refused_and_changes_nothing` allows markers | As strict, except for the markers of files that existed before. |
| `test_override_is_refused_beside_a_more_recent_disk` accepts a backup only at the peer's highest possible version | **More refusals**, because uncounted log entries may hold versions. All earlier refusals remain. |
| An override beside a stopped majority, and the snapshot of an override | Stricter: both old expectations were losses. |
| `admission_model.py` | It adds overrides and a second safety check. Its exemptions apply only before an override has regained a majority. |
| `test_starved_node_has_the_lowest_budget` | Needed: the old input was PROM-21's cause. `test_shared_cpu.py` bounds that input from both sides. |
| The expected failures of TEST-3 and TEST-5 run 4 and 8 seeds | Stricter: the earlier seed runs first, and a fix must pass all. |
| `test_copied_sites.py` runs four seeds | Stricter for the product. The injected bug must show in one of the same seeds; why seed 0 no longer shows it is unknown. |
| Retry rule: `test_forked_sums.py` with models, exact survivor counts through all reverted versions, `test_random_histories.py` | Stricter, and they follow the rule. A replacement inherits sums by its values instead of its version number. |
| `test_count_privacy.py`: the largest healthy site has 100 instead of 6,000 times the others' records | **Less privacy**, as the recorded cost of [WRONG-38](bug-wrong-38-growing-counts.md): a strongly skewed federation discloses power sums of counts in every run. |
| A recovered head's lost sums are `forked_sums` | The leader now decides whether they apply, and no test named that step. **Restored** in `test_leader_counts_forked_sums_after_recover`, which passes. |
| `attempts.py` repeats a sample after the second scale abort | Needed: the scheduler does so, which `test_repeated_sample.py` shows on real processes. The limit is still three attempts. |
| `test_half_connected_nodes.py` | All eight earlier cases are back and unchanged. Only two new ones allow a return to the node. |
| SEC-33: a name's unrecorded key is revoked, where the command refused | Needed. The successors require that a node refuses the certificate. etcd's ports remain under SEC-19. |
| A restore keeps the whole command log; `wait_for_revocation_restarts` reads the log; SEC-16's module exits only outside the user's process | As strict or stricter. |
| `test_restore.py` deletes the node's files first | Needed: a restore now takes missing files from them. |
| Random trailers use a small sample | As strict: a second test covers the power sums. |
| The simulator's certificates have signatures of one size | As strict: it only makes a seed repeatable. |
| Two schedules allow 1e-5, the checker covers the group key's blob, wire vectors, fixtures and mocks | As strict or stricter. |

## From e3df128 to 6684db3

| Change | Verdict |
| --- | --- |
| Accuracy checkers: 1e-5, signs, untouched values, integers | Stricter. The `degraded`, `slow_cpu` and `overload` schedules still allowed 1e-4 without a slow site; **tightened** to 1e-5. |
| The deterministic deadline check reads `ended_at` | As strict: `published_at` is now wall time. |
| `test_split_uploads.py` deleted | The split is gone, but the file also covered planned narrow uploads: dtypes, jumps, consecutive rounds, resumption, invalid tables. **Restored** in `test_planned_narrow_uploads.py` and `test_parsers.py`; all pass. |
| `test_outliers.py`: the large site now has a finite limit | Right for a main run, but nothing covered a run without one. **Restored** for calibrations, which [shows a bug](bug-prom-31-calibration-noise-excludes-site.md). |
| `test_outliers.py`: rare sizes are limited; the math library's test deleted | Needed. Limits are stored, and no longer recomputed. |
| `test_extensions.py` to `test_jumps.py`, `test_upload_parts.py` to `test_upload_transfer.py` | As strict, and a jump may no longer abort. |
| Hadamard tests, extension cases of ingest and `benchmarks/upload_bits` deleted | Their code is gone. |
| `test_precision.py`: 27 bits, at least 3 dropped | A cost of keeping untouched values. The tolerance is unchanged. |
| `test_encoding.py`: a sum that may wrap is refused | Needed, and its retry must meet 1e-5. |
| Wire vectors | Still compared with second implementations. |
| `test_mirrors.py`: the control also loses its site, and has no early cut-off | It still shows the delay. The tests with mirrors are unchanged. |
| Retry rule: `retry_search.py`, `test_base_changes.py`, the old disk in `test_operations.py`, two injected bugs | They follow the stricter rule. The simulator now excuses the aborts that this rule adds. |
| `test_admission.py`, `test_disk_guard.py`, `test_witness.py`, `test_eviction.py` | Stricter. The override's tests moved to `test_override.py`. |
| `test_restart.py`: a first boot needs all replicas, a returning replica waits, and two resume only after the third's removal | **Less availability**, which [the guard's rule](disk-guard-rule.md) needs to lose no write. The tests shorten the 60 s until a removal. |
| `test_limits.py`: 503 instead of 403 for an unknown certified key | Still refused. A site must outlive a restore that lacks it. |
| A damaged backup is repaired from parity | Stricter: 20 offsets of every file. One beyond repair is still refused. |
| Certificate reload, audit records, listen hosts, messages, format numbers, fixtures and mocks | As strict or stricter. |

## From 6529021 to e3df128

The changes of the modified test files, the soak, the fault matrix and both checkers show no weakening beyond TEST-1 to TEST-5 and
the changes that the earlier review found justified. The tests of the twelve deleted files were matched with successors by subject, not assertion by assertion.

| Change | Verdict |
| --- | --- |
| Tests of the blocked trainer, invalid deltas and connection grace deleted | Successors are in `test_trainer_processes.py`, `test_delta.py` and `test_presence.py`. |
| Invalid metrics are omitted instead of refused; two reveal answers in a run; fewer blobs in a backup; rarer collections without growth | Changes of design, each with its own assertions. |
| The promise check allows two attempts at its jump | As docs/outliers.md promises, and for that version only. |
| Error limits for each value | Stricter. |

The exact check of each version in `test_buggy_sites_are_left_out_and_named` was read by a second model that did not write it.
It implies the assertions of e3df128, and also covers the first version. It allows one abort before that version.

## SEC-45

`test_revocation_on_a_clock_that_was_ahead_covers_no_later_key` approved a request without a time for a revoked name, which
`approve` now refuses. It creates the request in the successor's directory instead. Its assertions are unchanged.

## HANG-79, SEC-24 and SEC-47

| Test | Change |
| --- | --- |
| `test_replica_with_an_unsent_revocation_is_no_remaining_voter` | It first waits until all three replicas confirm their votes. On an overloaded machine one that `status` showed as following confirmed none, so the command was refused with another message. Its assertions and timeouts are unchanged. |
| `test_certificate_of_an_earlier_release_proves_the_host_alone` | Its setup moved to a function. |
| `test_model_with_appended_columns_is_similar_to_its_original` | It is no longer an expected failure. Its original was a vector and its copy a matrix; both are matrices now. A reshaped tensor with appended columns still counts as new. |

## Author's notes on SEC-20

| Test | Change |
| --- | --- |
| `test_sites_with_the_same_records_change_no_parameter_alone`, `test_training_is_seeded_and_changes_only_the_rows_of_the_site`, `test_repeated_training_reduces_loss` | They pass every item as `shared_item_ids`, which was the only behavior. Their assertions are unchanged. |
| `test_federated_model_beats_seasonal_naive_and_small_sites_alone` | It passes the selected items, as the demo does, with the same seeds and limits. With no shared row, seed 0 fails: 0.250 against 0.246 alone. |

## LOSS-48 and LOSS-57

| Test | Change |
| --- | --- |
| `test_recover_rewrites_the_newest_version_from_the_state`, `test_recover_keeps_the_versions_before_a_corrupt_one`, `test_backup_and_restore_replace_a_corrupt_record`, `test_backup_needs_no_stored_record_to_check_an_old_pin` | They corrupt the record's copy too, because one corrupt row is now repaired. Their assertions are unchanged. |
| `test_newer_sqlite_schema_is_refused` | The unknown schema version is 4. |
| `damage_index_key` | It names the table, because the store has two indexes. |
| The three tests that expected a failure from etcd 3.5 on | They must pass on every release. |

## Author's notes on PROM-25, PROM-40 and PROM-58

| Test | Change |
| --- | --- |
| `test_replica_without_its_disk_forms_no_quorum_with_a_stale_one` | It waits for a warning written after the restart. It failed once at a load average of 140, with the state `stopped`. The inferred cause is a warning from the first boot; the logs were lost. |
| `test_pruned_layer_is_refused_by_name_until_the_code_adds_its_hook` | Pruning is now restored. As `test_normalized_layer_is_refused_by_name_until_the_code_adds_its_hook`, it has the same assertions for `weight_norm`. |
| `tests/test_documented_promises.py` | It read only the documents. `test_promise_limits.py` replaces it, and runs the product. |

## Author's notes on SEC-11's edited replacements

| Test | Change |
| --- | --- |
| The six tests of `tests/site/test_forked_sums.py` that call `list_counted_models` | They also read the origin's sums, which the leader counts. Their models and expected results are unchanged. Two were expected failures. |
| The rest of that file, and `tests/site/test_random_histories.py` | Their helpers call `related_sums`. Assertions and seeds are unchanged. |
| `test_retry_with_another_sample_compares_the_replacement` | Its second case is no longer an expected failure, and it has one more assertion. |

## LOSS-63, LOSS-66 and SEC-49

| Test | Change |
| --- | --- |
| `test_corrupt_state_in_etcd_permits_only_a_restore` | It asserted the refusal that was LOSS-63. Its other assertions are in `test_corrupt_state_in_etcd_does_not_prevent_a_restore`, and a new test requires the recovery. |
| `test_malformed_set_is_ignored` | A set beyond the roster must now be adopted, which a new test requires. An unsorted set takes its place. |
| `test_killed_replace_can_be_repeated` | The successor must have `requires-restore` too. |

## Author's notes on SEC-24's version 0

| Test | Change |
| --- | --- |
| `test_small_initial_model_is_downloaded_only_after_the_policy` | It is no longer an expected failure. The mock serves a forged policy, or one for another model. |
| `test_large_initial_model_is_downloaded_only_after_the_policy` | Deleted with the size threshold that it patched. It had the same assertions. |

## After 059bbd2

A model that wrote none of these changes read them, and ran the earlier forms of the forecaster's accuracy test and of the retry rule's unit tests.

| Change | Verdict |
| --- | --- |
| `test_federated_model_beats_seasonal_naive_and_small_sites_alone` | Weakened: it dropped the default call, which fails at seed 0. That call is restored, with a strict expected failure (PROM-74). The new personalization also lets an untrained model meet the first limit at seed 1, so a further assertion requires a gain from training. |
| Four passing tests that moved to `list_counted_models` | Weakened without need: an origin's sums have no trailers, and the leader may skip them. They call `list_similar_models` again, and pass. |
| The two expected failures that moved to it | Needed by the fix. They still fail in their earlier form; `test_edited_replacements.py` checks the resulting survivors. |
| The helper of `test_forked_sums.py` turns `_can_repeat_set` off | Needed by the fix, and missing from the author's notes. An empty result for a replacement no longer shows that the round waits for nobody: in 47 cases a related model can now add one set, and in `test_common_frozen_tensor_makes_no_models_similar` the origin does. The threat model has that cost. |
| `test_small_initial_model_is_downloaded_only_after_the_policy`, and the deleted test of a large model | They lost the node that serves no policy. That case is restored, and passes. |
| `test_lost_replica_is_replaced_while_a_revocation_is_deferred` | Its first case waited through another operator. It uses the original one again, and passes. |
| The forecaster's other tests, workload and benchmark | As strict: they share every row, as before. |
| Four tests that corrupt a record and its copy; the corrupt state in etcd; the set beyond the roster; the pruned layer | Needed by fixes. Each earlier input has a test that requires the better result. |
| `test_documented_promises.py` | Its successor is stricter. |
| The waits in `test_new_node_gets_only_an_uncommitted_upload` and `test_replica_without_its_disk_forms_no_quorum_with_a_stale_one` | As strict: each now waits for the precondition of its unchanged assertions. |
| `test_random_histories.py`, `test_retry_with_another_sample_compares_the_replacement`, `test_common_jumps.py`, `test_outliers.py` | As strict or stricter. The random histories also pass without the origin's sums. |
| Deleted `xfail` marks, new mock fields and arguments (also in 993f758), extracted helpers, the schema version | As strict or stricter. |
| Tests of the adapters' NaN repairs, added and withdrawn in this range | The fix was undone. PROM-40 and LOSS-64 have strict expected failures. |
| Up to df29954: the new argument of `select_deferred_sites`, and the patch of `_has_conflict` in `test_forked_sums.py` | As strict. The patch affects only the possible sets, which that file does not read. |

## Author's notes on LOSS-78

The state and the command log now have a second copy. Two other models found these changes as strict.
One found that the copy weakened `test_wrong_row_id_in_the_index_costs_no_record`, which now damages it too.

| Change | Reason |
| --- | --- |
| Six tests in `test_state_rebuild.py`, a second case of `test_training_continues_from_a_rebuilt_state`, and `test_corrupt_command_record_costs_no_other_command`, damage the copy too | One damaged row is now repaired, so they would not reach their subject. Their assertions are unchanged, and new tests require the repair. |
| `test_rebuild_from_the_copies_keeps_the_settings` also writes the setting to the state, and has a case with a corrupt copy of the state | Its earlier input was a command record without its effect, which no transaction writes. |

## Author's notes on SEC-52

The expected failure `test_dropout_after_an_early_release_exposes_no_site` called only the search, and the fix is in the upload planner. A test with that name in
`tests/deterministic/test_retries.py` replaces it. It runs a federation, and also requires publication after one abort. Another model found it stricter.

## With the fix of LOSS-74

`test_recover_spreads_no_corrupt_record[3]` required the original value after two flipped bits with every peer stopped, when no copy is
reachable. `test_recover_refuses_an_uncorrectable_record_beside_an_intact_disk` replaces it: the peer runs, and the command log must be whole
afterwards. Three other models found that narrower, so the earlier case is restored as an expected failure.

## With the fix of SEC-56

Two cases of `test_sites_that_missed_the_copied_version_do_not_stop_training` became expected failures when the fix that added them was undone.
Another model read the tests that changed from 1a12f19 to c9298d7, and found none weaker than at c3cd892.

## PROM-48 in the fault matrix

`test_fault_breaks_no_promise` is an expected failure if its only failure is the abort of PROM-48, and the history shows that the total count fell more than
4.5-fold without a missing live site. Another model's review asked for that last condition, and for a check of the aborted attempt alone. No seed controls the sample. The workload is unchanged, and `benchmarks/fault_matrix.py` still fails such a case.
