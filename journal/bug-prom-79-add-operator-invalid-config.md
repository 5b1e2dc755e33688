# PROM-79: `add-operator` failed if the first operator's `client.json` was invalid

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `invalid configuration`, also with `--offline`.
- **Cause:** A regression: the command reads edited ports from that file, and used the authority's record only if it was absent.
- **Fix:** It also uses the record if the file is unreadable or invalid.
- **Test:** `test_operator_is_added_although_the_first_one_has_an_invalid_config`.
- **Cost:** The new directory then has the recorded ports.
