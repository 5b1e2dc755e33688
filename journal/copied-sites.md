# Naming a copied site

## Problem

Two processes with one identity were found only by their keys: the one whose keys were not in the key list withdrew.
That needs both to answer within one keys phase. A worker also kept one session for each site, so on a node with one
worker, the default for small federations, the two displaced each other in a loop and were named by chance. The
test had been given two workers, which hid this.

The loop also made both log `refuses KeysRequest: version 17 is older than version 18`, 155 times in one run. Each
new session cancels the site's running request and repeats the `KeysRequest`. The queue filled while the first one
waited for a manifest, and was answered after the next version had been verified. The rollback check was right, but the
attempt had ended, so a site now ignores such a request. A replayed request of an attempt that has not ended is still refused.

## Options

| Evidence | Result |
| --- | --- |
| Two process IDs are connected | Names a site that restarts after a power loss, whose old session stays open for up to 25 heartbeat intervals. A test keeps this variant, to show that the check against it can fail. |
| Messages arrive in the order A, B, A | Not built. A paused worker delivers a dead process's last report after its successor's first. |
| Both sessions outlast a timeout | Not built, for the same reason, and it takes over a minute for an idle site. |
| Two different signed keys for one run | Sound, but it is the old race, and never finds a site that is not sampled. |
| Each process has echoed the other's random ID | Chosen. It needs no clock, and a dead process cannot know its successor's ID. |

The IDs themselves are the challenge, so the leader keeps no state besides the current sessions, and a new leader
reaches the same verdict from the events that workers repeat. The ID is in the session's URL, not in each report, so
the worker knows at the handshake which session to replace, and heartbeats do not carry it.

The site withdraws, instead of the leader dropping its answers. It then does not train in vain, logs the cause, and
the leader's phases need no new rule. Keeping the older process would count the site, but nobody can tell which
one holds the right data, and after a move to a new machine it is the wrong one.

The verdict lasts only while both are connected. A copy that could not reach its home node tried to move there after each
version, just as the next attempt opened, and the site was then named `restarted`. A duplicated site now stays on its node.

The key check remains for the two heartbeats before the verdict, and for a snapshot of a running process, which has the same ID.
