# SEC-13: a policy change weakened the retry rule of the open attempt

**Found by** an independent test of scale, run by a model.

**Cause.** The rule read the cluster's current policy and roster.

**Fix.** It reads those of the run's descriptor.

**Test.** `test_open_attempt_keeps_its_retry_rule_after_a_policy_change` in `tests/protocol/test_transitions.py`.

**Cost.** None.

The case awaits 26 committed uploads. The leader now defers 7 instead of 3, so its copy awaits 22; it passes.
