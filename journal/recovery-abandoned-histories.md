# What a recovery gives up of the histories that it abandons

**Problem.** LOSS-117, LOSS-118 and SEC-78 had one cause. `recover` derived its discards and its state from the history that it continues, and only described the others.

**Decision.** `abandoned_histories.py` compares the chosen history with each one that this command ends: the one before a return, a replica's fork of it, and that of an unrelated recovery.

| In the abandoned history | Effect |
| --- | --- |
| Versions after the fork | A discard, with its acceptance, prompt and audit record, unless the chosen history has that record already. |
| Commands and task results | Named. A return needs `--branch`. |
| Revocations, privacy spending, the archive's policy and common groups | Kept. |

**Not chosen.**

- *Counting every offered source.* A backup of a branch that was lost earlier would make each later disaster recovery ask for `--accept-disclosure`, although that recovery repeats no round. Such a source counts only if it continues the chosen head.
- *Counting every command.* The documented restart runs `authority sync` and `resume`, so every undo would need `--branch`, and the operator would learn to pass it unread.
- *Refusing a return after `archive start`.* `--branch` would still lose the files.
- *Taking over only the archive's policy.* The repair would recall the files in the end, but until then `archive status` would list no archived version, which is the documented condition for deleting the buckets.
- *Taking archived groups from offered backups.* They may precede a recall, after which the buckets can be gone.
