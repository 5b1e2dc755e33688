# SEC-46: healthy skew discloses power sums of counts in main runs (open)

- **Found by:** a model's review of the changed tests. The first fix of WRONG-38 had shrunk a test's large site from 12 million records to 200,000.
- **How it shows:** With 12 million, the main run after a calibration has power sums of counts. Among 10 similar sites, they lower the error of
  an [estimate](decision-power-sums.md) of the count of a site that missed the calibration from 12% to 5%. That was not measured again for skewed counts.
- **Cause:** Every run after a skewed one has them.
- **Why it is open:** Without them, a minority's counts passed their limit (WRONG-38), which is worse. Omitting them from the first main run alone would only delay the disclosure by a round.
  The [counts with equal sums](bug-wrong-38-growing-counts.md) show that the sum of roots and the plain sum cannot replace them.
- **Tried:** The first two options below, and for the next section the third. They ran on the [seeded sweep](decision-calibration-under-limits.md)'s 1,140 federations with skewed counts, and on 300 of the kinds
  of WRONG-39 and WRONG-48, before the third fix of WRONG-39. Each adds wrong versions, so none was chosen.

  | Option | Wrong versions in the sweep | In the 300 | Healthy stalls in the sweep |
  | --- | --- | --- | --- |
  | Unchanged | 12 | 38 | 9 |
  | No main run has power sums of counts | 20 | 266 | 125 |
  | None while a single large site explains the plain sum; the limit then stays as it is | 13 | 51 | 9 |
  | An omitted site sends the root of a random size, within 16-fold of the typical one that its limit implies | 12 | 53 | 12 |

- **Test:** `test_only_a_calibration_sums_the_powers_of_healthy_counts` in `tests/protocol/test_count_privacy.py` has both workloads. The original one is an expected failure.

## A calibration with one site inside a limit

- **Found by:** a model's review of docs/threat-model.md, which described it without a known issue.
- **How it shows:** Four of five counts exceed the limit. The sum of the roots gave 1,371 for the fifth, which is 1,237. Its noise is at most 28%.
- **Cause:** A [calibration under limits](decision-calibration-under-limits.md) omits the root of each larger size. A site cannot know how many others send one.
- **Why it is open:** With those roots, outliers raised their own limits (WRONG-37, WRONG-42), which is worse. Random roots in their place failed too; see the table.
  The number of omitted sizes would have to be opened before the roots, in a further sum that the committee checks.
- **Test:** `test_calibration_hides_the_count_of_the_only_site_within_the_limit`, in the same file, is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
