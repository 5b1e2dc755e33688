# A calibration under the limits in force

**Problem.** HANG-81, HANG-82 and HANG-83 had one cause: an attempt that lists an outlier and finds no survivor set opens no trailer, so its retry has the same limits.
A calibration always opens one, but outliers took part in it and raised their own limits (WRONG-37, WRONG-42). Each earlier fix chose one of the two faults for some cases.

**Decision.** Such an attempt is followed by a calibration, in which a size above its limit adds to a counter instead of the roots. The limit is common to all sites,
because one for each site would let a lying coordinator isolate a chosen site's sizes. The limits are discarded by one rule for all sample sizes.

**Measurement.** A seeded sweep passed sizes through the production trailer and rule, with a model of the retry rule: 22,800 federations with samples of 3 to 30,
19 kinds of skew, jump and bug, dropouts, absent and late sites, reverts and recoveries. A version is wrong if it counts 10,000 times the small sites' typical size.
Samples of 6 had no [power sums](decision-power-sums.md#the-smallest-sample) yet. A stall is 8 attempts without a version although enough healthy sites are live; in a healthy federation it counts only if the live sites are within 84% of the ratio.

| Sample | Federations | Wrong versions | Versions without a healthy site | Aborts before a version | Stalls |
| --- | --- | --- | --- | --- | --- |
| 3 to 6 | Healthy | 0 to 0 | 319 to 262 | 1,699 to 1,887 | 160 to 38 |
| 3 to 6 | Buggy | 697 to 689 | 773 to 798 | 2,536 to 2,582 | 1,542 to 1,479 |
| 7 to 30 | Healthy | 0 to 0 | 605 to 617 | 2,386 to 2,570 | 70 to 25 |
| 7 to 30 | Buggy | 35 to 27 | 529 to 550 | 7,784 to 8,004 | 1,363 to 1,246 |

A stall ends its federation, so fewer stalls add versions and aborts. The healthy stalls that were traced have a tiny site (HANG-81) or a skew of about 1,000 and more below 7 sites (HANG-83).
Buggy federations stall, for example, where the retry rule forbids every set after `possible_outlier`. 14 federations, all with 5 or 6 sites, have more wrong versions than before;
the 8 that were traced hold a second site of 500 times and more (WRONG-39).

| Option | Result |
| --- | --- |
| Clamp a size to its limit | Reasoned: two outliers of five raise the limit 58-fold in each calibration. |
| Omit sizes only above the highest limits | A second calibration admitted outliers that the first had listed. The limits of an unpublished run's survivors apply instead. |
| Discard the limits after any failed attempt from 7 sites on, as before | In a smaller sweep, 36 wrong versions instead of 34, and 835 buggy stalls instead of 784. |
| Accept any rise below 7 sites | 10 healthy stalls instead of 38, but 706 wrong versions instead of 689. Not chosen. |
| Prefer two clusters if the highest of three is below 3,000 times their typical size | 7 healthy stalls instead of 25, and HANG-81's test passes, but 62 wrong versions instead of 27. At 1,500 times: 18 and 31. Not chosen. |
| Keep the room for a jump if two clusters look healthy | 24 healthy stalls instead of 25, and no gain in HANG-81's test. Removed. |

**Also fixed.** After a revert, each retry of a sample smaller than the roster calibrates. That forgot `has_count_skew` if the large sites answered late, so every attempt
aborted with `possible_outlier`. It also let listed outliers into the sums of roots again.
