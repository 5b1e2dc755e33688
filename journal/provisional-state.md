# A call without a verdict at a site without an upload

## Problem

Such a call was compared with a change of 1 in each value. An independent test showed both errors of that constant: a
healthy change of 10,000 failed for ever (HANG-126), and a divergence from 0.001 to 1,000 was kept (WRONG-71).

## Options

They were weighed against those cases, not measured.

| Option | Fault |
| --- | --- |
| The last limits that the site has seen | A healthy federation sends none, and a new site has seen none |
| The norm of the call's base | The initial model is often zero or tiny, whatever the scale of the updates |
| The step between two versions | The sites' updates may cancel, so a healthy update can be any multiple of it |
| Discard the first such state, and keep a second of the same size | Every new site with a slow first call loses that call |
| Keep it until a later call is an outlier | That call starts from the diverged state, and costs a round |
| The norm of the next call's base, and then that call's verdict | Built first. An outlier from bad data reverted a healthy state (LOSS-113, HANG-138) |
| Use that verdict only if the two updates have similar norms | The sample count may have caused it, and the limits differ between rounds |
| Undo the revert if the next call is an outlier too | After a single outlier, the healthy state is still lost |
| **The norm of the next call's base alone** | Chosen |

By the next call, the model has taken on the scale of the other sites' updates. If the model is much larger than its
updates, that test misses a divergence, which is preferable to the loss of a healthy state. The only constant is the
outlier rule's own factor.

`generations/provisional-states.json` names states by their digests, so a state that the owner restores is not reverted.
A reverted state remains as a generation. An upload confirms all states.

## No permanent stall

A failed call costs the process and its state, so a trainer with a slow first call is late again. Each comparison
therefore yields after it has failed a call: the last upload is forgotten, and a reverted norm becomes a lower bound of the
scale. A size that repeats is kept at the third call at the latest, and an attempt judges it.

## What remains

Tasks and evaluators read a provisional state until the site's next call. A diverged state that passes the comparison with
the model, and makes later calls fail or be outliers, needs `site state restore`.
