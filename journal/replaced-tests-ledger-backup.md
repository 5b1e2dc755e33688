# Tests replaced with the ledger's backup, restore and migration

`damage` is `tests/administration/test_ledger_damage.py`, and `sqlite` is `tests/upgrade/test_sqlite_migration.py`.

## `tests/administration/test_state_rebuild.py` (deleted with the SQLite repair)

| Deleted test | Replacement |
| --- | --- |
| `rebuilt_state_omits_the_settings_that_a_restore_discarded` | damage: `recover_after_a_restore_omits_the_settings_that_it_discarded` |
| `recover_rebuilds_the_state_record`, `corrupt_log_record_does_not_prevent_the_rebuild`, `rebuild_from_the_copies_keeps_the_settings` | damage: `lost_newest_entry_is_named_and_costs_no_version`, `lost_command_is_named_...` |
| `recover_reads_a_state_record_that_the_index_hides`, `wrong_row_id_in_the_index_...`, `recover_keeps_the_versions_after_a_corrupt_one`, `scrub_repairs_each_copy_from_the_other`, `scrub_repairs_the_state_from_its_copy`, `no_zeroed_page_...`, `flipped_bit_in_the_schema_page_...`, `only_recover_rebuilds_..._copies_alone`, `..._keeps_the_pending_base_and_the_command_log` | damage: `damage_to_one_copy_of_every_file_costs_nothing` (a bit, a sector or the file; also `released`). The running scrub: `tests/integration/test_damaged_stores.py`. In an old store: sqlite `record_that_is_intact_in_one_table_is_kept`, `no_zeroed_page_costs_more_than_attempt_records`. |
| `repair_does_not_hide_a_corrupt_newest_version`, `rebuild_from_the_copies_does_not_hide_...` | damage: `lost_newest_entry_is_named_...`; sqlite: `record_that_is_corrupt_in_both_tables_is_refused` |
| `recover_rewrites_the_newest_version_from_the_state` | damage: `later_state_supplies_the_record_of_the_newest_version` |
| `recover_keeps_the_versions_before_a_corrupt_one`, `scrub_does_not_repeat_an_impossible_repair` | damage: `lost_version_keeps_the_earlier_ones`; `test_entry_without_any_copy_is_reported_until_a_backup_supplies_it` |
| `scrub_restores_no_discarded_version` | damage: `repair_from_a_backup_restores_no_discarded_version` |
| `return_to_an_earlier_version_leaves_a_corrupt_sum_record_to_the_leader` | damage: `lost_command_is_named_...`. **Differs:** a lost record of a known sum is covered by the confirmation of its entry's loss, and no longer makes the leader wait for a waiver. |
| `recover_corrects_a_bit_that_flipped_before_the_upgrade` | sqlite: `changed_manifest_without_a_checksum_is_refused`. **Weaker, by design:** the migration refuses, and 0.3.0 corrects the bit. The same holds for a damaged first page of an old store. |

## Other files

| Deleted or changed test | Replacement |
| --- | --- |
| `test_backup_update.py`: `base_is_kept_if_its_version_is_published_during_the_backup` | The race is gone, as the base and the head come from one entry: `pending_base_is_copied_without_a_leader` |
| `unreadable_command_log_is_reported` | `entry_that_the_cluster_has_lost_is_needed_only_if_the_backup_lacks_it`. **Differs:** the run keeps the previous backup, and does not copy the rest. |
| `dry_run_names_a_lost_index_copy_or_parity_file` | `dry_run_names_a_damaged_copy_and_a_full_run_repairs_it`, with more files and damage |
| `test_restore.py`: `mount_point_is_refused_before_any_change` | `blob_directory_stays_in_place`: a restore no longer moves it |
| `plan_of_format_2_that_names_the_staging_directory_finishes`, `copy_completes_a_restore_that_was_killed_between_its_renames` | sqlite: `interrupted_restore_of_the_previous_release_is_finished`; `copy_completes_a_restore_of_the_previous_release` |
| `large_manifests_are_written_within_the_transaction_limit` | None: a restore writes no transaction |
| `restore_beside_a_running_peer_keeps_the_later_versions_of_its_own_disk` | `restore_beside_a_running_peer_keeps_later_versions`, also for the peer's disk |
| `test_interruptions.py`: `killed_override_has_full_effect_or_none` | `killed_recovery_has_full_effect_or_none`, which compares the state and the records, because unreferenced entries may remain |
| `refused_recover_changes_nothing` and the later tests of `recover` | The same on a migrated single replica. The refusal of a changed manifest has a new text. |
| `recover_to_an_earlier_version_keeps_credentials_and_aborted_sums`, `leader_counts_forked_sums_after_recover` | Format 4 has no records of other rounds' sums. `..._keeps_credentials_and_the_discarded_sum`, `discarding_versions_needs_an_acceptance_that_is_logged`. Every test that discards versions now passes the acceptance. |
| `test_recovery_gaps.py`: `recover_refuses_beside_a_later_database_without_a_log` | `tests/integration/test_recovery_choice.py`: `recover` now takes the later entries |
| `override_survives_a_zeroed_sector_of_the_database` | damage: `damage_to_one_copy_...[recover-sector]`; `test_last_disk_loses_nothing_with_one_copy_of_each_entry` |
| `test_released_data.py`: `backup_restores_although_the_command_ends_right_after_its_commit` | `backup_restores_verifies_and_trains_on` (three formats, one and three replicas), and `killed_recovery_...` |
| `federation_of_format_3_verifies` | `federation_verifies_and_trains_on` |
