# LOSS-55: `recover` deleted a version record through a damaged SQLite index

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** One bit flipped in the row ID of the state's index entry. `recover` succeeded and deleted the newest version's record.
  With an unused row ID, or a corrupt command record beside a corrupt state, it refused, which left only `restore`.
- **Cause:** It rebuilt the index only if that lacked the state's key. `INSERT OR REPLACE` then deleted the row that the entry named.
- **Fix:** Unless `PRAGMA integrity_check` passes, `recover` copies the rows into a new database. It finds them through both the table and
  the index. A key without an intact row stays as a corrupt record: dropping it could hide the loss of the newest version.
  The rebuild of the state skips corrupt command and attempt records.
- **Test:** `tests/administration/test_state_rebuild.py`. The original three cases keep every version. Of 545 random flipped bits and zeroed
  sectors, 436 kept every key and version, and 109 were refused, for a damaged version record, file header or schema.
- **Cost:** `recover` reads the whole store once more.
