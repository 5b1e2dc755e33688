# Enrollment and the authority's state

**Problem.** The roster and the policy exist twice: signed at the authority, and installed in the cluster.
A command can fail between the two, and the coordinators are not trusted.

| Option | Failure |
| --- | --- |
| The cluster is the only copy: fetch, edit, sign, send | A coordinator that serves an old roster gets a new signature on it, which undoes a revocation. |
| Send first, record after the confirmation | After a lost confirmation, the next command signs a different roster with the same serial number. |
| Record first, send second (chosen) | The record can be ahead of the cluster. That is safe: any later command, or `authority sync`, sends it. |

These were compared by reasoning, not built. The roster, the policy and the node list are in one file, so
one rename changes them together. A command first reads the cluster's status, so the usual failure, a
cluster that is down, changes nothing.

A restored backup breaks the invariant that the record is never behind. Later documents in the cluster carry
the authority's signature, so they are adopted. The first version compared serial numbers only. That missed a
backup changed twice with `--offline`, whose serial number is higher although it lacks a revocation. The roster
in the cluster must now be a predecessor of the recorded one.

**Starting with no site.** The signed roster starts empty and the policy is derived from the invited sites.
Placeholder entries were rejected, because each consumer of the roster would need a rule for an entry without a key.

**`sample_size` is fixed at `init`.** Deriving it again would let a series of revocations shrink the sample, and
with it the privacy floor, without anyone asking for that.

**Sites are created on one thread.** Writing 4,000 site directories took 3.4 and 6.0 s on one thread, 8.9 and
9.1 s on two and 11 and 18 s on eight (two runs each, on a loaded 32-core machine). Threads raised the system time
from 1 to 4 s to as much as 28 s. A whole `create_federation` of 24,000 sites took 18 s.
