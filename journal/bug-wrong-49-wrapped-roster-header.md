# WRONG-49: A line break in a header cell shifted the roster's columns

- **Found by:** An independent test of the sites and their files, run by a model.
- **Symptom:** A spreadsheet's valid export had a two-line header cell before `Site ID`. `init` enrolled the store numbers as site IDs, each as its own organization.
- **Cause:** The header was searched in physical lines, so the second half of its record passed for the whole.
- **Fix:** The header is searched in CSV records, and every column index comes from that record.
- **Test:** `tests/administration/test_roster.py`, with a property test over the order of quoted header cells.
- **Cost:** A title row that starts a cell with an unclosed quotation mark is refused, with that cause. It was ignored before.
