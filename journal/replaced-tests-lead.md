# Tests changed with the size report: simulator and integration

| Test | Change |
| --- | --- |
| `integration/test_repeated_sample.py` | Samples are no longer repeated. The same workload is `test_accuracy.py::test_samples_with_very_different_tensors_cost_no_attempt`, which allows no abort instead of two. |
| `integration/test_accuracy.py`, `test_buggy_sites.py` | The floor uses only the version's own updates. Jumps and outliers may cost no attempt. Three outliers instead of two. |
| `simulation/test_retry_search.py`, the checker's `PermittedSetFound` | The leader no longer searches for a set. The checker now requires an opened vector before any `retry_rule` abort, and that opened vectors isolate no site (`test_isolation.py`). |
| `simulation/test_checker.py` | The calibration's own deadline and the excuse for a scale change are gone. `missed_floor` is excused only after a dropout. |
| `simulation/test_simulate.py` | One more dropout phase and five more fault phases. |
| `faults/test_matrix.py` | The expected failure for PROM-48 is gone. The seeded dropout phases of each case are drawn from seven instead of six. |
| `administration/test_interruptions.py`: `test_recover_requires_a_calibration`, `test_recover_keeps_an_aborted_trailer_as_a_trailer` | Calibrations and the records of trailer sets no longer exist. |

## Independent check

Compared with the diff by a model that wrote none of it. The changes are as strict or stricter, with two exceptions.

- `retry_publishes_unaided_when_a_site_returns_after_a_revealed_sum` became a test without any retry, and was not listed. Its fault is restored as `protocol/test_attempts.py::test_site_that_missed_the_opened_vector_is_not_added_alone`.
- The simulator now excuses every `retry_rule` abort after an opened vector, even if a set was permitted. That stands, because `leader_finds_a_set_whenever_the_rule_permits_one` compares the leader with all subsets.
| `dashboard/test_page.py` | A held trainer now holds the phase `report`, not `upload`. |
| `cluster/test_eviction.py`, two revoked members of five | It first waits until every core answers. The assertions are unchanged. |

Three deterministic cases failed at de38b58 and passed, unchanged, after unrelated commits had shifted their timing: two of
`test_degraded_replica_adds_at_most_20_seconds` (23.7 and 22.0 s; TEST-4), and `test_idle_site_fetches_a_model_only_if_its_link_is_slow`,
in which a trainer missed the report deadline. Neither cause is fixed.

## Interrupted calls

`StateGenerations` now undoes a call that never ended, so the tests that drive it by hand call `end_call` after a success, as the agent does
(`test_state_generations.py`, `test_flower_app.py`). Mocks in `test_repair.py` and `test_trainer_standby.py` follow two changed signatures. No assertion changed.
Three injected bugs of `tests/deterministic/injected_bugs.py` follow changed signatures too. They had raised `TypeError` or `AttributeError` instead of their bug.

## The start order after a recovery

`test_abandoned_recovery_beside_an_empty_disk_trains_nothing_and_can_be_undone` started all three replicas at once after its last `recover`. In one run the other two formed a
majority 80 ms before the recovered one answered, which rejects the recovery, as `docs/operating/recover.md` says. The test now starts the third replica after the recovered
majority serves. Its assertions are unchanged. `replaced-tests-audit.md` has its check and its final form.
