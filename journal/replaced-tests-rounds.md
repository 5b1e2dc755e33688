# Tests of the state machine that were deleted or changed

Paths are under `tests/protocol/`. "attempts" is the new `test_attempts.py`.

| Test | Change | Replacement |
| --- | --- | --- |
| retry_rule: `retry_counts_as_many_sites_as_the_rule_permits`, `retries_find_a_permitted_set_among_several_revealed_ones`, `search_avoids_a_second_revealed_set`, `search_extends_beyond_the_covering_sites` | The search is deleted. | `leader_finds_a_set_whenever_the_rule_permits_one`, against all subsets. It no longer requires the largest set. |
| retry_rule: `each_of_many_retries_has_a_permitted_set` | Deleted. The new rule is stricter, and 8 opened vectors with dropouts exhaust it. | The same test, for up to 3 opened vectors, and attempts: `random_faults...`. |
| retry_rule: `rule_agrees_with_the_independent_check_of_the_simulator` | The simulator's search is deleted. | `no_combination_of_permitted_sums_isolates_two_organizations`, by matrix rank |
| retry_rule: `sums_that_combine_to_one_site...`, `sums_do_not_combine_to_a_pair_or_an_organization`, `sums_of_one_organization_do_not_combine...` | Merged. The last one's policy with one organization is in `sums_differ_by_three_sites_under_any_policy`. | `sums_that_combine_to_few_sites_are_refused_although_each_pair_differs` |
| retry_rule: `vectors_differ_by_as_many_sites_as_can_be_spared` | Half of the spare sites stay, because dropouts now follow the choice. | `vectors_differ_by_a_quarter_of_the_sample_or_half_of_the_spare_sites` |
| retry_rule: `another_sample_defers_nobody` | Renamed. | `another_sample_leaves_out_nobody` |
| retry_rule: `only_site_of_an_organization_stays_after_a_trailer`, `trailers_differ_by_every_organization...` | Trailers are not tracked. | `difference_cannot_take_the_only_site_of_a_required_organization`; attempts: `abort_that_opened_only_the_trailer_restricts_no_set` |
| retry_rule: the three tests of possible sets, `equal_set_is_refused_if_another_revealed_set_differs_by_one_site` | No set of another round or model is imported. | transitions: `new_base_needs_accepted_disclosure...`; attempts: `revert_with_accepted_disclosure...` |
| reported_sums: the six tests of trailers, forks and similar models | Those reports are deleted. | As above. The tests of credibility remain. |
| transitions: `deferred_upload_is_refused_until_it_is_released` | No upload is held. | `upload_from_outside_the_bound_set_is_refused` |
| transitions: the two tests of waivers and restrictions, `abort_records_what_was_opened` | They open the vector, because a trailer restricts nothing and sets have no separate records. | |
| `tests/faults/test_leader_deadlines.py`: `held_upload_counts_while_a_failover_extends_the_phase` | No upload is held. | `site_that_failed_over_may_finish_in_the_extension`; attempts: `new_leader_waits_beyond_the_deadline...` |
| pacing: `upload_size_does_not_depend_on_the_dtype` | It expects the estimate, which is no longer 32 bits a value. | |
| parsers: `invalid_encoding_is_refused` | Moved. | `test_encoding.py` |
| parsers: `calibration_cannot_ask_for_metrics`, `random_trailer_with_power_sums_is_refused` | Calibrations and power sums are deleted. | `invalid_descriptor_is_refused` with a calibration; `random_trailer_is_refused` |
| parsers: `trailer_fields_hold_largest_sample_at_largest_values` | The magnitude has private noise, so it is checked within its stated uncertainty. | |

## Independent check

Compared with the diff by a model that wrote none of it. The search, trailer sets, possible sets and held uploads go as the issue orders, and the check by matrix rank is stricter than its predecessor.
`each_of_many_retries_has_a_permitted_set` had lost its outcome. It is restored with 40 sites, 8 failed publications and 13% dropouts, as attempts: `eight_failed_publications_with_dropouts_leave_a_permitted_set`.
That requires a version once the sites return, not a new set in every retry, which the ordered rule cannot give; it has 2 seeds instead of 20, because it runs real participants.
