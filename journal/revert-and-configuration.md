# Revert, replace and the trainer configuration

## The problem

A trial on real data could not get past its second week. A bad version could be undone only by a restore and
`accept-loss` at every site. A larger embedding table needed a new federation. A new learning rate needed a code
rollout to every site.

## Where the base lives

Only the last option was built; the others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| A version without survivors, signed by the authority | The least code, because everything follows the head. But P2 says that each version is the average of its survivors, and every consumer of `model get` would receive a file that no committee certified. |
| A field of the signed policy | The evidence and backups carry it already. But the authority stores a policy before it sends it, so a command that lost the race with a publication would leave a signed change behind. A restore to an earlier version would also revive a base whose file the backup lacks. |
| **A signature of its own, bound to the head's digest** | The state holds it until the next version, the descriptor names it, and the manifest copies it. A signature that is late is void, and the command signs again. |

A revert is a replacement by a downloaded version, plus the version's number. That costs one download and one upload
of the model, and one more whole model on each replica. In return there is one mechanism, and no base depends on the
compacted history.

The version after a base has no delta. Storage, repair, backup and sites already treated such a version as a snapshot,
because version 0 is one. A delta from the base would save each site one download of the model, but then two kinds of
delta would exist for five readers. The base is kept under attempt 0, which is never pruned.

## The retry rule

The first plan counted only the survivor sets of published versions. That misses a sum that an aborted attempt revealed
on the same model, which the state forgets at the next publication. Each such set is now also a record of the store,
under the model's digest. Comparing digests, not version numbers, closes the path through `model get` and
`model replace`. With 8 sites and one absent after a revert, the rule leaves out two more, and 5 survive.

## The configuration

It is a field of the policy, so the descriptor binds it, the serial orders it, and the evidence holds it. The manifest
has a checked copy, because `model list` reads no evidence, which is most of a history's metadata. That copy is why the
limit is 2,048 bytes.

A site that holds an update from another configuration could reuse it or train again. Reuse makes the version's record
false. Delaying the change until the next version would make a configuration that aborts every attempt permanent. So the
site trains again, and the revealed sets stay in force. Only the authority can cause that, and the threat model states
what two equal sets then show. Python's `1 == 1.0 == True` would hide a change of type, so configurations are compared
in encoded form.

## What failed

- Workers kept the model's header from one state to the next, to save a read. A worker may skip states, so "no base is
  pending" is not enough: it keeps the header only if the new head was trained from the base that it had.
- The virtual-time simulation set a base in each phase and then cut the leader's power. In 1 of 14 cases the next attempt
  lost every site. The abort had let the replicas prune a share table that a worker was still fetching, and its last
  request waited for the dead leader for longer than the attempt. Any abort in the reveal phase could cause this. A
  node now abandons a state once the attempt whose files it needs has ended.
