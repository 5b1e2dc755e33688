# What makes an archived copy count

## Problem

Three bugs had one cause: a replica did not know when an object had last been read. Completeness came from a listing
(LOSS-83), and the scrub from a cursor over a fixed third of the groups (LOSS-99, PROM-103).

## Options

These were compared by calculation, for 21 GB a day, two buckets and three replicas. Only the chosen ones were built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is stored | On each replica: the time of the last read by URL and group, and the files that have failed | Only the failures: an object that another tool has copied would still count unread. Ledger entries: 3,300 more a year, kept for ever, and none without a quorum. |
| Whose read counts | The replica's own | A peer's too. It would save a new replica one read of the archive (15 TB after a year, 7 days at the default `max_mbps`), but a stale report could then outrank a finding. |
| An object that was replaced after its read | The listing's modification time causes another read | Storing each ETag: 17 times the entries. A server clock that is behind hides a replacement only within that offset, until the scrub. |
| A full disk | The file is deleted if it cannot be replaced | Ignoring the error, as before: a restart would forget the finding. |
| A stopped replica's groups | The next replica reads a group at 0.94 periods and the last at 0.98, unless a peer reports a read. The first does so at 0.9. | Every replica reads everything: three times the egress. Dividing among the linked replicas: it misses one that runs without `archive.json`, or with other buckets. |
| Pace | The oldest group is read as soon as evenly spaced reads would otherwise end late | Reading a group when it is due: a backlog that moved in one week would be due in one week, and could not finish in time. |

A peer's finding becomes the replica's own suspect within a minute, so it outlasts that peer.

## Limits

A disk that has become read-only keeps its last file, so after a restart only the peers or the next read restore a
finding. The scrub meets its period only if `max_mbps` permits that. A replica that replaces an object causes one more read
of its group on each replica.
