# The values of a task, and the sites' functions

## Problem

Statistics that were sent through training rounds were wrong: a mean of 637 for 1,458, and a count of 32 for 29. A round is a weighted average with an outlier rule, and its error is relative to a
tensor's largest value. A task needs exact integer sums, and floating-point sums that are right to 1e-9 of each value's own inputs, even for 1e-12 beside 1e12.

## Encoding

Only the last option was built. The others' sizes are calculated for 100,000 values.

| Option | Bytes a site | Verdict |
| --- | --- | --- |
| Signed bounds for each array, then 64-bit fixed point | 0.8 MB | The operator must know the answer's scale, and one array cannot hold 1e-12 beside 1e12. |
| A first sum of each value's exponent, then a scale for each value | About 1.6 MB | It needs a second secure sum over another site set, and discloses more than the totals. |
| A slot for all of float64 | 26.4 MB | 106 s at 2 Mbps, for magnitudes that no statistic has. |
| Wide slots as separate 64-bit words | 6.4 MB | Without carries, the upper words' sums count the sites with a negative value. |
| **One integer with a 384-bit slot for each value** | 4.8 MB | Chosen |

A slot has 200 fraction bits, 167 integer bits, 16 bits for the sum and a sign. That covers 1e-50 to 1e50, and so every float32 and every int64. A smaller nonzero value makes the site withdraw,
because rounding it to 0 would break the bound if all sites had one. Encoding 100,000 values takes 34 ms and decoding 57 ms, on one core.

Integers and floats share the format, so a site that returns `0` where others return floats needs no agreement on types. One counter for each array says whether any site returned floats.
NumPy converts `[2**63 + 1, -1]` to float64 and drops a masked array's mask, so both have their own check.

The sum is exact, so the coordinator can read a small site's value below the last bit of a far larger one. Dithering the low bits would hide it, but 0.5 + 0.25 would no longer be 0.75, and a sum
that cancels would not be a zero denominator. The manual states the limit instead.

## Functions

A function reuses the trainer's child process, with three differences. Its import runs in the background, so that not even a hung import delays a round. It has niceness 10, also as an autogroup,
because a new session otherwise gets a full share of the CPU. It cannot write the trainer's state.

Under `Site.run`, a thread of the script would have accepted lambdas and notebook functions, but a function that holds the GIL or crashes would stop the trainer. A fork is unsafe after PyTorch
has started its threads. So the function is imported by name in a new process, as under `multiprocessing`'s `spawn`.

A plain pair could mean a ratio or two sums, and either guess can give a wrong number silently. An evaluator's tuple is therefore refused, and a ratio has its own class.

## Models

A site downloads one model at a time into memory, as a background transfer, and checks it against the signed digest. Deltas between the evaluated versions would save bytes only for close versions.
They would need the trainer's cache to move backward, or a second cache, and were not built. If the trainer's cache holds the digest, nothing is downloaded, and a frozen part is shared in memory.

Two faults of the first version:

- When one site failed, the task ended while its group's other sites still downloaded. Their requests then got "not found", which the connection answers by changing nodes. They reconnected
  for the 30 s for which a site retains a task, which would have cost them rounds. A model's download now never changes the node.
- `context.deadline` was fixed before the downloads, and `context.version` of a sum was the node's unverified head. A coordinator could vary both by site, and so make a function that depends on them
  return zeros at all but one site of a group. Both now follow from the signed request alone.
