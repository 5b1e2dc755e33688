# HANG-22: Holders installed a renewal that was not valid yet

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** A renewal on a clock two days ahead locked out every node and site.
- **Cause:** Only the end dates were compared.
- **Fix:** A holder installs a renewal once it has been valid for 12 hours, which leaves that much for its peers'
  clocks, and checks again periodically. `install` refuses one that is not valid, and `renew` refuses a clock that is
  over 13 hours ahead of the cluster's.
- **Test:** `tests/administration/test_authority_state.py`, `test_renewal_from_a_clock_that_is_ahead_is_not_installed`.
- **Cost:** Without a leader, `renew` waits for its timeout twice.
