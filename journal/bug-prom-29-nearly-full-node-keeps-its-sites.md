# PROM-29: a node with space for few uploads kept all its sites

**Found by** an independent test of the clients' record, run by a model.

**Symptom.** The node took its uploads in sequence, and each round left out live sites although the other nodes had space.

**Cause.** A wait for disk space ended with `busy`, like a wait for bandwidth, and after `busy` a site asks the same node again.

**Fix.** That wait ends with the new code `no_space` (HTTP 507), after which the site moves to the next node. Degrading the node was rejected:
it can still take some uploads, and the disks of all replicas fill at about the same time.

**Tests.** `test_upload_without_disk_space_is_redirected_and_evicts_only_an_abandoned_prefix`,
`test_site_leaves_a_node_that_corrupts_its_upload_or_has_no_space`.

**Cost.** One more error code. If every node is short of space, each waiting site reconnects once in a liveness timeout.
