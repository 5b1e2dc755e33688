# Sites check their own shares and uploads

## Problem

A review of the known issues found two faults of one site that nobody could attribute. Corrupt report shares cost up to five attempts in each round (K64).
A corrupt vector named no site, and the retry rule ended the search for it (K42). P7 is about bugs and bad hardware, so the site's cooperation can be assumed.

## Options

| Option | Result |
| --- | --- |
| Members decrypt before they sign the set | The confirm phase would wait for the report table, which now loads meanwhile. That delays every round, and misses shares that decrypt but are wrong. |
| After a refusal, members sign a smaller set | Unsafe. The L - t members outside the second certificate and the colluders hold up to t - 1 shares of the first sum, and packed shares hide it only from t - k. |
| Leave a named site out of later rounds | A repaired or falsely accused site is not counted, and each probe costs an attempt. |
| A diagnostic attempt with zero updates, each unmasked alone | Names any deterministic fault, but it is a new kind of run in which members reveal both kinds of shares. |
| **The site checks itself** | No new disclosure and no round trip. It misses a fault that the check repeats. |

## Design

- **Shares, always.** The site decrypts its bundle, and restores both reports from the first and from the last t shares. `benchmarks/small_sums.py` measures 0.9 ms at 3 sites, 13 ms at 600 and 37 ms at 6,000.
- **Uploads, after a failed sum.** The portable backend repeats the masks, the packing and the checksum, which at least doubles that work. The trailer and the bit planes are not checked.
  A site that has failed any check continues to check until it restarts, so later rounds cost no attempt.

On nine real sites with one faulty process, corrupt shares cost no attempt in three rounds. Corrupt masks cost two attempts once: the failed checksum, and the retry that the site left, because the rest differed from
the opened set by one site. `secagg status` named the site in both runs. A federation that cannot spare three sites still needs `secagg retry allow` once.
