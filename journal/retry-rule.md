# Choosing a set that the retry rule permits

## Problem

With all sites sampled, one abort after a reveal while one site was away made every later survivor set
differ by that site. Training stopped with 40 of 40 sites healthy, until an operator waived the rule.

## Options

| Option | Why not |
| --- | --- |
| Draw the retry's sample to match | Who survives is known only after the uploads. One more dropout aborts again. |
| Always leave three organizations out of a retry | Safe against any dropout, but omits healthy sites when the same set was available. |
| On a conflict, start another run in the same attempt | A second upload, which a slow link cannot fit. |
| Subtract uploads from the sums | Nodes would keep every upload of a retry on disk. |
| **Defer a few uploads** | Nodes hold them and the leader decides last. No extra time or attempt. |

On 600 random federations of 3 to 10 sites with one revealed set, the choice is as large as the best of
all subsets (`tests/protocol/test_retry_rule.py`). With several revealed sets it is greedy.

The review of the design noted that the leader now builds minimal differences by itself, and the rule
compared only pairs: R, R - A, R - B and R - A - B - {x} all pass, and give x. The rule now also refuses
a set that puts a single site in the span of the revealed sums.

## Format 4: sites keep earlier rounds

With one round in each site's record, a `recover` from an old disk lost version 2 without knowing it, and the new version 2 without one site gave that
site's update. `test_quorum_loss_with_an_old_disk_keeps_files_and_needs_consent` caught it. A site's refusal to run `accept-loss` is no protection: its absence
is what isolates it. Requiring `--accept-disclosure` whenever later versions cannot be ruled out would affect nearly every recovery of a small federation,
also those that lose nothing. Sites now keep the opened sets of 256 rounds by exact base. That needs no comparison of models, and a revert has another head, so it is unaffected.
