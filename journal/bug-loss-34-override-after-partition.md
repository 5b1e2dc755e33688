# LOSS-34: an override erased a serving majority when a partition ended

**Found by.** An independent test of the disk guard, run by a model.

**How it showed.** `recover` ran on a partitioned replica while the others published versions 2 and 3. After the partition, all served version 1.

**Cause.** The chosen replica looked for a serving majority only until one poll found none. Its peers obeyed any higher generation.

**Fix.** At every poll, each replica checks for a new generation beside a serving majority, and durably rejects it. Peers copy the
rejection, so one link to the majority suffices. The chosen replica does not start etcd beside a verified peer, which that etcd could
tell that it was removed.

Repeating the check without a record was considered and dropped: the override would take effect at the majority's next restart or late report.

**Test.** `test_majority_keeps_its_writes_when_the_partition_of_an_override_ends`, with one link and with both.
`test_override_supersedes_a_serving_majority_only_once_that_is_stopped` expected one crash to activate the override. It now expects a repeated command.

**Cost.** One field in `guard.json`. A rejected override must be repeated with the others stopped. If no replica sees the majority serving
at the first contact, that cannot be told from a quorum loss, and the override applies.
