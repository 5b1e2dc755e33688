"""The nodes' use of the optional archive.

Invariant: a replica deletes its copy of a group only after these steps, in this order:

1. A majority of the replicas have each rebuilt every model of the group, and have each read every
   file back from all of the same destinations (`mover`).
2. The leader has released a ledger entry that lists the group as archived (`votes`), and this
   replica has stored that entry or a later one.
3. This replica itself has recently read every file back from all of its destinations (`keeper`).

No step runs in a task that a round waits for. `reader` serves the archived versions.
"""
