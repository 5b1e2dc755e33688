# LOSS-124: Replacing the disks one at a time lost an open evaluation's uploaded models

- **Found by:** An independent test of the fix of LOSS-120, run by a model.
- **How it showed:** The files of `evaluate --file` had 2, 1 and 0 copies while `status` stayed `healthy`, and a slow site timed out.
- **Cause:** They were stored on a majority once, and no repair listed them.
- **Fix:** The repair of checkpoints covers them.
- **Cost:** The third replica downloads each candidate, even if none of its sites asks for it.
- **Test:** `tests/coordinator/test_checkpoint_repair.py`.
