# LOSS-21: the manual selected a superseded disk

**Found by.** An independent test of recovery, run by a model.

**How it showed.** "Quorum loss" chose the highest `revision`, of a disk from before a restore. The cluster went from version 26
to 20.

**Cause.** A restore starts a new log, so revisions are comparable only within one generation.

**Fix.** The operator compares nothing. The other survivors keep running, and `recover` refuses if one has a later generation or
log, and names it. `restore` refuses if the most recent one has more versions than the backup, which each replica counts in
`guard.json`. Both name the replicas that did not answer.

**Test.** `test_override_is_refused_beside_a_more_recent_disk`. The case was adapted to the new text: it starts the other
survivor, tries the stale disk first, and follows the refusal.

**Cost.** One count of keys a second while the store changes. A stopped survivor cannot be asked, and the count can lag by a
second.
