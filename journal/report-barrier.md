# The report barrier and its deadline

## Problem

The plan comes from this attempt's sizes, so no upload can start before the last counted trainer has
reported. Release 0.3.0 let each site train until its own upload just fitted. Under a barrier, one
trainer on a fast link would then run until about 510 s of the main job's 570 s window, and every
2 Mbps site, which needs about 205 s for its upload, would be cut off.

## Options

The seconds are modeled, for the main job with 60 s of training unless stated.

| Option | Result |
| --- | --- |
| Guess the plan from the last round (0.3.0) | 456 s, and one diverged site cost a 487 s attempt. |
| Close early, with reserved bits for late sites | 99% of rounds need up to 4.5 more bits, 10.9 with Pareto counts. The rest lose healthy sites. |
| Upload speculatively under the last plan | 407 s. It gains only if slow links belong to short trainers (360 s against 511 s), falls back to the barrier on a misfit, and needs the plan's digest in every mask seed. |
| **A barrier with one committed deadline** | 393 s. A hung trainer costs 515 s instead of 575 s. |

It has two costs: a round is longer if slow sites finish training over 63 s before the last trainer,
and a trainer beyond the report deadline is left out. [long-trainers.md](long-trainers.md) removes both.

## Decisions within the barrier

- **The deadline is committed when the attempt opens.** The first draft committed it with the
  participant list. That was too late, because training starts at the keys request.
- **Its reserve** is one liveness timeout plus 1.25 times the expected upload phase, at most half of
  the window. The expectation is the slowest link in this sample that a round can count, so an
  all-fast sample leaves trainers 554 s and the alliance about 300 s.
- **The last upload phase is not used as measured.** One hung upload, or one slow site of the last
  sample, would halve the next round's training time. The state keeps twice the time at which half
  of the uploads had arrived, at most the phase's duration. That follows the nodes' throughput and no single site.
- **The last plan's size replaces the estimate.** A frozen backbone uploads almost nothing. Judged by
  the parameter count, a slow site would be cut off at the barrier for an upload that it never sends.
  A first round has no plan yet, so no estimate counts until the reporters suffice for a version.
- **An extension ends one heartbeat after the reporters suffice.** Closing at exactly `min_survivors`
  would cut off equal trainers that finish milliseconds later.
- **A failover extends it too,** by at most half of the reserve. Reports are volatile, so a leader
  that takes over at the deadline would otherwise close on the first `min_survivors` repetitions.
- **Reporters that have left are dropped** before the size sum. They cannot upload, and each one
  would use up the plan's guard against vanished weight.
- **Only the bound set masks.** Sites that fail before the plan then need no mask recovery.
- **The limits are skipped** if the histograms show no outlier. That is the only step after the
  barrier that waits for every site instead of a threshold, for half a liveness timeout.
- **The small sums are opened inside the planner,** not as jobs like the unmasking. They take 2 ms
  at 600 sites and 18 ms at 10,000, and the state machine stays a pure function.

## One faulty site

A certified set cannot change within an attempt, so a bad bundle costs one attempt in each round.

| Fault | Handling |
| --- | --- |
| Undecryptable shares | Members name the sender. The attempt aborts as soon as a threshold is impossible, and the round's retries omit that site. |
| A member names healthy senders | Nothing, while a threshold answers. A refusal that names more sites than can be spared is ignored. |
| A member's wrong sum | One more answer corrects it. The wait for it is one liveness timeout, because that member may hang. |
| Shares that decrypt but are inconsistent | Nobody is named, and the design stopped there, with an abort for ever. From the second failure, retries now omit blocks of spare sites in turn: at most 6 attempts for 4 or 8 sites. |

`tests/protocol/test_attempts.py` injects each of these, and a failover, a hang, a refusal and a
dropout in every phase.
