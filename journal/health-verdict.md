# One health verdict

## Problem

The dashboard derived "Healthy" in JavaScript from the leader and the node count alone, so it stayed green with too
few sites online, and through ten consecutive aborts. `status` had a list of warning strings, and the metrics had neither.

## Options

These were compared by design; only the last was built.

| Option | Why not |
| --- | --- |
| "No version for 3 × `round_seconds`", the former alert rule | Takes 30 minutes at the default, names no cause, and fires once `max_versions` is reached |
| The client derives everything from the status | The client does not know which sites are connected, and the metrics would need a second copy of the logic |
| The leader collects everything | It cannot report its own absence, or that a client has seen a version that a restore lost |
| **Each problem is found by the party that sees it** | Chosen. The leader and each replica put `Problem` records in their status documents, and every view only concatenates them. |

A site that is left out does not change the verdict while versions are published: with 600 sampled sites nearly every
round has one, and the verdict would never be `healthy`.

A site's outcomes come from each version's evidence, which holds the sample and the survivors. Putting the sample in
the attempt record would add 2.4 kB (600 indexes) to each of 1,000 records in etcd, and to the state of every commit.

## Wrong guesses

- Outcomes by version seemed enough. A screenshot of a stalled cluster showed five green "counted" for the two sites
  that caused the stall, because an aborted attempt has no version. The last aborted attempt is now shown first.
- Aggregating every problem with `max` seemed right, but one isolated node reports `no_leader` while training
  continues. The alert takes the `min` for that code.
- The dashboard cannot detect a restore by the head's number, because the cluster can reach the same number on another
  chain between two polls. It compares digests.

## Remedies, after a trial from the manual alone

A model that had not written the code ran 12 PyTorch sites through an upgrade, a revert, a replacement, revocations and a
renewal. The mechanisms worked; the remedies were what misled it.

| Situation | The remedy was | Cause |
| --- | --- | --- |
| A wrong file in `model replace` failed every trainer | "fix the trainer" | The diagnosis saw only the attempt. It now also names a base or a configuration that changed since the newest version, and `replace` prints how the file differs. |
| A revoked replica | "it serves again once it has recovered" | A stopped node soon counts as degraded, and took the remedy of a slow one. The leader cannot tell a revoked node from its successor by name, so one remedy covers both. |
| The directory's own certificate had expired | "start a majority of the replicas" | Every refusal looked like a missing leader. |
| A certificate ends soon | `secagg authority renew`, which fails without `--all`; "then `site install`", which is no longer needed | Four copies of the text. There is one now. |
