# Check of the changed and deleted tests

A model that wrote none of these changes read each change and deletion of an existing test or checker, except the bytes of the wire vectors.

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
the changes that the earlier review found justified. The twelve deleted files were not compared with their successors again.

| Change | Verdict |
| --- | --- |
| Tests of the blocked trainer, invalid deltas and connection grace deleted | Successors are in `test_trainer_processes.py`, `test_delta.py` and `test_presence.py`. |
| Invalid metrics are omitted instead of refused; two reveal answers in a run; fewer blobs in a backup; rarer collections without growth | Changes of design, each with its own assertions. |
| The promise check allows two attempts at its jump | As docs/outliers.md promises, and for that version only. |
| Error limits for each value | Stricter. |

The exact check of each version in `test_buggy_sites_are_left_out_and_named` was read by a second model that did not write it.
It implies the assertions of e3df128, and also covers the first version. It allows one abort before that version.

Four later changes have no independent check. Other fixes shifted the virtual schedules, so the expected failure of TEST-5, and
both tests of a restarted site in `test_copied_sites.py`, run further seeds beside seed 0. TEST-3's is strict, over four seeds. Why seed 0 no
longer shows the injected bug is unknown. The user module in the test of SEC-16 exits only outside the user's own process.

`test_snapshot_from_the_moment_of_an_override_forms_no_cluster_of_one` expected that snapshot to start beside one of two peers, which was
LOSS-43. It now expects a start only beside both. This has no independent check.
`wait_for_revocation_restarts` recognized the restart by a flag that etcd now always has (SEC-36). It reads the supervisor's log instead,
and has no independent check either.

`test_cpu_that_another_program_fills_leaves_the_lowest_budget` asserted the cause of PROM-21's low budget. `test_starved_node_has_the_lowest_budget`
keeps its assertion for a node whose CPU probe is late. This has no independent check.

The tests of shifted version numbers in `tests/site/test_forked_sums.py` used records without models. Sites now compare values (SEC-37), so their
successors there build the same histories with models. They assert the exact reported bases, where one asserted only membership. This has no independent check.

## SEC-33

These have no independent check yet.

| Test | Replacement |
| --- | --- |
| `test_replacement_revokes_a_key_that_both_backups_lack`, an expected failure, required the lost certificate's serial number in a revocation. No party has that number. | `test_revocation_covers_a_key_that_both_backups_lack` requires that a node refuses the certificate, and `test_revocation_covers_keys_that_both_backups_lack` does so on real processes. etcd's ports remain under SEC-19 and its expected failure. |
| `test_connected_node_without_a_recorded_key_is_not_confirmed_as_revoked` required that the command refuses. | The command now revokes that key, which the same two tests require. |

`test_restore_keeps_the_command_log_and_undoes_no_revocation` expected the backup's log after a restore, which was PROM-25. It now
expects the whole log from before the restore. This has no independent check.

`test_rule_follows_the_versions_that_repeat_earlier_ones` expected the rule to end after a version that lacked three sites, which was SEC-42. It now
expects the rule to last through all reverted versions, and then to end. This has no independent check.
