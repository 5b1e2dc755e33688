# Review of differential privacy for sums and evaluations

A model that wrote none of this code reviewed d321eb5d and its successors up to 54f4ab8e, against an honest and a lying coordinator. It read the code, and ran experiments with mocks and with six real site processes. This is no security audit. The design is in [task-privacy.md](task-privacy.md).

The mechanism holds. The serious findings are in the parameters that the authority signs by default.

## Findings

| ID | Severity | Where | Finding | Evidence |
| --- | --- | --- | --- | --- |
| R1 | High | `administration/control/tasks.py`, `_create_request` | A task takes its multiplier and budget from a private job, but `max_colluding_sites` and `threat_model` from its own job. A lower explicit value passes too. | The default job has 3 colluders and the private one 30. In a sample of 48, which opens with 32, the noise assumes 29 honest sites and 2 remain. Computed from the request: 33 uploads cost an epsilon of 42, and are reported as 7.9. |
| R2 | Medium | `administration/privacy/tasks.py`, `_derive_limits` | The default is the largest budget of all private jobs, also at sites that run only a stricter job. | With jobs of epsilon 2 and 50, the request of one default sum costs 11.7. |
| R3 | Medium | `site/tasks/duty.py`, `_call_function` | A failed download is hidden like a failed function. A coordinator can zero all sites of a fixed group but one, and a node with a corrupt file biases the metrics silently. Epsilon holds. | After three corrupt mock downloads, the site uploaded zeros with noise and was charged. In an exact task it withdrew. |
| R4 | Medium | `protocol/tasks/request.py`, `_derive_request` | `evaluation_is_exact=true` overrides clip norms that are set later, with only a note. | Real processes published exact metrics after `dp_evaluation_clip_norms` was set. |
| R5 | Medium | `protocol/tasks/leader.py` | Fault isolation repeats the uploads, so one faulty site spends the budget of all others, again in each task. | With one site that masks wrongly among 24 or 60, six tasks in memory needed 3 to 6 uploads each. A multiplier of 4 and an epsilon of 8 allow 33. |
| R6 | Medium | `protocol/tasks/failures.py`, the manual | One private task makes all later scheduled evaluations of an ordinary job fail. Nothing warns of that, and the first remedy in the message is refused for such a job. | Real processes |
| R7 | Low | `site/processes/function_client.py` | A failure restarts the function's process, so the next model waits for the import. The guarantee excludes time, but the manual says that only the site's log shows a failure. | With an import of 4 s, the command named the failing site as the one that it awaited. |
| R8 | Low | `protocol/evaluation.py` | NaN in a value without a clip norm zeroes the site's named values. | Real processes gave 21 +/- 20 instead of 600. |

## State of the findings

The same model repeated its experiments on the fixes in f63b8814.

| ID | State | Check |
| --- | --- | --- |
| R1 | Fixed | The request has 30 colluders and the threat model `malicious`, and the charge is the true rho. The command refuses a lower explicit value. The rounds and scheduled evaluations of each private job still use only its own value, so a shared epsilon holds for the smallest. |
| R2 | Fixed | The default sum takes the budget of 2, and costs 1.14. |
| R3 | Fixed | The site withdraws without a charge. On real processes, an evaluator that is killed, exits, raises `OSError` or returns too many values still adds noise and does not withdraw. |
| R4 | Fixed | The command refuses the pair. |
| R5 | Limited | All six tasks fail after two uploads. So one faulty site now prevents a private task's result, is not named, and still costs the others two uploads a task. |
| R6 | Fixed in the messages | Read. The warning comes with the result, after the sites have been charged. |
| R7, R8 | Unchanged | The author chose to document both. |

## Checked without a finding

| Subject | Check | Result |
| --- | --- | --- |
| Sensitivity | 1,500 random evaluations: 1 to 16 models, ratios with scalar and array denominators, norms from 1e-30 to 1e30, samples of 3 to 65,535. The squared norm of all rounded integers was computed exactly. | It never exceeded the sensitivity, and came within 2e-11 of it. Nothing raised. |
| Noise | Every sample size from 3 to 699 and three larger ones, up to five colluder counts and three multipliers | `min_survivors` less the signed colluders always add the signed deviation. |
| Sampler | Tasks give deviations from 8,344 to 2^35.8 steps. 4 million samples at each end and at 2^25.3 | The deviation was within 0.03%. Kolmogorov-Smirnov tests, and chi-squared tests of the low byte, gave p above 0.1. |
| Overflow | Read | A sum stays near or below 2^40, and a slot holds 2^183. The low bits and the counters are zero, and the checksum depends only on the noisy values. |
| Budget | Read, with the existing tests | The charge is durable before a part leaves, under the lock that rounds use. A site joins a descriptor once, and refuses the task after a restart. The leader commits its record before it requests an upload. |
| Messages | Read, with the existing tests | The layout and all sizes follow from the signed request. Only a timeout and the time of an answer depend on the data; neither is charged. |
| A lying coordinator | Read, with the existing tests | It cannot change the norms, the multiplier, the budget or the waiver. It picks the sample, and can spend the budget with up to 24 attempts of a task. It can withhold a later policy, such as one that ends `evaluation_is_exact`. |

## Accounting

The code uses the distributed discrete Gaussian (arXiv 2102.06387), so the Skellam bound (arXiv 2110.04995) does not apply. A search found only the abstract of the first paper and the introduction of the second. The theorems' texts remain unchecked.

- **Proposition 14,** as `distributed_dp/accounting_utils.py` in `google-research/federated` implements it, gives rho = 1 / (2 z^2) plus a term in tau. At 8,344 steps, tau is below exp(-6e8).
- **The exact Renyi divergence** of a sum of 2 or 10 discrete Gaussians with a deviation of 8, by convolution, equals alpha times rho within 1e-15 in the worst case. The orders were 1.5 to 16, and the shifts 1 to 8.
- **The conversion to epsilon:** at the rho that the product allows for epsilons of 0.1, 1, 8 and 100, the exact delta of the continuous Gaussian mechanism is 1.3e-7 to 2.4e-7. The signed one is 1e-6.

## Not checked

The review relied on the existing proofs for the masking graph and the committee, and on the existing test for a failover on real processes. It did not test a power loss during a charge, or the report after a recovery.
