# Tests changed with the incarnations and the comparison of sources

`unit` is `tests/protocol/test_incarnations.py`, and `real` is `tests/integration/test_incarnations.py`.

| Deleted or changed | Replacement |
| --- | --- |
| `test_attempt_numbers.py`: few sites cannot use up the numbers | unit: `test_only_a_signed_report_asks_for_a_new_incarnation` |
| `test_attempts_pass_the_numbers_of_a_recovery_on_a_wrong_clock` (HANG-33) | real: `test_second_recovery_of_one_disk_passes_the_numbers_of_the_first`, with clocks 30 days ahead and behind, and with a restored authority (HANG-37) |
| `test_counters_pass_those_of_an_earlier_restore_unless_the_clock_is_behind` | The same, and unit: `test_recovery_outranks_every_state_of_the_known_recoveries` |
| `test_refused_recover_changes_nothing[clock]` | The same: such a clock now works. |
| `test_catch_up_is_computed_again_after_a_recovery` (WRONG-7) | real: `test_running_aggregator_follows_each_restore_of_one_backup`; unit: `test_process_ends_for_a_later_recovery_or_for_that_of_a_majority` |
| `test_ledger_from_before_a_recovery_serves_no_record`, two tests of `test_restored_authority.py` | They use a nonce instead of a number, with the same assertions. |
| `Deployment.change_settings(paused=False)` | It first runs `sync` after a recovery, as `secagg resume` does. `test_no_attempt_opens_until_the_authority_has_confirmed` runs the command itself. |
| `test_backup_from_before_the_return_discards_no_version` | `recover` now keeps the disk's later version instead of refusing. The head must be unchanged. |
| `test_restore_beside_a_running_peer_keeps_later_versions` | Its mock survey has states instead of version numbers. |
| `test_replaced_site_key_that_is_in_no_roster_is_refused`, an expected failure (SEC-4) | None. Its journal file proves that no implementation can pass it. |

`test_status_shows_the_attempts_after_a_recovery` (WRONG-14) is unchanged.
