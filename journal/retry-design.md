# The design of the retry rule

## Problem

One rule caused seven leaks (SEC-1, 2, 9 to 13) and five stalls or exclusions (HANG-11 to 14, PROM-5). It applied to aborts that had opened
no vector, forgot sums, and ran only on the coordinator. docs/threat-model.md states the new rule; this file has the reasons.
n is `sample_size`, m is `min_survivors`, and t members of the committee open a sum.

## Decisions

| Decision | Rejected, and why |
| --- | --- |
| The trailer decides overflow, coarse steps and outliers. A vector is opened and not published only after a deadline, a lost committee, a new base or a failed checksum. | |
| Trailers stay exact, under a lighter rule. | A first trailer with a calibration's noise needs no rule, but decides overflow only within a factor of 2. That halves the headroom, or opens vectors that then abort. |
| Vectors differ by n / 4 sites, up to 60, where that many can be spared. | A tenth is 4 sites at n = 40. If a fifth of the sites are large, that leaves one uncovered in 54% of the pairs, against 13%. |
| The leader derives equivalent models from manifests and evidence, when a base may have been used before. | A record for each version adds 110 MB a year to the alliance's store. Following the old branch by depth keeps a small federation under the rule long after the models have diverged. |
| A full list permits only equal sets. It takes 129 aborts after a certificate with 510 survivors each; the abort then names `retry allow`. | Eviction is the leak. |
| Sites report their sets with their keys. | Sets in the backup: a backup is always behind, and the sites are not. |
| A site's records belong to one head, except under a signed base. | Records by model digest alone put a model that no longer changes under the rule for ever. |
| A retrained site withdraws. | A flag in a message can arrive after the upload's commit, or be lost with the leader. A withdrawn site has no upload to race with. |

## Wrong guesses, which a review by another model found

- Retrained sites counted as cover. Rounding noise changes every fingerprint, so R - {x} would have passed after any restart. Only membership is cover.
- The waiver named the last attempt, which the coordinator reports, so it could have obtained one for all future attempts. It names the sets.
- One site's report was believed, so one faulty site could have filled the list. A set needs two organizations, unless the run fails without its reporter anyway.
- A chain of repeated versions ended with any difference. Three small sites hardly change the model, so it ends only with the preferred difference.
- The check of linear combinations looked only for single sites. It now finds pairs and whole organizations too.

## Which bases are equal

A site answers with its keys before it holds the model, so the first designs guessed the equal bases.

| Design | Result |
| --- | --- |
| The same version number under another head | A revert shifts the numbers (SEC-32). |
| A shift, derived from two records with one digest | A second revert kept the first shift (SEC-34). Other branches have the same numbers (SEC-37), and an unchanged version looked like a revert. |
| The shift, started by a sketch of a signed base | One false match replayed the whole history (HANG-62). |
| A shift that skips unchanged versions and other branches | Written, and dropped: two more fields and more cases, and still a guess. |
| **Compare the values of every base that may repeat one** | A repeated version makes the next round calibrate, as a signed base does. The sites hold the model by then, and no shift exists. |

The leader also inferred equivalent models from equal survivors, as the first table says. That was wrong for a diverged version (SEC-41), and missed
one that only small sites had left (SEC-42), so it was deleted.

A model is similar within half of the smallest adjacent step. With only the steps of the two models, 6 of 150 random histories of 5 sites stalled: a replacement has no
step, and a distant model had only a diverged one. With the steps of the nearer models too, none of 300 histories of 5 and 9 sites stalled or leaked
(`tests/site/test_random_histories.py` runs 24 of them). Steps cover the same buckets as the distance, or a frozen tensor would make all versions similar.

## What no record prevents

The certificate covers the survivors, not the arithmetic. A coordinator can open R on a model, publish that model with one bit changed under R's
certificate, and open R - {x} there. Each site then sees what it would see in an honest federation whose other updates cancel its own. A rule that
refuses this also stops an honest training that has converged. Only noise at the sites, or a verifiable sum, closes it.

With 600 of 2,400 sites it need not even publish: it can pick descriptors whose committees barely overlap. A committee derived from the base would
close that route, but not the first, so it was not built.

## Left

- With fewer than m + 2 live sites, an abort after the trailer still waits for the absent site. A noisy first trailer and a third reveal would end that,
  for 60 more bytes for each member in each upload, and one more round trip.
- Repeated calibrations on one base average their noise away, by the square root of their number.
- The open parts of [SEC-9](bug-sec-9-small-sites-cover-large-one.md), [SEC-11](bug-sec-11-retry-rule-forgets-sums.md) and
  [SEC-12](bug-sec-12-equal-sets-show-retrained-site.md).
