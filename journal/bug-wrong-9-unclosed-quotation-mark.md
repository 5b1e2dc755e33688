# WRONG-9: An unclosed quotation mark dropped the rest of a roster

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** `init` created 3 of 5 sites and exited with 0.
- **Cause:** Only the two known columns were checked for a cell that had swallowed lines.
- **Fix:** A record with a line break is parsed again in the `csv` module's strict mode. Two ditto marks are valid CSV
  and still swallow a row, so a continuation line that looks like a row is refused too. Of 46 spreadsheet and editor
  variants of a roster, none was misread.
- **Test:** `tests/administration/test_roster.py`.
- **Cost:** A cell with a line such as `Suite5, Floor 2` is refused as ambiguous, with its row.
