# WRONG-32: Ditto marks dropped a roster row

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** Two ditto marks merged two rows. A valid two-line address was refused.
- **Cause:** The check saw only the text before the quotation mark, and ignored the cell count of the header.
- **Fix:** If the mark starts a cell, the whole line is checked. A line shorter than the header whose mark ends in a required column is accepted.
- **Test:** `tests/administration/test_roster.py`.
- **Cost:** The check remains a heuristic: an address line with as many cells as the header can be refused.
