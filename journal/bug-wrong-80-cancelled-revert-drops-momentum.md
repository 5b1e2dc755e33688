# WRONG-80: A cancelled revert dropped the momentum of two versions

- **Found by:** An independent check of the promises, run by a model.
- **How it showed:** After a revert to the newest version, the next two differed from the documented formula by up to 0.025.
- **Cause:** The newest model was installed as a base like any other, which ends the momentum and gives the next version no delta.
- **Fix:** That revert clears the pending base. After a real revert, the two versions still have no momentum, because "base - previous version" would be the jump itself; the manual now says so.
- **Cost:** None. Sites get a delta instead of the whole model.
- **Test:** `test_revert_to_the_head_cancels_a_replacement`. The simulation's checker accepts a cleared base only beside a command.
