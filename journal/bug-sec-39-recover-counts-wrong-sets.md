# SEC-39: `recover --version` counted the wrong sets as revealed

- **Found by:** an independent test of the sites and adapters, run by a model.
- **Symptom:** After a recovery to the head of a revert, the rule left out one live site, and two versions gave its update to 1.5e-5.
  In a variant, every attempt aborted with all sites live.
- **Cause:** `recover` and `restore` took the lost successor's survivors as a sum on the head, although a revert had given it another
  base. `recover` also copied the records of trailers as revealed sets.
- **Fix:** The successor counts only if its base is the restored one; the sites report it otherwise. One function reads the records for
  `recover` and for the leader. Both variants of the case pass.
- **Test:** `test_lost_successor_is_a_sum_only_on_its_own_base` and `test_recover_keeps_an_aborted_trailer_as_a_trailer`.
- **Cost:** None.
