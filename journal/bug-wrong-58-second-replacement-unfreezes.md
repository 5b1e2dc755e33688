# WRONG-58: A second `model replace` unfroze tensors

- **Found by:** A review of the design, run by a model.
- **How it showed:** `model replace --frozen backbone`, and then a corrected file before the next version, gave a version without a frozen part.
- **Cause:** The command read the frozen names from the newest version, and not from the pending replacement. So did its comparison, and `evaluate --file`.
- **Fix:** `get_current_model` returns what the next round trains from, and all three use it. A candidate may have the tensors of that model or of the newest version.
- **Cost:** `model replace --dry-run` needs a leader.
- **Test:** `test_second_replacement_keeps_the_pending_frozen_tensors` and `test_candidate_may_have_the_pending_tensors`.
