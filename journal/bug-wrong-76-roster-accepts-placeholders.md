# WRONG-76: A spreadsheet's errors and ditto marks counted as organizations

- **Found by:** An independent test of users' files, run by a model.
- **How it showed:** Three stores of one company, with `#N/A` and a ditto mark, met `min_organizations=3`. A row `Total,3` became a site.
- **Cause:** Any printable text was a name.
- **Fix:** An error value, a name without a letter or digit, and a row of totals are refused with their row numbers.
- **Cost:** None.
- **Test:** `test_placeholder_is_refused_with_its_row`.
