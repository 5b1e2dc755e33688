# Differential privacy for sums and evaluations

## Problem

Only jobs had noise. A private job with `evaluate_every` published exact metrics, and `secagg sum` was exact whatever the sites' budget, so either voided the guarantee with at most a note.

## Clip norms

The options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| One norm for all values, as for an update | A count of 400 beside sales of 5e4 would get the sales' noise. |
| A norm for each name, with the layout that most sites return | Names and shapes would depend on the data, and a site whose function fails has none. |
| **Signed names, shapes and norms** | Chosen. The layout follows from the request, and a name without a norm never leaves the site. |

Each of k arrays is divided by its norm times sqrt(k), so together they are an update with `dp_clip_norm=1`. The attempt's derived `Policy` carries the `dp_*` fields, and `PrivateScale`, the sampler and `PrivacyBudget` are the jobs' own.
A ratio's two arrays share one clipping factor. Clipping them apart would bias the ratio of every large site.

The noise follows from the descriptor's sample size, like the thresholds. A leader that picks a small sample therefore makes each site add more.
The grid has a range of 2^40 instead of a word's 2^31, because sites with equal values round alike. At 24,000 sites, that bias could have been 0.13 clip norms. The upload keeps its 48 bytes a value, so the masking has one format.

## Leaks that the design had to close

- A failed function uploads zeros with noise, as a failed trainer does. An evaluator also continues with the next model, because an omitted download would show the failure.
- The counter of floating-point sites is always 0, because every array is uploaded as integers.
- The clipped values are not encoded again before the noise. A value near 1e-50 would fail that range check, and the site would withdraw.
- Each attempt has new noise and its own charge, so a failover during the uploads costs twice. Fixed groups do not permit reuse: two sums would show one group with a fraction of the noise.
- The authority takes the multiplier, the budget and the colluders from its own record, because a node could serve an earlier policy.

As in a round, the time of an answer and a timeout stay visible. Hiding them would make every task last its whole timeout.

## Defaults

While any job is private, a command needs clip norms or `--exact`. A site that has made a private upload also checks that itself, so a withheld request or an earlier policy gets no exact values from it.
The first version let the scheduled evaluations of a job without privacy pass, since its rounds are exact too. But a site may only evaluate that job, so they now need `evaluation_is_exact`.
Fixed groups stay the default with noise, because a large epsilon protects less than they do.

## What a review found

A model that wrote none of this code confirmed the sensitivity, the noise and the accounting, and reproduced these faults. The first six are fixed.

| Finding | Fix |
| --- | --- |
| The colluders came from the task's job and the budget from another. With 3 colluders assumed and 30 present, the true rho was 14.5 times the charge. | A private task allows for the colluders and the threat model of every private job. |
| A sum defaulted to the largest budget. Beside a job with an epsilon of 50, one sum cost 11.7 at the sites of a job with 2. | It defaults to the smallest. |
| A corrupt download counted as a failed function, so a coordinator could turn chosen sites into zeros. | Only the function's own failures are hidden. |
| `evaluation_is_exact` silently overrode `dp_evaluation_clip_norms`. | The pair is refused. |
| One site that masked wrongly cost all others 3 to 6 uploads. | A leader ends a private task after two attempts with uploads. That gives up the isolation of such a site. |
| After one private task, the exact evaluations of `evaluate_every` failed, with a remedy that the job refused. | The result's note warns of it, and the remedy is right. |
| A failed call restarts its process, so with several models the import's time shows the failure. NaN under a name without a norm also fails the call. | Documented |
