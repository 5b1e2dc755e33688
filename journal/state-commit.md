# Committing a trainer's state

## Problem

In 0.4.0, a call wrote the current state files, and the agent undid that after a failure. Independent tests found seven
bugs in the gap between the two: a reader came before the undo (WRONG-62), a write came after it (WRONG-60, 63), the disk
refused it (WRONG-61), nobody asked for it (WRONG-71), it was wrong (LOSS-96), or it left a shared inode (LOSS-97).

## Options

They were weighed against those cases, not measured.

| Option | Fault |
| --- | --- |
| Repair the undo: end the process first, retry, run it at the start | `Site.run` cannot end its process, and `load_model` in another process still reads a running call's file |
| Send the state to the agent with the result | The state is in memory twice more, and a subprocess of the trainer cannot save |
| Give each call a copy of `data_directory` | The trainer's own files may be large, and are promised to outlive a restart |
| **Write the state files to a pending directory, and commit them** | Chosen. The files in `data/trainer` keep their names and format |

The pending directory is under `data/generations`, because a trainer may list or empty its `data_directory`. It gets a new
name after a failure, not for each call. A trainer that keeps its first context, or saves in a thread or at exit after a
successful call, therefore works as before.

## When to commit

| Moment | Fault |
| --- | --- |
| When the call returns | The limits come later, so an evaluator can read an outlier's state |
| When the version is published | The site may vanish after its upload, and an evaluation of that version races with the commit |
| **Before the upload** | Chosen. A retry may still find the update an outlier, so this one commit can be reverted and repeated |

The revert uses 0.4.0's marker of an open call, so one function serves both it and the upgrade. If the disk refuses even that
marker and the site then ends, the state stays, although its update had passed only an earlier run's limits.

## A call without a verdict

A late call, or one whose site stops before the limits, is never counted, and no attempt says whether it was an outlier.

- Keeping its state is WRONG-71.
- Discarding it was the first plan. But a trainer whose first call fills a cache in its state would be late forever.
- The last limits that the site has seen do not exist in a healthy federation, where the leader skips them.

So the site applies the outlier rule's factor of 2,500 to its own last upload. Before that, the state is [provisional](provisional-state.md).
An abandoned call must not retain its base, so its update's norm is bounded from below by the difference of the two models' norms.
A smaller divergence is kept, as it would be in a counted call, and the generations remain for that.
