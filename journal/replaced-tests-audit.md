# Independent check of the replaced tests, and review of the migration, backup and restore

Method: list every test function of 3f62261 that no longer exists in `tests/{cluster,storage,administration,cli,integration,faults,upgrade,adapters}`,
compare it with the four `replaced-tests-*.md` lists, and read the diffs named below. Each lead was then run on real processes.

## Bugs found

| Trigger | Result | Cause and fix | Test |
| --- | --- | --- | --- |
| 0.3.0 starts once on a converted single replica, and then 0.4.0 starts | It served version 0 instead of 40, and `recover` agreed. Confirmed with the released program. | 0.3.0 creates a store from the genesis, and any store replaced the ledger. A store with only version 0 is now set aside, and one that lacks the ledger's newest version is refused. Three replicas were not affected. | `tests/upgrade/test_second_upgrade.py` |
| `backup` reaches only a replica that missed a `recover` | Exit code 0, and the backup lost its later commands and settings. | Positions were compared only for equal recovery IDs. The stored entry now stays if it knows the served one's recoveries. | `tests/integration/test_stale_sources.py` |
| `recover --from` a backup of a single replica's other history, such as that of a first upgrade | It discarded the disk's newer version, named no loss, and needed no acceptance. | Both histories have no recovery ID, so the higher offset won. `recover` now refuses a source that does not continue the disk's history. | `test_backup_from_before_the_return_discards_no_version` |

A history ID from the migration would also separate the two histories. It was rejected: a disk from before the upgrade would then outrank every later backup.

For the second fix, the recovery entry of `test_backup_continues_after_a_recovery_that_took_no_effect` got a real recovery ID and offset. Its assertions are unchanged.

## Tests that had become weaker, and are repaired

| Test | Defect | Repair |
| --- | --- | --- |
| `test_nothing_is_acknowledged_without_a_writable_majority` | **It passed without any fault.** `UploadEnding` precedes the last chunk, so the observation ended before an upload arrived. | It waits for `UploadReceived`, or for the last chunk. Without the fault it now fails. |
| Its `fail_fsync` cases | The ledger's fsync fails too, so no commit can expose an unsynced blob. | `tests/faults/test_failing_blob_fsync.py` fails only the fsync of the attempt's blob directory. It fails if the fault targets another directory. |
| `restore_is_refused_beside_versions_that_no_checkpoint_counted`, and the other refusals of `restore` | Only a mock survey replaced them. | `test_restore_is_refused_beside_a_running_replica_with_a_later_version`, with an intact, a damaged and a recovered peer. The product passed. |

## Verdicts on the rest

- Equal or better: `test_disk_guard.py`, `test_override.py`, `test_state_rebuild.py`, `test_interruptions.py`, `test_random_faults.py`, `test_maintenance.py`, `tests/upgrade`, `tests/cli` and `test_pytorch_recovery.py`.
- The weaker outcomes that the lists declare are accurate. Each costs availability or a manual step, and none loses confirmed data.
- Weaker, but not marked so: several tests of `test_restart.py` and `test_override.py` now call `assert_all_are_voters` before their second fault, which skips the second after a join.
  `survivor_answers_local_reads_...` waits for the file `released`.
  A Flower app with a saved NaN now needs `site state restore`, where some cases recovered unaided.
- Compared only by name with the lists: `test_damaged_disks.py`, `test_etcd_wal.py`, `test_admission.py`, `test_scrub.py`, `test_corrupt_state.py`, `test_damaged_stores.py`,
  `test_pytorch_state.py` and `tests/storage`. The diff of `benchmarks` was not read.

## Leads from reading: all four were real

Each test failed before its fix. No existing test changed.

