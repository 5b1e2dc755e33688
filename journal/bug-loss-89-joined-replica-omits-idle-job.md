# LOSS-89: a replica that joined during an election never copied an idle job

**Found by.** An independent test of the replicated core.

**How it showed.** The replica voted with none of the paused job's files, and `status` named no problem.

**Cause.** A replica without any state ignores the states of a peer that does not lead. That peer counted them as sent, and sent only
changes once it led. An idle, finished or archived job has none.

**Fix.** A leader sends every job's state on each link at the start of its term. The storage status reports each job of which the node has no state.

**Cost.** One state for each job and link in an election.

**Test.** `test_replica_that_joins_during_an_election_gets_the_state_of_an_idle_job`.
