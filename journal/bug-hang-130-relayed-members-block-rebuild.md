# HANG-130: five intact replicas never rebuilt if none reached all others

**Found by.** An independent test of the fix of HANG-101.

**How it showed.** With the links 1-4, 2-5 and 3-4 down, training continued. After a restart of all, each waited for "an absent member".

**Cause.** The ledger keeps a member that only a relay reaches, but the coordinator of a rebuild had to reach every member directly.
The liveness check omitted these scenarios.

**Fix.** If the replicas that it reaches are a majority but permit no rebuild, a replica asks them whom they reach. They then forward the summary, the offer,
the confirmation, the launch and the pages of the chain. A forwarded request is only a late one, so no rule and no step of the model changed.
Reports stay direct otherwise, because joins and the rule of progress read them as the state of a link.
To remove such members again would bring HANG-101 back for five replicas.

**Cost.** While a majority of five waits for a member, each poll takes one more request to each peer, and up to 1 s longer. Three replicas are unaffected.

**Tests.** `test_connected_majority_publishes[five_restart_and_none_reaches_all]` and `[majority_of_five_restarts_and_none_reaches_all]`.
