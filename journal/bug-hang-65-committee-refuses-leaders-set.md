# HANG-65: After a revert, the committee refused the leader's set in every attempt

- **Found by:** an independent test that checked a record of random reverts, run by a model.
- **Symptom:** With all nine sites live, every attempt aborted with `too_few_members`.
- **Cause:** The leader held a set from a similar model as revealed, and so skipped its check against a trailer one site away. The
  members knew only the trailer. The abort recorded nothing, so the next attempt chose the same set.
- **Fix:** That of SEC-38 made the case pass. The same stall remained if the leader learned the trailer later, as after a restore. With each
  list of keys, it now turns every revealed set that the members' own sums forbid into a trailer.
- **Test:** `test_set_from_another_model_does_not_expose_a_site_of_a_trailer` and `test_leader_avoids_an_equal_set_that_the_members_refuse`.
- **Cost:** None measured.
