# Review of tasks, differential privacy and the joint draw

A model that wrote none of this code reviewed it at about a457791a, against an honest and a lying coordinator. It read the code and ran small experiments with mocks. This is no security audit. The findings are listed as found; later commits have the fixes.

## Findings

| ID | Severity | Where | Finding | Evidence |
| --- | --- | --- | --- | --- |
| T1 | High | `protocol/tasks/leader.py`, `_request_values` | After two timeouts, a replacement group has 10 s. It times out, and so does every further spare group. | `TaskLeader` in virtual time, 600 of 2,400 sites, a timeout of 300 s, a function of 60 s, 3% to 5% slow sites. In five runs the attempt opened after 1,590 to 7,638 s, and about 1,650 healthy sites timed out. |
| T2 | Medium | `site/tasks/duty.py`, `_compute_values` | The deadline starts before the download, so the coordinator picks each evaluator's time. If evaluators stop at the deadline, a group's sum can be one site's values. | With a delayed mock download, 70, 110 and 130 became 70, 0 and 0. |
| J1 | Medium | `protocol/rounds/joint_draw.py`, `compute_probabilities` | The bound is checked on probabilities that do not add up to the sample's size. 600 sites with 0.5 pass, and are then all drawn. | Back to back on slow links, 17 of 37 draws (four jobs, 2,400 sites) and 14 of 19 (two jobs, 1,200 sites) missed 2^-40. With a cadence or 20% fast links, all whole draws met it. |
| D1 | Medium | `site/rounds/contribution.py`, `retrain_if_unchanged` | A private retry trains again only after an update of zeros, which its timing shows. No budget is charged. | The real site against a mock coordinator: two trainer calls against one. |
| D2 | Medium | The same, a failed trainer | NaN in a private update gives a named withdrawal without a charge. A crafted model can read one bit an attempt. The manual excluded failed trainers, but did not say that this is unlimited. | The withdrawal was reproduced; no model was crafted. |
| T3 | Low | `site/tasks/functions.py` | A sum's `context.version` is the coordinator's unverified claim, and can differ within a group. | Read |
| T4 | Low | `protocol/tasks/groups.py`, `extend_groups` | A site that `regroup --without` removed is grouped with the next new sites, and strands them. | Reproduced |
| T5 | Low | `coordinator/tasks/driver.py` | If two processes of a site name one task, the second withdraws the site as restarted. | The site's answer was reproduced. |
| T6 | Low | `protocol/task_values.py` | The exact total separates floats of different magnitudes. | In float32, 3.1e9 + 2.2e9 + 41.37 is 41.37 modulo 128. |
| D3 | Low | The manual | The privacy guarantee needs the threat model `malicious`, and an intact `privacy-budget.bin`. | Read |
| D4 | Low | `site/rounds/privacy_budget.py` | A process that is forked during a charge keeps the lock. | Read |

## State of the findings

Another model, which wrote none of the fixes, read them and repeated the experiments at 76d896b2.

| ID | State | Check |
| --- | --- | --- |
| T1 | Fixed in 559736f3 | The five runs open their attempt after 306 s, and no healthy site times out. A group that times out is not replaced, so 510 to 558 of 600 sites count. |
| T2 | Fixed in 71d4dd97 | The delayed download gives 70, 110 and 130, and `test_budget_of_a_call_starts_with_the_call` covers the real client. A longer delay withdraws the site, and so its group. |
| T3 | Fixed in 71d4dd97 | Read. A sum and a candidate get version 0. |
| T4 | Fixed in 559736f3 | The removed site keeps a group of its own, and two new sites do not join it. |
| T5 | Fixed in 559736f3 | The second process answers `not_offered`. Both were mocks in one process. |
| J1 | Fixed in f3744154 | None of 142 whole draws in five federations misses 2^-40; the worst has 2^-42. The fix and the experiment share one approximation of Pareto sampling. |
| D1 | Fixed in ea29d422 | A retry calls the trainer once, whatever its result. |
| D2 | Fixed in ea29d422, except for time | NaN uploads noise and is charged; an exception or a crash takes the same path. A timeout still withdraws without a charge, and the report's time is visible. The manual excludes both. The operator no longer sees a failing trainer. |
| T6, D3 | Documented | |
| D4 | Fixed in ea29d422 | Read |

## Differential privacy

The papers' texts were not available, apart from an abstract. Two of their authors' programs were:

| Statement | Compared with | Result |
| --- | --- | --- |
| A sum of discrete Gaussians costs rho = 1 / (2 z^2), plus a term in tau (arXiv 2102.06387, Theorem 1 and Proposition 14) | `distributed_dp/accounting_utils.py` in `google-research/federated` | It agrees. The least deviation that any policy gives is 12.8 steps, so tau is below e^-1600. |
| The conversion from rho to epsilon (arXiv 2004.00010) | The formula of `cdp2adp.py` in `IBM/discrete-gaussian-differential-privacy` | For rho from 1e-4 to 5,000 and three deltas, the product's epsilon is 0 to 0.023% higher. No tested budget exceeded its epsilon. The manual's 32, 132 and 536 rounds reproduce. |
| k sites cost k^2 rho (arXiv 1605.02065) | No source | Derived: k sites have k times the sensitivity in the first row's formula. |
| Rho adds up, also if the coordinator picks each job adaptively and the site stops at a budget | No source | These are the known composition and filter theorems, from memory. |

The other arguments are this review's own:

- **The sampler** is not the papers' exact one. A proposal's probability times its acceptance is proportional to exp(-x^2 / 2 sigma^2). In 50-digit arithmetic, with the sampler's own thresholds, that ratio varied by at most 2^-45, over six deviations and up to three integers of each bucket. The stated 2^-40 holds there. Integers up to about 13.25 deviations occur.
- **That error is negligible, but not by the simplest bound.** An upload sum has n = 7.4e9 honest samples with a relative error of e = 2^-40, and 2ne would add 0.013 to epsilon. As a Renyi divergence, the error is a rho of n e^2 / 2 on each side, which adds about 1e-7 to the square root of an upload's rho. The truncation adds about 2^-93 to delta.
- **The sensitivity** covers rounding to nearest, sqrt(d) / 2, and the margin of 2 steps exceeds the floating-point error. The site also checks the integers' norm before it sends them.
- **Dropping bits is post-processing.** Each rounding error is a function of the site's masked word. The checksums' total is a linear function of those errors and of the noisy sum, and its quotient is blinded. So the 32-bit uploads and the noisy integer sum determine everything that the coordinator sees.
- **The noise suffices.** Members open no set below `min_survivors`, a survivor that did not upload leaves masks that nobody removes, and each attempt has new noise and its own charge.
- **The messages.** The report, the plan, the trailer and the upload's size do not depend on the data. Withdrawals and timing do; see D1 and D2.

## Checked without a finding

- **Tasks:** the check of complete groups in samples, participant lists and survivor sets; the pinned group across rosters; revoked keys; replays of signed requests and scheduled evaluations; the digest that separates tasks from rounds; new masks in each attempt; P3; and the thresholds for a sample size that the coordinator picks. The layout reveals names and shapes, as documented.
- **Exactness:** in 1,500 random sums over the whole range, integers were exact, and floats were within 2e-11.
- **Server momentum and tags:** the step, its inverse, the choice of the previous version, the tags' watermark and `secagg.Client`. They were only read.

## Not checked

Nothing ran on real processes. The review omitted the task relay's flow control, candidate files, the function processes, `model get --follow`, the native kernels and the proofs of `docs/parameters.md`. The experiment for J1 approximates Pareto sampling by scaling all odds with one factor.
