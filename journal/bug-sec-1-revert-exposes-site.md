# SEC-1: the second round after a revert published one site's update

**Found by** an independent test of the protocol, run by a model. One dropout gave that
site's update to 2.7e-5.

**Cause.** The first version after a revert repeated an earlier one, up to rounding noise. Each publication cleared the revealed sets, so
the sum on the earlier version no longer counted.

**Fix.** The leader derives from the history which models are equivalent: those with one digest, and averages of nearly the same survivors
on equivalent bases. After a revert, an upgrade or any version under the rule, no attempt opens until it has committed the sums on all of
them. See [the design](retry-design.md).

**Test.** The first three tests of `tests/deterministic/test_retries.py`. The checker of every deterministic run follows repeated versions
too.

**Cost.** After a revert by k versions, up to k rounds run under the rule, so a federation with fewer than `min_survivors` + 2 live sites
waits for an absent one in each. Each leader reads all manifests once, when it first needs them.
