# Tests replaced with the rebuild (tests/cluster)

Names omit `test_`. `L` is `test_lost_disks.py`, `O` is `test_override.py`, `R` is `test_restart.py` and `E` is
`test_eviction.py`, all in `tests/cluster`. `C` is `tests/integration/test_recover_command.py`.

The harness changed. A replica's child was `sleep`, and values went straight to etcd. The child is now
`tests/support/ledger_child.py`, which commits through the production ledger. Removal had a timeout patched to 3 s, and now
follows a version. `restore_disk` is a block snapshot unless a test asks for a file copy. `assert_all_are_voters` also
requires ledger membership and a whole chain on each disk.

## Weaker outcomes

| Old | New | Difference |
| --- | --- | --- |
| R `returning_replica_waits_for_the_peer_that_failed_meanwhile` | The same | The survivor's child no longer outlives the outage, because a rebuild restarts it. |

## Equal or better outcomes

| Old | New |
| --- | --- |
| E `revocation_restart_completes_although_a_peer_fails_during_it`, R `one_of_five_restarts_while_two_are_down` | The same, with their original triggers. Both were weaker until disks could be verified. |
| `test_admission.py`: `evidence_against_a_majority_of_disks_waits_for_the_operator` | O `wiped_majority_waits_for_the_recovery`, L `two_rolled_back_disks_wait_for_the_operator`, `rebuild_waits_while_no_disk_has_a_released_entry` |
| `test_disk_guard.py`: `staged_loss_*`, `two_wiped_*`, `wiped_replica_*`, `data_directory_replaced_*`, `rollback_to_before_*`, `five_replicas_keep_*` | L, with the same or nearly the same names |
| `damaged_replica_rejoins_under_a_new_member_id` (wipe, copy, snapshot, log, database, value, guard) | L `damaged_replica_catches_up` (eight kinds, beside a quorum and at a cold start) |
| `log_that_is_truncated_under_a_running_supervisor_does_not_vote` | L `ledger_that_is_truncated_under_a_running_supervisor_does_not_vouch` |
| `etcd_that_cannot_start_at_all_keeps_its_log_and_its_vote`; xfail HANG-48 | L `cluster_resumes_although_etcd_cannot_run_beside_the_newest_ledger` |
| `any_flipped_bit_makes_the_guard_state_count_as_missing`, `unchecked_copy_does_not_replace_the_discarded_log` | L `damaged_replica_catches_up` (`released_file`); a join deletes no entry, and O `recovery_supersedes_*` checks `forks` |
| `test_scrub.py` (a vanished record; a copy of the leader's damage) | L `damaged_replica_catches_up` (`deleted_entry`), `damaged_record_in_etcd_is_replaced_from_the_ledgers` |
| `test_damaged_disks.py`, `test_etcd_wal.py`: every override on damaged pages, sectors, segments and torn entries; xfails LOSS-77 | L `rebuild_needs_one_copy_of_each_entry_on_any_disk`, `damaged_replica_catches_up` (`etcd_files`, `truncated_tail`, `zeroed_files`); `tests/integration/test_corrupt_state.py` |
| `test_damaged_disks.py`, `test_disk_bounds.py`, O: every refusal beside a more recent or unranked disk; xfail PROM-82 | `recover` takes that disk's entries instead: `tests/integration/test_recovery_choice.py`. An unreadable one: O `recovery_is_refused_beside_a_running_replica_that_cannot_read_its_ledger`. `restore` is tested in `tests/administration`. |
| O `override_that_nobody_joined_is_only_as_recent_as_its_source` | C `unused_recovery_is_only_as_recent_as_its_source` |
| O `override_supersedes_*`, `majority_keeps_*`, `rejection_by_one_peer_*` | O `recovery_supersedes_*`, `majority_keeps_*`. Both wait for the rejection, and one then restarts the only peer that saw it. The rejected replica now joins unaided. |
| O `override_completes_after_a_crash_at_each_step`, xfail HANG-78 and its remedy | O `recovery_completes_after_a_power_loss_at_each_step`, `recovery_completes_if_only_the_other_replica_has_stored_its_start` |
| O `snapshot_from_just_after_*`, `log_from_just_after_*` | O `snapshot_from_just_after_a_recovery_does_not_repeat_it`, which needs no second `recover` |
| O `override_and_first_boot_refuse_the_wrong_directory` | C `refusals_leave_the_ledger_unchanged` |
| O: the other five process tests | O, with "recovery" for "override" |
| `test_admission.py` and `admission_model.py` | `test_rebuild_model.py`, `test_rebuild_rules.py`; L `disk_of_an_unrelated_cluster_is_outvoted` |
| xfail HANG-49 | L `five_replicas_resume_after_a_removal_and_two_lost_disks` |
| xfail HANG-50 (`upgraded_replica_resumes_while_another_is_absent`) | `tests/upgrade/test_etcd_migration.py::test_upgrade_completes_without_a_replica_that_the_previous_release_has_removed` |
| R `last_voter_*`, `test_mounted_store.py` | R `cluster_resumes_after_a_removal_*`, `recovered_cluster_resumes_*`. Nothing renames `data/consensus` any more. |
| R `killed_replicas_resume_with_their_member_ids` | R `killed_replicas_resume`; every start has a new member ID |
| R xfail PROM-30 | R `survivor_answers_local_reads_after_a_restart_without_a_quorum` |
| R `member_that_reaches_no_peer_yields_*`, `test_blocking_turns.py` | R `member_that_reaches_no_peer_does_not_block_a_restarted_one` |
| R `pause_at_the_first_snapshot_*` | Its restart no longer exists. L `wiped_replica_joins_from_a_snapshot_of_etcd` |
| E `revocation_restart_on_a_truncated_log_*` | E `revocation_restart_on_a_truncated_ledger_waits_for_the_failed_peer` |
| E `..._the_quorum_stays_three`, `rejoin_beside_a_removed_member_*`, `concurrent_removals_*`, `test_witness.py` | E `..._a_commit_still_needs_three`, `join_that_is_killed_before_etcd_starts_*`. The ledger enforces the majority, and the model covers its members. |
| E `revoked_replica_does_not_settle_its_own_revocation` | The shared key is gone, so one replica cannot settle it for another. |
| `test_restart_causes.py`: election timeouts | `test_maintenance.py::cluster_makes_progress_when_every_fsync_takes_a_second`, which now delays `fsync` too |
| `test_maintenance.py`: `staged_store_*`, `..._log_scan_outlasts_its_request` | `recover` starts no etcd; `..._ledger_scan_outlasts_its_request` |
| `test_etcd_versions.py::step_to_3_6_*` | Nothing promotes a learner any more. |
| `test_log_position_reader.py`; the parser tests of `test_etcd_wal.py` | The parsers are deleted. |

`test_random_faults.py` keeps its seeds, faults and checks.

Changed with the two-entry removal: `test_only_members_of_both_entries_vote` expects the further entry. In `test_rebuild_model.py`, the
first seeds moved with the model. The mutation of `list_required_groups` became one of `is_group_covered`, which yields a loss instead of a
wait, and that of `has_enough_ledgers` starts with a removed replica. Four mutations are new.
