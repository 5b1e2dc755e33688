# Tags

## Problem

Stores need a stable name for the version that they forecast with. It must be durable, logged and readable without a quorum.

## Options

| Option | Verdict |
| --- | --- |
| A ledger record for each tag | Records never change outside a recovery, and every cache of them relies on that. |
| **A field of the job's state** | Chosen. Every worker already holds the released state, so a read needs no ledger access, and backups and recoveries carry it. It costs each commit up to 10 KB at 100 tags. |
| Signed by the authority | Moving a tag would need the offline key. Whatever a tag names is a verified version anyway. |

A replica without a quorum can hold an old tag, and `--follow` would then alternate between two models. The client therefore asks all replicas, takes the newest state,
and records when the tags last changed. It records the change and not the state's own number, so that a replica which only missed later rounds stays usable.
A tag holds the manifest's digest, because a recovery can give a discarded version's number to another model.
