# Changed and deleted tests of the site

Paths are under `tests/`.

| Deleted or changed | Why | Replacement |
| --- | --- | --- |
| `site/test_{forked_sums,edited_replacements,edit_sequences,random_histories,revert_after_edit}.py` | Sites no longer compare models. | Exposure after a revert or a replacement: the refusal without acceptance in `protocol/test_differencing.py`. Stalls and dropouts after one: `deterministic/test_base_changes.py`. Within a round: `site/test_retry_enforcement.py`. |
| `site/test_retry_enforcement.py`: the first sum now opens its vector | A trailer no longer restricts a retry. | Same refusals. The trailer's case is `test_attempt_that_opened_only_its_trailer_restricts_no_retry`. |
| `test_site_keeps_the_records_of_its_newest_bases` | Records cover one round. | `site/test_guard.py::test_records_of_one_head_...`, `test_restarted_site_reports_the_sums_of_this_round_and_no_others` |
| `test_site_without_an_index_counts_as_absent` | The new check refuses its permitted set of two sites. | The same exposed sites, another permitted set, and an added refusal |
| `test_runs_must_increase_across_restarts`, `test_round_log.py` | No calibration runs | The same without them; a stored calibration is in `test_file_of_format_3_...`. The log has a case for each exclusion. |
| `test_withheld_key_stops_upload`, and its counterpart in `protocol/test_participant.py` | The site now refuses earlier. | `..._stops_the_report` |
| `test_isolated_site_does_not_upload`, `test_invalid_participant_list_is_refused` | There are two lists. | Both run for the report and for the upload. |
| `test_member_opens_only_the_certified_kind_...[other_sender]` | Substituted keys are now refused. | It asserts that refusal, and the same opened shares. |
| `test_two_calibrations_that_differ_by_one_site_...` | No calibration runs | `test_two_bound_sums_that_differ_by_one_site_...` |
| `protocol/test_recovery.py` | More phases | Dropouts in each of the 11 steps, from the same seeds |
| `protocol/test_vectors.py`, `vectors.json` | Format 4 | Three tensors, with both reports, their bundle and a summed share; still derived twice |
| `site/test_trainer_deadline.py` | The report deadline would cap its cases. | It sends the latest report deadline; the limits are unchanged. The cap has `test_report_deadline_caps_the_trainers_deadline`. |
| `test_training_ends_in_time_for_the_upload_...` | `UploadRequest` has no size. | The same sizes, from `Status` |
| `test_evaluate_deadline`: 474 s became 278 s | The remedy must meet the earliest report deadline. | Two added rows |
| The mock coordinator's model has 64 bytes of metadata | Its delta of four values outgrew it, so sites stopped fetching deltas. | Assertions are unchanged. |
| `test_model_that_grows_without_a_signed_base_is_refused` | The in-memory sites cannot train 1,000 values. | The file grows by metadata instead; the same assertion |
| `test_first_reveal_opens_the_trailer_and_leaves_the_vector_masked` | The in-memory coordinator stops after the trailer. | The test decodes the words itself, and expects the same checksum failure. |

## Independent check

Compared with the diff by a model that wrote none of it. The five deleted files tested the comparison of models, which the issue deletes. Their replacement is a refusal, which existed for a revert and a
replacement, but **not yet for a restore**, so the `restore_*` and `lost_version_*` cases had none. The other changes keep their limits. Seven refusals that the mock coordinator did not reach have tests now.
Not listed above: `integration/test_sites.py` stalls the store of the opened set instead of the statement, which is no longer stored. That is equivalent.
