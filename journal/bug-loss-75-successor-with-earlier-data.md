# LOSS-75: a single replica's successor with an older `data` directory forks the history (open)

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** A single replica's successor that is given an outdated `data` directory can publish a version number again. Run `recover` there before its first start.
- **Cause:** Its new key verifies no earlier receipt, and any store disables its marker.
- **Tried:** Nothing yet. The marker could stay in force until `recover` or `restore` has run, which would also stop a successor with current data.
- **Test:** `test_successor_with_earlier_data_waits_for_recover`, which is expected to fail.
