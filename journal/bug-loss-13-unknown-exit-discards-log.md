# LOSS-13: any unknown exit of etcd discarded the log

**Found by.** An independent test of the platform, run by a model.

**How it showed.** Under `ulimit -v`, a replica discarded its intact log and gave up its vote.

**Cause.** Every exit counted as corruption unless etcd's last lines held one of three phrases. A failed read of the log also
meant "no log", and an undecodable `guard.json` deleted the log.

**Fix.** An exit counts only if etcd then runs on an empty directory, which is also tested before each rejoin. Failed reads raise.
The log is moved aside only after the learner exists, always to `etcd.discarded`, where a copy that has not passed a scrub never
replaces it.

**Test.** `test_read_error_does_not_pass_for_an_empty_log`,
`test_etcd_that_cannot_start_at_all_keeps_its_log_and_its_vote` and
`test_unchecked_copy_does_not_replace_the_discarded_log`. The case expected a return beside one running replica, which is unsafe
(LOSS-11). It was adapted: the second replica returns with an empty disk, so the quorum still needs the first one's log and vote.

**Cost.** One short run of etcd before each rejoin and after each failure.
