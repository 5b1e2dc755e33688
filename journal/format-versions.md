# Format versions

## Problem

The wire changes incompatibly, while everything that 0.1.0 stored must open. One version byte served both, and manifests,
descriptors and rosters are named by the digest of their bytes, so they cannot be rewritten.

| Question | Options | Choice |
| --- | --- | --- |
| Where a peer's version is checked | An HTTP header on every request: a site of 0.1.0 reports a refused WebSocket only as a status code. A strict `decode`: every reader of stored data must then remember to opt out. | `decode` reads both versions, and the first message of a connection goes through `decode_message`. A peer of 0.1.0 gets one document of version 2, for which its own error says to upgrade. |
| An attempt that is open | Continuing it needs the old encoding and trailer. | It is aborted. The old record is read through private types, so the current ones can change. |
| When the abort is committed | At the first start of a new replica, which would stop the old majority. | With the first claim of leadership, which needs a majority of new replicas. |
| JSON files | Raising their version changes every invitation's fingerprint. | They stay at version 1. |

The first draft let a lone upgraded replica prune from the upgraded state, in which the open attempt has ended. The old
majority could still publish that attempt. Pruning now waits for a state that a leader has confirmed.

Both directions were run against the real 0.1.0, for sites, commands and a rolling upgrade. Its `site check` prints the
advice to upgrade beside a wrong remedy about firewalls, which a node cannot influence.

The fixtures are archives that 0.1.0 wrote, of 75 and 270 kB. etcd stores its peers' ports, so their tests share fixed ports
under a file lock.

## Format version 5

The fixtures of 0.4.0 have two jobs with open attempts, a tag, a sum and evaluations. They showed three faults of the upgrade path, which had been written for one job:
the record of an aborted attempt got the default job's key, only the newest entry's job got that record, and a descriptor of format 4 omits `kind`.
Committing the other jobs' records before the epoch was announced left two followers without the default job, because a node ignores the states of a replica that does not lead.

A result's fingerprint hashed the version byte, so an upgrade would have made each unchanged result look new to the retry rule. That byte is now fixed.
