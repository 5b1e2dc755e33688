# SEC-12: equal survivor sets showed one retrained site's change

**Found by** reading the documents against the requirements, by a model.

**Cause.** A site that restarts trains again, and an equal set was always permitted.

**Fix.** A site stores a private fingerprint of the update that it sends. If an opened vector on that base may hold another one, it
withdraws with `result_changed`, and the rule treats it as absent. Keeping the update on disk was rejected, because it is the secret
itself. **Open:** after a revert, or once 3 organizations' sites have changed, an equal set shows the sum of their changes, which one site
can dominate. Refusing that set would stop every revert below 9 sites.

**Test.** `test_equal_set_does_not_show_the_change_of_one_retrained_site` in `tests/deterministic/test_retries.py`.
`test_equal_set_after_a_revert_does_not_show_one_changed_site` is an expected failure.

**Cost.** With nondeterministic trainers, a restart of all sites after an opened vector or a restore costs one attempt. One such site can
stop a federation of up to 8 until `retry allow`.

## Why the rest stays open

**Attempt.** One fix was built, and dropped because it excluded healthy sites.

**Proof that every fix does, or stops training.** Let R be opened on a model, with site x's update u. After a revert to it, x has new data and computes u',
while the others repeat their results. The next version averages some set S of updates on that model, and x no longer has u. Sending u again would also
undo a revert whose purpose was to remove it.

| S | The two sums give |
| --- | --- |
| R | u' - u |
| Differs from R by one or two sites | Those sites' updates, with u' - u if x is in S |
| Differs by three or more | Nothing about one site, but healthy sites are left out |

With fewer than `min_survivors` + 3 sites, as by default up to 8, the last row is impossible. Every version then leaks, and the only safe behavior is never to publish,
so new data at one site would stop training, against P7 and the promise that a revert continues training. A larger federation could take the last row, but only x knows that its result changed. It cannot tell whether the
others changed too, as with random trainers, so every such site would have to withdraw, and each repeated round would lose an attempt. That was not built again.
