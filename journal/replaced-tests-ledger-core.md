# Tests replaced with the ledger (core, storage and integration)

Damage to a record in etcd or SQLite became damage to the entry that holds it. "Both copies" corresponds to a SQLite record
and its copy, or to etcd's database and its log. New names are in the same file unless a file is given.

## tests/integration/test_corrupt_state.py

| Old | New |
| --- | --- |
| `training_continues_from_a_rebuilt_state` | One copy: `single_replica_restarts_unaided_with_one_copy_of_each_entry` (no `recover` needed). Both: `training_continues_without_any_copy_of_the_newest_state` |
| `corrupt_state_in_etcd_does_not_prevent_a_restore`, `log_bit_costs_no_other_command[restore]` | `restore_over_a_damaged_disk_keeps_its_later_commands` (keeps both commands), and `test_damaged_stores.py::corrupt_etcd_database_costs_nothing` |
| `recover_keeps_every_version_of_an_etcd_disk_with_corrupt_records`, `override_keeps_the_newest_state_after_a_bit_flips_in_its_key`, `recover_corrects_the_high_bit_in_an_attempt_key`, `log_bit_costs_no_other_command[recover]` (xfail LOSS-80), `recover_replays_a_complete_log_for_an_uncorrectable_version[True]` | `last_disk_loses_nothing_with_one_copy_of_each_entry` (bits, a zeroed sector, a changed name, a deletion) |
| `recover_spreads_no_corrupt_record` (xfail LOSS-74), `recover_refuses_an_uncorrectable_record_beside_an_intact_disk` | `cluster_restarts_unaided_while_any_disk_has_each_entry`, `recover_takes_destroyed_entries_from_any_source` |
| `accepted_loss_of_a_record_causes_no_later_refusal`, `recover_repairs_the_roster_record_of_the_last_disk` (2 xfails), `recover_replays_a_complete_log...[False]` (xfail LOSS-77) | `recover_names_a_command_of_which_no_copy_exists`, which also destroys version 0 and the roster |
| `last_disk_serves_despite_uncorrectable_roster_and_attempt` | The same, and `newest_version_outlasts_every_copy_of_its_entry` |

## Other integration tests

| Old | New |
| --- | --- |
| `test_damaged_stores.py`: `damaged_index_hides_no_command`, `restart_repairs_a_corrupt_version_record` | No index is stored. `single_replica_restarts_unaided...` and `restore_over_a_damaged_disk...` above |
| `running_replica_stops_its_children_to_rebuild_its_index` | `running_replica_repairs_its_ledger` (nothing stops) |
| `corrupt_attempt_record_costs_no_other_one` | One copy: as above. Both: `entry_without_any_copy_is_reported_until_a_backup_supplies_it` |
| `recover_prefers_a_later_disk_whose_guard_state_is_corrupt`, `recover_uses_the_database_after_a_corrupt_log_entry`, `test_recovery_choice.py::refusals_lead_to_the_newest_version` | `test_recovery_choice.py::recover_finds_the_newest_version`: 16 cases as before. `recover` takes the newer entries instead of refusing. |
| `test_lost_files.py`: `backup_and_restore_replace_a_corrupt_record`, `backup_needs_no_stored_record_to_check_an_old_pin` | Same names. Both copies are destroyed while the replica runs. **Weaker:** a single replica that restarts in that condition waits for `copy-files` or `recover`; before, it served the other records. |
| `corrupt_command_record_costs_no_other_command` | Same name and final outcome. **Weaker:** `backup` refuses until `recover` has accepted the loss; before, it copied the rest and then failed. |
| `damaged_sqlite_log_loses_no_version` | `zeroed_newest_files_lose_no_version` |
| `test_status_records.py::leader_replaces_a_corrupt_aggregator_record` | `leader_replaces_a_lost_aggregator_record`, after a `recover` |
| `status_shows_why_a_remote_replica_waits` | No longer an xfail |
| `test_operations.py::files_of_published_versions_outlive_a_store_that_was_rolled_back` | `..._a_ledger_...` |
| `test_operations.py`: `backup_and_restore` | A restore now keeps the attempt log, and names `ledger/forks` instead of `replaced-*`. |
| `damaged_or_foreign_backup_is_refused_and_can_be_repaired` | Damages entries instead of manifest files. The node's data is moved away first, because a restore would take the files from it. The index holds no commands, so the test alters its settings. |
| `refused_recover_on_a_stale_replica_leaves_the_running_ones_alone` | The serving majority is now the first refusal. It compares the generation instead of searching the log. |
| `quorum_loss_with_an_old_disk_keeps_files_and_needs_consent` | **Weaker:** while it waits for the loss to be reported, a read may succeed on the returning replica. |
| `test_override_snapshot.py` | The same wait without the newer disk. With it, the cluster continues without a second `recover`. |
| `test_restored_aggregators.py` | The aggregator is expected at once, because the backup has its record. |
| `tests/faults/test_lost_disks.py::replica_without_its_disk_forms_no_quorum_with_a_stale_one` | A waiting replica may now serve version 1. The test requires that it serves neither version 2 nor a leader's status. |

## Unit and deterministic tests

| Old | New |
| --- | --- |
| `test_store_contract.py`: ranges, deletions and several keys | The store has one key. Ranges: `test_ledger_properties.py::index_equals_a_dictionary` |
| `corrupt_sqlite_file_is_reported`, `sqlite_refuses_a_value_with_a_flipped_bit`, `newer_sqlite_schema_is_refused` | `test_ledger_directory.py::damaged_entry_is_absent_until_it_is_written_again`, `test_ledger_properties.py::entry_of_a_later_format_names_the_remedy` |
| `test_etcd_store.py::slow_commit_is_sent_once[unconditional_put_in_a_new_term]` | Deleted: no unconditional put exists. |
| `test_catalog.py::store_from_before_a_recovery_serves_no_record`, `test_late_commit.py` | The same assertions on the new classes |
| `test_etcd_store.py::commit_forwarded_to_a_failed_leader_is_applied_once` | The same assertion, through `compare_and_swap` |
| Injected bug `ignore_store_revision` | The ledger's checker now reports it, one step before the version's checker. |
