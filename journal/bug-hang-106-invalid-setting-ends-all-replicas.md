# HANG-106: One invalid setting made every replica crash at each start

- **Found by:** An independent test of bad input, run by a model.
- **How it showed:** A `ChangeSettings` with `round_seconds=0` was committed, and every process then divided by zero, also after `recover`.
- **Cause:** Only the command line knew the ranges.
- **Fix:** The ranges are in `protocol/settings.py`, and the leader checks them for `ChangeSettings` and `CreateJob`. They are no constraints of the type, because an invalid stored value
  must still decode: reading a state of format 4 gives it the default, and pauses the job. The leader also decodes each state before it commits it.
- **Cost:** None.
- **Test:** `tests/integration/test_invalid_input.py`, and a property-based comparison of the leader with the command line in `tests/protocol/test_record_sizes.py`.
