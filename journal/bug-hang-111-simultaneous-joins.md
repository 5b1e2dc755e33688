# HANG-111: two simultaneous joins blocked each other

**Found by.** An independent test of the replicated core.

**How it showed.** Two of five replicas joined at one instant. Neither etcd started for 45 to 135 s.

**Cause.** A new etcd member listens, but queries its peers before it answers them. The timer that ended this counted 0.5 s for polls of 1.5 s.

**Fix.** A replica announces its join, then polls its peers, and retries after a random delay if another has announced one. The announcement
ends when its etcd answers on the peer port. A replica yields for at most 15 s. The timer counts real time.

**Cost.** One more poll in each join of five replicas. Two of three cannot join at once.

**Test.** `test_replica_joins_only_after_the_etcd_of_another_answers`.
