# Protocol reviews: what a chosen step, a second calibration and the delta gave away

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

## The delta disclosed the exact total sample count

A later independent review by a model read the code against the specification. It found no reuse of a key, nonce
or mask across retries, failovers, restarts or calibrations, and no missing binding or site check. It
found one leak to sites under an *honest* coordinator.

`error_bound` was rounded to hide the total W, and the threat model said that a site can "estimate"
it. But the delta was `round(S / divisor)` for integers S, with `divisor = W * delta step / step`
between 1 and 30. Some results have one more preimage than others, so the spectrum of the delta's
histogram has a peak at the divisor. One FFT gave these, with the alias chosen by the true value; a
site's rough estimate of W would have to do that:

| Sites | Values | W | From the peak | After the fix |
| --- | --- | --- | --- | --- |
| 12 | 65,536 | 2,100,513 | 2,100,513.02 | No peak above the noise |
| 100 | 262,144 | 14,422,413 | 14,422,413.4 | No peak above the noise |

One dropout between two versions then gives every other site that site's sample count. A published
accuracy did the same: continued fractions turned the float64 mean into 347,029 / 410,047.
`tests/protocol/test_count_privacy.py` failed for both before the fix.

| Option | Verdict |
| --- | --- |
| Perturb W by a secret factor | Not built. The floor allows about 1e-6, which hides only W's last digits. |
| A dither table that repeats in each block | Not built. It cancels in the difference of two blocks; the test checks this. |
| **A 32-bit AES-CTR dither for each nonzero value** | Chosen. Zeros are exempt, because at 3 sites half a step can round to a change of a frozen row. |
| **Metrics with 7 significant digits** | Chosen, as about float32's precision. Several versions still give a total below 1e7 from an accuracy; the threat model says so. |

Every figure of `measure_encoding` is unchanged. Decoding 20 million values took 211, 213 and 207 ms of
CPU before, and 240, 235 and 231 ms after, in alternating runs after one warm-up pair. The leader's
threads share those 25 ms.

### Disks and logs

A simulation of 12 sites and 4 versions ran at debug level, with mid-upload restarts and leader kills
in the reveal and publish phases. A hook recorded all 4,170 private keys, shared secrets, self-mask
secrets, derived keys and plain shares, and a 10 ms poll hard-linked the files, temporary ones included.
None of the secrets occurred in those 889 files and logs, as bytes, hex, base64 or `repr`. The public
keys, as a control, did. The state record's totals are in etcd's database and write-ahead log, which
the threat model did not say. It now also states the bit that an overflow discloses, and the signs that
a coarse step does.

### bfloat16 updates of few sites

A review of the dither found that it does not hide the lattice of the model's own dtype. With three sites whose bfloat16 values
changed by about 2.5 units in the last place, known weights gave all three updates for 52% to 98% of the values. The exact average
holds that information, so the coordinator would have it even if versions did not. Each site would have to add noise of half a
unit, which is hundreds of times the error floor. The threat model states the limit instead.
