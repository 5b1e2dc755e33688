# Protocol review: what a chosen step and a second calibration gave away

## Problem

The masks hide everything but the sum of the *encoded* values. The proof says nothing about the
encoding, whose parameters the coordinator picks. Any part of it that is nonlinear and differs
between sites can turn the sum into a function of one site. A review found two such parts. Each test
named below failed before its fix.

## Public rounding offsets selected a site

Position i added the public offset `frac((i + 1) * golden ratio) - 0.5` before rounding
([encoding.md](encoding.md#rounding-offsets)). Some position has an offset within about 1/n of 0.5, so
it rounds up from almost zero. The coordinator chooses the sample, and so who gets that position. It
drops the third of the sites with the next largest offsets, and picks a step at which the rest round
to zero. Every check of the sites passes, and the sum is the sign of one site's update.

600 sites with equal weights, 4,096 Gaussian values, 400 survivors, a step of 32 standard deviations:

| Offsets | Signs of the chosen site recovered | Correlation with its update |
| --- | --- | --- |
| Public, by position | 98.9% | 0.80 |
| **Private and random** | 49.7% | -0.03 |

Without any dropout, the largest correlation with one site was still 0.52 at a step of 512
(`tests/protocol/test_step_privacy.py`).

| Option | Verdict |
| --- | --- |
| No offsets | Identical updates miss the accuracy floor (1.5e-5 M). |
| Public offsets that rotate with the value's index | Not built. Each value still has one known site at the extreme. |
| One private offset for each site | Not built. One unknown site is still at the extreme for the whole vector. |
| Private offsets for 65,536 values, repeated | Sound, but a 512 KiB table for each upload. |
| **Private offsets for 2,048 values, repeated** | Chosen. The table has 16 KiB, and a resume reproduces it. |

Offsets are odd multiples of 1/512, so integers stay exact up to 2^42. The price is noise, because the
offsets no longer cancel: the planned variance rose from 1.3/12 to 2/12 for each site.

| 600 sites, largest error in M | Public | Private |
| --- | --- | --- |
| Independent updates | 1.7e-6 | 2.6e-6 |
| 400 survivors | 2.3e-6 | 2.7e-6 |
| Identical updates | 4.0e-7 | 2.6e-6 |
| 60 uploads at 26 bits | 3.7e-5 | 3.7e-5 |

The floor of 1e-5 M and the 100-fold headroom are unchanged. Encoding 20 million values with one mask
took a median of 93, 80 and 75 ms of CPU before, and 108, 142 and 76 ms after, in alternating runs on
a loaded machine. That spread is too wide to give the cost; a real upload adds 108 more masks.

## Saturation exposed the smallest site

A value beyond 2^62 steps was limited to 2^62, which is 0 modulo 2^32. A fine step thus removed the
large sites from the sum. With two sites at 2^70 steps, the sum was exactly the third site's update.
An honest coordinator aborts there, but only after unmasking. It takes a wide gap between the sites,
because the values of a large site that are near zero do not saturate.

A site above 2^42 steps now adds a mask that nobody can remove, and randomizes its checksum. Nothing
is lost: a sum above 2^40 steps was never published, and the trailer still carries the size.

## Calibrations and the retry rule

The private factors were fixed for each base version, so that retries could not average them away.
That was backward. They cancelled in the difference of two calibrations, which left one site's sample
count to within a factor of 2 after a single abort.

| Option | Verdict |
| --- | --- |
| Apply the retry rule to calibrations | They close shortly after m answers, so their sets differ by chance. Training would stop for the operator in the first round. |
| **Fresh factors in each run** | Chosen. Averaging k calibrations shrinks the noise only by sqrt(k), and an honest coordinator repeats one only if it aborts after its certificate. |

The identity key is also no longer an input of a key derivation.

## The audit log

An fsync before all four releases would put two more on the path from the upload cutoff to
publication. Only the upload releases the site's own data, so at first one fsync preceded only that
release, in a thread; it also covered every earlier line. A truncated last line used to corrupt the next record.
Finding 6 in `independent-promise-check.md` reversed this choice: every line is now fsynced before its release.
