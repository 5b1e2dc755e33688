# SEC-9: two small sites covered a large one

**Found by** an independent test of scale, run by a model. Two sums gave the large site's update
within 0.5%.

**Cause.** The leader chose the smallest permitted difference, of 3 sites, and cannot know their weights.

**Fix.** After an opened vector it prefers a difference of a quarter of the sample, up to 60 sites, or as many as `min_survivors` spares.
By calculation, the case's site now lacks a second large one in 13% of the pairs, against 67%; at 600 sites, in 2 of a million. So the
case, with its five pairs, still fails about every second run. Leaving out all 13 spare sites would give 6%. No choice without the weights
does better, and none hides a site that outweighs all spare sites.

**Test.** `test_vectors_differ_by_as_many_sites_as_can_be_spared` in `tests/protocol/test_retry_rule.py`.
`test_large_site_always_has_a_large_cover` is an expected failure for the rest.

**Cost.** Such a round counts up to 60 fewer sites. Samples of 600 from 2,400 differ enough by themselves.

## Why it stays open

The case passed in one of two runs. The production search was run for its 40 sites, of which 8 are large, with 300 seeds. A pair leaks if one
site dominates the difference.

| Choice | Leaks | Stalls |
| --- | --- | --- |
| A quarter of the sample, as now | 10.7% | 0 |
| All 13 spare sites | 6.0% | 0 |
| A prototype that keeps the vector masked if the trailers' sums of counts and squared counts show a dominated difference | 0 | 10.7%, as the search picks the refused set again |
| The same, if the absent site is the only large one | 0 | 100% |

**No choice without the weights is safe.** At most 12 of the 39 live sites can be left out. Whatever their distribution, 7 large sites placed
uniformly avoid them with a probability of at least C(32, 12) / C(39, 12) = 5.8%, so some placement leaks that often. A choice by the sites' own weights
would publish those weights in the survivor set, and make an upload depend on its site's weight, which the requirements forbid.

**No rule at all is safe and live.** If the absent site outweighs all spare ones, every admissible set leaks. The only safe outcome is the table's last
row, where one site stops training, against P7.

Between those, the prototype with a better search would help. It was not added to the product: it needs a further exact total in the trailer, and the
totals of every published version for ever, which no site could report after a restore. Each refusal also gave the absent site's count within 2%.
