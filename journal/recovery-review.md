# A recovery discards only what its command has read

**Problem.** A recovery entry outranked every entry without its ID, however late. So a `recover` that was never used discarded six versions
on three intact disks at a later cold start (LOSS-81), and the first of two recoveries displaced the second beside an empty disk (LOSS-82).

**Decision.** The recovery entry holds a *review*: the highest position that the command has read in each history. Summaries name each disk's newest records.
A rebuild does not start from a recovery while a participant has a record beyond the review. An empty or copied disk counts toward the recovery's majority only if the command has read it in that state.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What is compared? | Any later entry | A replica that stops a moment before the others misses a leader's claim, so nearly every recovery would be refused. Not built. |
| | Version numbers | Two histories reuse them, and commands would go unnoticed. Not built. |
| | Positions of entries with records, except attempts, aggregators and archive votes | Chosen. A disk cannot tell whether its newest entry is released, so an unreleased one also counts. |
| What happens then? | Always wait | Two replicas that start first already reject the recovery, so the outcome would depend on the order of the starts. |
| | The others continue if the ordinary rules allow it, and otherwise all wait | Chosen. The recovered disk counts as empty, because `restore` may have filled an empty one. It joins afterwards, which records the rejection. |
| An empty disk beside a recovery | Counts, as before | It cannot be told from LOSS-82: both disks have the same bytes in both cases. |
| | Never counts | Two surviving machines of three could not restart at all. |
| | The majority is named when the command runs, without the token | Safe against every rollback, but `recover` with all replicas stopped would then always need all of them. |
| | Counts if its supervisor's in-memory nonce is in the review | Chosen. |
| A disk that returns after the recovery has taken effect | Refuses to join | The cluster would stay without redundancy until an operator acts, and both histories have confirmed writes by then. |
| | Joins, and moves its entries to `forks` | Kept. The prompt has named that replica, and `recover` can now return to them (LOSS-88). |

The check runs only after the recovery's own members are accounted for. Otherwise a rolled-back recovered disk and a disk that missed the recovery could reject one that is in use.

## Checks

The model has the review, an invariant against discarding an unread record of an intact participant, and a wiped disk after any number of recoveries, where it had allowed that only after the first.
40,000 random walks with 6 entries and 2 recoveries (627,780 steps) found no violation. Without the review, walk 9 fails, and without the rule for empty disks, walk 22,117.

The mutation "a token names two majorities" lost its random counterexample, which had used an empty disk. 50,000 further walks found none. The exhaustive search finds one after 495,913 states and 166 s,
so the test replays that schedule. The model has no disk nonces; `tests/cluster/test_recovery_review.py` and `test_override.py` cover them.

## Cost

- After `recover`, a replacement that starts only afterwards no longer completes a majority. Either all replicas start, or the command is repeated while it runs.
- `recover --version N` has no effect if another replica stored a version or a command after the chosen one had stopped. The manual says to pause first.
- An unused recovery of 0.4.0 has no review, so any peer with a record makes it ineffective.

## What remains

If the recovered disk and a second one have both missed the later history, and the second is no detectable copy, the two start without the third, as the prompt says. That takes two bad disks of three, or two recoveries and one.
