# SEC-19: a revoked node's key is not fully shut out of etcd (partly open)

**Found by.** A review of the documents, by a model.

**How it showed.** Of two revoked replicas among five, the second kept its vote and received every record. A certificate that
0.1.0 superseded without recording it passes etcd's ports, and so does a thief who also holds the node's address.

**Cause.** Only one voter could be removed. etcd checks incoming connections only, and by serial number.

**Fix.** The second voter now becomes a placeholder, so no peer connects to it. The rest is open. A proxy that checks keys in both
directions would put every Raft message through the supervisor. A new node CA needs a step on every site. Neither was built.

**Attempt.** One etcd 3.4.23 process trusted the peers' certificates instead of the CA. This was not added to the supervisor, because it failed:

| Client certificate | Result |
| --- | --- |
| A listed one | Accepted |
| An unrecorded one of a revoked key | Refused, which would close the case |
| A healthy peer's renewed one | Refused |
| The same, after it was appended to the trusted file | Refused |

Each renewal would restart every member. A replica that is away while its peers renew could not rejoin without their new certificates.

**Test.** `test_two_revoked_members_of_five_lose_their_votes_and_the_quorum_stays_three`.
`test_etcd_refuses_an_unrecorded_certificate_of_a_revoked_key` is an expected failure.

**Cost.** With two of five revoked, commits need all three others until a successor has joined.
