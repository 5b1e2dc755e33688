# LOSS-75: a single replica's successor with an older `data` directory forked the history

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** The successor was healthy at version 1, and published a second version 2.
- **Cause:** Its new key verifies no earlier receipt, and any store disabled its marker.
- **Fix:** The marker stays in force until `recover` or `restore` has stored a tag of the new key beside the store.
- **Test:** `test_successor_with_earlier_data_waits_for_recover`.
- **Cost:** A successor with current data also needs `recover`.
