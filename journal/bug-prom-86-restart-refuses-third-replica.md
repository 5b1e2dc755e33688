# PROM-86: In the manual's order, `coordinator replace` refused the last replica after a restore

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** After a restore that discarded a version, `replace` told the operator to wait for that version, or to turn its check off.
- **Cause:** The check counts every version that the operator's directory has seen, and the manual put `accept-loss` after the replacements.
- **Fix:** The manual puts the operator's `accept-loss` first, and the refusal names it if no replica has that version. The refusal itself is right:
  until the loss is accepted, the replica to be replaced may hold the last copy.
- **Test:** `tests/administration/test_remaining_copies.py`. The original case follows the old order, and is still refused; it passes in the manual's order.
- **Cost:** None.
