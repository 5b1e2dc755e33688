# HANG-44: An unreadable roster cache kept a site out

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** It refused every run with an I/O error.
- **Cause:** Only a wrong digest counted as a cache miss.
- **Fix:** Errors in reading or writing that file are ignored.
- **Test:** `tests/site/test_lost_data.py`: `test_roster_cache_that_cannot_be_read_or_written_is_not_needed`.
- **Cost:** None.
