# HANG-53: three of five replicas waited after the other two were revoked

**Found by.** `test_two_revoked_members_of_five_lose_their_votes_and_the_quorum_stays_three`, in one run of the whole suite under load.

**How it showed.** The wait for one survivor's record of the first removal timed out.

**Cause.** That of [HANG-52](bug-hang-52-stop-during-revocation-restart.md), without a further failure. The survivor stopped for the
revocation 20 ms after the second removal began. Its log lagged, so the rule counted both revoked replicas as its possible voters,
and made it wait for a quorum that needed it. The prediction before the stop had not compared the logs.

**Fix, tests and cost.** Those of HANG-52, and the test that found it.