| Trigger | Result | Cause and fix | Test |
| --- | --- | --- | --- |
| A replicated migration with one rolled-back disk and one lagging disk, while the third etcd starts last | The ledger lacked a committed record that no `guard.json` had noted. | The two outdated members elected a leader, which truncated the third one's copy. Each replica now reports the term and index of its log's last entry, and one with a lower position never campaigns. | `test_last_write_survives_a_rolled_back_disk_beside_a_lagging_one` |
| `recover` after an unused `restore`, beside a disk with the same version and fewer commands | The backup's commands and settings were lost. | At equal versions the disk always won. It now loses if its commands are a strict subset of the recovery's. | `test_recover_after_an_unused_restore_keeps_the_later_commands` |
| The leader fails between the status and the entry of a `backup` | A lagging follower's entry replaced the stored one. | The client fell back to other replicas silently. The backup now falls back itself, compares with the stored entry, and warns. | `test_leader_that_fails_during_a_backup_removes_no_command` |
| `restore` over an unconverted store is interrupted at its end | The store was archived, and the ledger was empty. | The chain and the recovery entry now replace the store with the migration's single rename, after the last check. | `test_interrupted_restore_leaves_the_unconverted_store_or_the_whole_backup` |

etcd has no flag for a voter that never campaigns, so a lagging member gets the maximum election timeout of 50 s, and restarts after 45 s.
The timeout alone was the first fix, but a longer pause of the most recent member would still have lost the write. A member whose etcd exits
with an error withdraws its position, so that one corrupt directory does not block the upgrade. Leaving the lagging members out was rejected,
because the most recent one needs their votes.

## Second check: the changes since 98b47d9

A model that wrote none of them read the diff of the existing tests, checkers and harnesses. The product passed every restored test.

| Test | What was weaker | Now |
| --- | --- | --- |
| The catch-up cache after a recovery (WRONG-7) | **The fault had lost its test.** The replacement read the log of the aggregator's core, but its workers hold that cache. | `tests/integration/test_discarded_versions.py` downloads a catch-up under a reused version number. It gets the discarded model if `HistoryChangeDetector` is disabled. |
| `test_first_attempt_ends_within_round_seconds` | It permitted a deferral, which none of its seeds has. | It requires one attempt again. |
| The scenario checker | It excused any number of deferrals in the first round, and that rule had no test. | It excuses one. `test_checker.py` has three cases. |
| `added_time.py` (TEST-4) | Pairing the kills is sound, but it changed the workload of the expected failure. | `..._however_the_sites_crash` has the original kills, cases, seeds and limit. The maximum is 13.8 s. |
| A silent idle peer | A test of immediate detection became one with 75 s. | It has 10 s, and takes 5.1 s. |
| `test_trainer_deadline.py` | The old cases skipped the first round, whose `queue_seconds` is None. | Three of them run both ways. |

- The triggers and limits of PROM-2, PROM-21, PROM-88 and TEST-3 are unchanged. HANG-33 and HANG-37 keep a test on real processes, and WRONG-14's is unchanged.
  SEC-4's expected failure asked to refuse a key of which no record exists, so its deletion is right.
- Changes of the design, which the tests follow: a setup phase of an 8 s round lasts 1.6 s, an idle disk fault is found after up to 60 s,
  and a first round's `context.deadline` can be 71 s where a test required more than 285 s.
- In no list: `test_report_polls.py` expects a poll in every 16th interval instead of every third. `test_presence.py` also has a lease of 8 instead of 11 s.
  `require_wait` in the new `supervised/test_staged_faults.py` got twice the time for its reason to appear.
- The one excused deferral can still hide an abort that a minority fault causes in a scenario's first attempt.
- Not read: the new test files, except the replacements named here and part of `test_long_trainers.py`.

## Third check: the changes from 56566ebb to 0e2721b3

A model that wrote none of them read the whole diff of the existing tests, the promise check and the simulator's records. No test file was deleted.

| Test | What was weaker | Now |
| --- | --- | --- |
| `test_main_job_has_a_low_peak_and_no_later_report` | **Its workload became lighter, in no list, and the product fails the original.** Sites that have never trained now hold a model by default. With whole models, the peak is 6.6 to 6.7 Gbps against the old limit of 3.0. | Not restored. Their wait is bounded on purpose, and a prefetch normally avoids the case (`download-pacing.md`). `test_whole_models_without_a_prefetch_delay_no_report` has the original workload and its other two assertions, with a limit of 7 Gbps. The file's other old tests pass unchanged. |
| `test_first_attempt.py` | Ten fixed pairs with one seed replaced eight seeds. The second check's version fails with seeds 3, 5 and 6, but it was wrong: each defers the uploads as designed, and then counts every site. | The eight seeds and random times are back beside the pairs. One deferral is permitted, only behind a longer trainer of over 24 s, and only if no site is then excluded. |
| `test_abandoned_recovery_...` | The old start order was wrong, but the new one let the test end before the replica with the other history had started. | The recovered replica starts first and then both others, as the manual says. Both must then hold every version, and the head must be the same. It passed three of three runs. |

