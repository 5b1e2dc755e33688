# TEST-8: The scenario checker excuses aborts without their cause (open)

- **Found by:** A review of the tests' history.
- **How it shows:** The checker excuses one deferral in the first round without evidence of a slow link or a long trainer. It treats `retry_rule` and `missed_floor` likewise, and passes a run that cuts off a live site.
- **Test:** `test_first_deferral_without_a_slow_link_or_a_long_trainer_is_reported`, an expected failure.
