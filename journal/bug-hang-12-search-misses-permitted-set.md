# HANG-12: the search missed permitted survivor sets

**Found by** an independent test of the protocol, run by a model. With two revealed sets,
every attempt aborted.

**Cause.** One greedy pass removed the lowest index, and never backtracked.

**Fix.** The leader tries every subset of up to 10 held uploads, and otherwise up to 64 greedy passes in random orders. Each retry defers
other sites.

**Test.** `test_retries_find_a_permitted_set_among_several_revealed_ones` in `tests/protocol/test_retry_rule.py` compares 200 random
federations with a search of all subsets.

**Cost.** None measured. Above 10 held uploads the search is not complete.