- **Both disk tests** have sound preconditions. The interval in which a returning replica serves but does not vote is a known issue.
- **`test_checker_finds_the_stall_from_a_shared_blob_directory`** accepts two violations and has slower trainers. Without its bug, that workload passes, so the bug causes the violation.
- **The promise check** lets an early plan mask with a superset of the bound set. It now also checks that the sets are nested, and two injections cover that.
- **The scenario checker** has only the second check's stricter rule. In `test_layers.py`, the package's root and the forecaster may now import `administration`.
- The other changes follow signatures, add cases, or are stricter. New test files were not read, except those of the bit planes.

## Review of the bit planes (83d4e5dd)

No fault was found.

| Question | Result |
| --- | --- |
| Average, floor and `error_bound` | 426 random plans had four dtypes, five tolerances, up to 60 sites, dropouts, and updates at the bound. Each was summed with the planned, the leader's and random limits. Every version was within both bounds. The leader's limits never aborted; 26 random ones aborted with `missed_floor`. |
| One mask for different bytes | A run has one `MaskedUpload`. Its limit never rises or falls below a produced slice, and its ending is produced once. |
| Resumption, mirrors and a new leader | In virtual time, 20 runs had one of 12 node faults during the planes, the limits or the endings. No block changed, every repeated ending had the same offset, and the first attempt counted every site. |
| Two nodes that count differently | The digest covers the zeros, and the counters are in the masked trailer. So a node accepts only the one byte string. |
| A lying coordinator | The truncated upload and the corrected checksum are functions of the full-width upload and checksum, so they show nothing more. A low limit only adds noise. This is an argument, not an experiment. |
| Sizes and differential privacy | By reading: the slice count depends on link progress, the deadline and other jobs. A private run accepts only its fixed plan, which has no planes. |

No test vector has planes, so nothing checks that section of `docs/protocol.md` against a second implementation. This review ran no planes on real processes.

## Changes since 8192fe8d

Method: read every diff that deletes a line of `tests`, of the simulator or of the fault scripts. Each test must keep its trigger, and an outcome that is at least as strict.

| Commit | Change | Verdict |
| --- | --- | --- |
| fdee97a8 | The simulator holds a second fault until a restarted replica votes. | **The trigger is narrower**, and the assertions are equal. The removed overlap is a loss of two of three replicas, which P6 does not cover. `test_returning_replica_waits_for_the_peer_that_failed_meanwhile` and `test_removed_replica_cannot_stand_in_for_a_member` keep its outcome. A replica that does not vote within 60 s now fails the run. |
| d1eb0c57 | The deterministic tests, the demo and the site bugs use the simulator's checker. | At least as strict. Each deleted check has a counterpart, and every world checks all its jobs' histories when it closes, also after a failure. `can_isolate_sites` found all of 3,000 random families with two sets that differ by one or two sites, which the deleted retry check covered. The injected bugs keep their seeds. One loss: `test_retries_omit_and_name_a_site_that_masks_incorrectly` replaces `_check_outcome`, and so no longer checked its deadlines; it now asserts them itself. |
| 9c991d89 | The simulated network delivers a FIN or a reset without the batch delay. | It follows the product's change, which `test_tls_server.py` tests on real sockets with the old delay and an infinite one. |
| 003e7671, 8db50c41, d321eb5d, 54f4ab8e, 5a6c5dc4, a4c64a66 | Renamed members, one message, and added parameters whose defaults are the old cases | Equal |
| 4aba0af5 | `test_kill_at_each_step_loses_nothing` holds the leader before the next step until that kill is armed. `test_lost_disks.py` repeats a read after `BUSY`. | Equal triggers and assertions. The read no longer has to succeed within one request, whose `BUSY` reply only means that a rebuild still runs. Any other error, or a wrong digest, still fails. |
| 36c2ccf7, 204da96a | `test_shared_disk.py` skips the narrow slot, which has its own tests. One test went with its unused query. | The expected counts are equal, and the deleted test injected no fault. |
| 688214be | The injected bug `accept_duplicate_upload` patches the function in its new module. | Equal |
