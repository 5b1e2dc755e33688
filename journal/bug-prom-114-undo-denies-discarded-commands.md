# PROM-114: after `authority sync`, the undo denied that discarded commands existed

**Found by** an independent test of the fix of LOSS-88.

**Symptom.** A restore undid a tag and a revert. After the restart's `authority sync`, the undo found no discarded history, and named no branch.

**Cause.** A history without further versions was a candidate only if it had every current command, and only candidates were listed. A version published since hid it too.

**Fix.** A refusal lists each history with records outside the current chain, newest first (`administration/recovery/branches.py`). `--branch` returns to it, and names what that discards.

**Cost.** The list can include a history that a restore has replaced by an equal one.

**Tests.** `test_refusal_names_the_branch_with_the_discarded_commands`.
