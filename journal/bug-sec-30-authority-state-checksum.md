# SEC-30: A flipped bit made the authority sign a weaker policy

- **Found by:** An independent test of the operator tools, run by a model.
- **Symptom:** `min_organizations` went from 3 to 1 at the next enrollment.
- **Cause:** `state.bin` had no checksum.
- **Fix:** It has one, and the error names the remedy. Files of earlier releases still open.
- **Test:** `tests/administration/test_authority_state.py`, `test_flipped_bit_in_the_state_is_reported`.
- **Cost:** A new file format.
