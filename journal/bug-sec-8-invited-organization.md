# SEC-8: `authority add` made each invited site its own organization

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** Three sites of one company published a version under `min_organizations=3`.
- **Cause:** The command always passed a roster row, with the site ID as the default.
- **Fix:** An invited or enrolled site keeps its organization. Beside invited sites, an unknown ID needs
  `--organization`, because it may be a misspelling.
- **Test:** `tests/administration/test_authority_state.py`, `test_added_site_keeps_its_invited_organization`.
- **Cost:** That refusal.
